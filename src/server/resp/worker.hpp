#pragma once

#include <thread>

#include "resp/connection.hpp"

namespace tidecast::resp {

// One server thread: gives its connections turns, and never blocks on any of them.
class Worker {
 public:
  Worker(Services& services, std::size_t index);
  ~Worker();

  // From one other thread. False, with `fd` untouched, if too many are waiting to be taken.
  bool adopt(Fd& fd, Role role);
  void request_stop();

 private:
  struct Arrival {
    int fd;
    Role role;
  };
  using Connections = std::list<Connection>;

  void run(const std::stop_token& stop);
  void turn();
  void poll(Duration most);
  void rest(const std::stop_token& stop);
  void take_arrivals();
  void advance(Connection& connection);
  void advance_some(Connections& connections, std::size_t most = SIZE_MAX);
  void close_removed_users();
  void keep_house();
  void evict_hoarders();
  void wind_down();
  std::vector<Connection*> select(const std::function<bool(Connection&)>& wanted);
  static void move(Connection& connection, Connections& to);

  SpscQueue<Arrival, 1024> arrivals_;
  Context context_;
  Duty& duty_;
  Fd epoll_;

  // Each connection is in one list, by what it waits for.
  Connections ready_;
  Connections for_event_;  // On its socket, or an answer from the node.
  Connections for_progress_;
  Connections for_memory_;
  Connections for_channel_;
  Connections for_background_;

  Instant last_traffic_;
  Instant last_answer_;
  Instant last_housekeeping_;
  Instant last_had_memory_;
  Instant last_eviction_;
  std::jthread thread_;
};

}  // namespace tidecast::resp
