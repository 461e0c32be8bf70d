#pragma once

#include <thread>
#include <tidecast/client.hpp>

#include "client/cluster.hpp"

namespace tidecast::bulk {

// Bound to the book of most servers, and knowing its voters. Later on, those named may all be gone, and a
// drill may answer for one that was silent.
client::Cluster find_cluster(const std::vector<std::string>& named, const client::Access& access,
                             Duration timeout);
// It stays with that cluster.
Client client_for(const client::Cluster& cluster, const client::Access& access, const std::string& name,
                  Duration timeout);

// From now on, that connection's reads show every write that was acknowledged before this command began, or
// are refused.
// A node that calls itself primary may have been replaced for as long as its staleness bound.
void require_current_reads(client::Connection& primary);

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
