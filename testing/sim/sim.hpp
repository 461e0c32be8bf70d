// The real protocol, tables and snapshots on simulated machines. A seed replays exactly, on the same commit.
#pragma once

#include <optional>

#include "log/point.hpp"
#include "sim/marks.hpp"
#include "sim/world.hpp"

namespace tidecast::sim {

struct Result {
  std::uint64_t seed = 0;
  std::string failure;  // Empty if it passed.
  Coverage coverage{};
  std::vector<World::Note> diary;  // The first note gives the run's settings.
  ReachedMarks marks;              // By this run, or an earlier one in the same process.
};

// What is the same in every run of a sweep.
struct Fixed {
  std::optional<NodeId> replicas;
  std::size_t history_length = log::History::kMost;
  bool has_forgets = false;
  bool has_layouts = false;
  bool has_two_sites = false;
  bool has_crashes = false;
  bool has_stalls = false;
  bool has_rollout = false;
};

// Draws a scenario, runs its faults, and then demands progress.
Result simulate(std::uint64_t seed, const Fixed& fixed = {});

struct Sweep {
  std::uint64_t first_seed = 1;
  std::uint64_t runs = 1;
  Fixed fixed;
  unsigned workers = 1;
  bool keeps_diaries = false;  // Of runs that pass, too.
};
// Shows `report` every result, one at a time. The workers are forked processes: runs map and unmap memory all
// the time, which threads would do by turns.
void sweep(const Sweep& seeds, const std::function<void(const Result&)>& report);

}  // namespace tidecast::sim
