#pragma once

#include <thread>

#include "client/cluster.hpp"

namespace tidecast::bulk {

// Calls `question` with a connection to the primary, and again if it throws what a fail-over may cure.
auto ask_primary(client::Cluster& cluster, Instant deadline, auto question) {
  for (;; std::this_thread::sleep_for(10ms)) {
    try {
      client::Connection primary = cluster.connect_to_primary(deadline);
      primary.set_timeout(10s);  // An answer may wait for slow disks.
      return question(primary);
    } catch (const Error& error) {
      const std::string_view cause = error.what();
      const bool is_final = cause.starts_with("ERR") || cause.starts_with("FULL") ||
                            cause.starts_with("NOPERM") || cause.starts_with("WRONGPASS");
      if (is_final || Clock::now() > deadline) throw;
    }
  }
}

}  // namespace tidecast::bulk
