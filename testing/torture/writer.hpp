// One client that pipelines writes at whichever node says that it is the primary.
#pragma once

#include <deque>
#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

class Writer {
 public:
  enum class Style {
    once,      // Sends each request again until it learns the outcome.
    sessions,  // Uses tickets, and never sends one again: the outcome stays unknown.
  };

  Writer(Run& run, Style style, std::uint32_t client, std::uint64_t seed, double writes_per_second);

  // After a stop it goes on until every request has its outcome, or the time to recover is up.
  void work(const std::stop_token& stop);

 private:
  struct Request {
    Operation write;
    std::string ticket;
    bool as_multi = false;
    bool follows_tickets = false;  // A request for more went just before it.
    bool is_repeat = false;        // `write` holds its outcome already.
    int live_tries = 0;            // Those that were not refused as NOTPRIMARY.
  };

  std::optional<Connection> find_primary();
  void converse(Connection& connection, const std::stop_token& stop);
  void claim_name(Connection& connection);
  void stock_tickets(Connection& connection);
  void keep_tickets(const Reply& reply);
  void draw_request();
  void send(Connection& connection, Request& request);
  Reply receive(Connection& connection, const Request& request);
  // Records the outcome of the oldest request.
  void conclude(const Reply& reply);
  // Records what the node has said of the rest, after NOTPRIMARY or UNKNOWN.
  void hear_out(Connection& connection, Reply reply);
  void end_session();
  void check_last_once(Connection& connection);
  void settle();
  void complain(Promise promise, const Request& request, const Reply& reply);

  Run& run_;
  Lane& lane_;
  const Style style_;
  std::uint32_t client_;
  const std::string name_;
  Random random_;
  const Duration interval_;
  std::uint16_t node_ = 0;
  std::optional<Instant> claim_sent_;
  std::uint64_t claim_ = 0;
  std::uint64_t last_request_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::deque<Request> unanswered_;
  std::deque<Request> answered_;  // The last few, to send again to the next primary.
  std::deque<std::string> tickets_;
  std::string spent_ticket_;  // Of the last write that got an outcome.
  bool finished_ = false;
};

}  // namespace tidecast::torture
