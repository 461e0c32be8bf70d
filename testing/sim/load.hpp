// What a cluster of a given size costs its primary, and what its readers then see.
#pragma once

#include "sim/steady_writer.hpp"

namespace tidecast::sim {

// One phase of a run.
struct Load {
  // At the primary, each second.
  double written = 0, requests = 0, repair_frames = 0, probes = 0, flow_reports = 0;
  double busy_share = 0;  // Of the busiest voter's thread.
  Duration longest_turn{};
  std::uint64_t transfers = 0;
  double refusing = 0;   // The share of the live nodes, on average.
  Duration all_serve{};  // From its start until the last node refused for the last time.
};

// A cluster with the default timers, under steady writes. Each node has a core, and pays for its work what a
// real one does. Any method throws if a promise breaks.
class LoadedCluster {
 public:
  // In bytes a second: what writers offer and a node can apply, unless they are told otherwise.
  static constexpr double kUsualRate = 5e6, kCapacity = 200e6;

  LoadedCluster(std::uint64_t seed, NodeId replicas);

  // Comes first. It lasts until all serve.
  Load start();
  // It ends early once all have served for `enough`.
  Load run(Duration length, Duration enough = Duration::max());
  Load lose_at_each_replica(double share, Duration length);
  Load lose_a_burst(const fault::NodeSet& to, Duration length);
  // From now on, those plain replicas can apply that many bytes in a second, and writers offer that many.
  void set_capacity(const fault::NodeSet& nodes, double bytes_per_second);
  void write_at(double bytes_per_second);
  // `end` is Cluster::kill, or Cluster::crash.
  Load fail_over(void (Cluster::*end)(Machine&, Duration), Duration length);
  Load stall_primary(Duration stall, Duration length);
  // All plain replicas start again, and need snapshots. It lasts until all serve.
  Load restart_replicas();
  // Comes last. The usual clients take over from the steady writer, for Trial::settle().
  void settle();

 private:
  World world_;
  const Scenario scenario_;
  Trial trial_{world_, scenario_};
  std::optional<SteadyWriter> writer_;
};

}  // namespace tidecast::sim
