// What a writer's backlog does to a tree of slow links.
#pragma once

#include "sim/scenario.hpp"

namespace tidecast::sim {

// The defaults are like 65 virtual machines that are joined by tunnels. Rates are in bytes a second.
struct Surge {
  NodeId nodes = 65;
  std::size_t mtu = 9000;
  std::size_t ring_bytes = 32 << 20;
  std::uint64_t table_bytes = 100'000'000;  // Far less than theirs, so that runs with snapshots end.
  Duration repair_slot = 100us;

  double voters_link = 110e6;
  double slowest_link = 55e6, fastest_link = 110e6;  // Each plain replica's is drawn between these.
  Duration queue = 40ms;

  double writes = 20e6;
  Duration calm = 2s;
  Duration stall = 4s;  // Of the writer, which then sends what it owes as fast as the primary takes it.
  NodeId cut_off = 0;   // If not zero, the writer goes on instead, and this many replicas hear nothing.
  Duration after = 25s;
};

// One second of a run.
struct SurgeSecond {
  double written = 0, owed = 0;  // Bytes that were acknowledged, and that were overdue at its end.
  double refusing = 0;           // The share of nodes, on average.
  std::uint64_t requests = 0, repair_frames = 0, transfers = 0;
};

// Returns the seconds after the stall. Throws if a promise breaks.
std::vector<SurgeSecond> measure_surge(std::uint64_t seed, const Surge& surge);

}  // namespace tidecast::sim
