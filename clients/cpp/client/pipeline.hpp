#pragma once

#include <deque>

#include "client/cluster.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// The writing half of a Client, which documents its calls. It numbers writes, and keeps each until it is
// answered, so that it can send them again to the next primary.
//
// Invariant: a connection has been given every unanswered write, in order.
class Pipeline {
 public:
  // Raises `sequence` to that of each write applied. It and `cluster` must outlive this.
  Pipeline(Cluster& cluster, std::uint64_t& sequence, const ClientOptions& options);

  void submit(const Write& write);
  void flush();
  Outcome next();
  std::optional<Outcome> poll();
  std::size_t pending() const { return answered_.size() + unanswered_.size() + held_back_; }

  std::uint64_t last_request();
  std::optional<Outcome> last_outcome();
  void forget();

 private:
  struct Sent {
    std::uint64_t request;
    std::size_t size;
  };

  // Runs `step` on the primary's connection, and again on a new one for as long as that is lost.
  template <class Step>
  void with_primary(Step step);
  void disconnect();
  const Reply& ask_primary(Connection::Words command);
  std::uint64_t take_name(std::string_view verb);
  void require_unfenced(std::string_view call) const;
  const Reply& receive(Connection& primary);
  void await_answer();
  void settle(const Reply& reply);
  Outcome take_outcome();

  Cluster& cluster_;
  std::uint64_t& sequence_;
  const std::string name_;
  const Duration timeout_;
  const Duration silence_;
  std::string opening_;      // The words of a write that come before its request number,
  std::string claim_words_;  // and after it.
  std::uint64_t claim_ = 0;  // Taken once, and kept through reconnections. 0 until then, and after forget().
  std::string fenced_by_;    // The node's error, once it has fenced this client. Nothing is sent after that.

  std::optional<Connection> primary_;
  std::optional<Instant> quiet_since_;  // When poll() began to find no answer.
  std::optional<std::uint64_t> last_request_;
  // The highest number left unanswered on a lost connection. A node may read that connection at any later
  // time, and only using a number up stops it from being applied then.
  std::uint64_t last_abandoned_ = 0;

  std::deque<Outcome> answered_;
  std::deque<Sent> unanswered_;
  std::string commands_;  // Ends with those of `unanswered_`.
  std::size_t unanswered_bytes_ = 0;

  // Outcomes in `answered_` that left their number unused, so that the node refused the writes behind them.
  // Until the caller has seen them, new writes are held back and skipped too, or they would overtake those.
  std::size_t halts_ = 0;
  std::size_t held_back_ = 0;
};

}  // namespace tidecast::client
