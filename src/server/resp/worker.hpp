#pragma once

#include <thread>

#include "resp/connection.hpp"
#include "resp/rounds.hpp"

namespace tidecast::resp {

// One server thread: gives its connections turns, and never blocks on any of them.
class Worker {
 public:
  Worker(Services& services, std::size_t index);
  ~Worker();

  // From one other thread. False, with `arrival` untouched, if too many are waiting to be taken.
  bool adopt(Arrival& arrival);
  void request_stop();

 private:
  using Connections = std::list<Connection>;

  void run(const std::stop_token& stop);
  void turn();
  void poll(Duration most);
  void rest(const std::stop_token& stop);
  void take_arrivals();
  void share_memory();
  void advance(Connection& connection);
  void advance_some(Connections& connections, std::size_t most = SIZE_MAX);
  void retry_some();
  void serve_ready();
  void make_ready(Connection& connection);
  void serve_consumers();
  void go_round(Rounds& rounds, Connections& connections);
  bool has_consumers() const { return !for_changes_.empty() || !for_match_.empty(); }
  bool is_serving_consumers() const;
  void close_removed_users();
  void keep_house();
  void evict_hoarders();
  void evict(std::vector<Connection*> hoarders);
  void wind_down();
  std::vector<Connection*> select(const std::function<bool(Connection&)>& wanted);
  static void move(Connection& connection, Connections& to);

  SpscQueue<Arrival*, 1024> arrivals_;
  Context context_;
  Duty& duty_;
  Fd epoll_;

  // Each connection is in one list, by what it waits for.
  Connections ready_;
  Connections ready_in_bulk_;  // Only a few of them go in each turn.
  Connections for_event_;      // On its socket, an answer from the node, or its grant.
  Connections for_progress_;
  Connections for_later_;
  Connections for_channel_;
  Connections for_background_;
  Connections for_changes_;
  Connections for_match_;
  Rounds rounds_;           // Of `for_changes_`.
  Rounds quiet_rounds_;     // Of `for_match_`, for the waits that run out, and for a node that goes stale.
  bool has_match_ = false;  // Since the last round began.

  std::uint64_t submitted_ = 0;  // By all its connections, as batches' weight().

  Instant awake_since_;  // Before the last look at the sockets, or after it if it could sleep.
  Instant last_traffic_;
  Instant last_answer_;
  Instant last_later_;
  Instant last_housekeeping_;
  Instant last_had_memory_;
  Instant last_had_plenty_;  // Nobody waited for any.
  Instant last_eviction_;
  Instant last_search_;  // For those that sit on grants.
  std::jthread thread_;
};

}  // namespace tidecast::resp
