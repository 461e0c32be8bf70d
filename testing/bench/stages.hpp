// Where the time of a run's writes went, by each thread's own count, and what limited the run.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "bench/info.hpp"
#include "bench/steal.hpp"
#include "bench/target.hpp"
#include "lab/state.hpp"

namespace tidecast::bench {

// Every meter, at one time.
struct Meters {
  Instant at;
  Steal steal;
  Info primary{""};
  std::map<std::size_t, Info> standbys, replicas;  // By their places among the target's nodes.
  std::vector<lab::LoopTimes> switches, writers, observers;
  std::vector<Duration> windows_full;  // For each connection.

  // Fills in the nodes' and the switch's. Throws ConnectionLost if a node does not answer.
  void ask(const Options& options, const Target& target);
  std::int64_t health_handovers() const;
};

// The stage or wait that held a run below its offer.
std::string name_limit(const nlohmann::ordered_json& stages, const nlohmann::ordered_json& waits);
// The report's `stages`, `waits`, `stalled_share` and `limit`, for the `writes` made between two readings.
nlohmann::ordered_json describe_stages(const Meters& before, const Meters& after, double writes,
                                       bool kept_up);

}  // namespace tidecast::bench
