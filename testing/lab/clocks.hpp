// Clocks that misbehave and syncs that take long, for a lab that was brought up with --machine-faults.
#pragma once

#include "lab/lab.hpp"

namespace tidecast::lab {

struct ClockChange {
  bool resets = false;         // First jumps ahead to the machine's time and rate.
  Duration hold{};             // Stops the nodes and their clocks for this long.
  bool is_hidden = false;      // Their vmclock devices do not show that hold.
  bool is_restore = false;     // They show it as a restored snapshot, and not as a migration.
  Duration suspend{};          // Likewise, but their kernel counts that time.
  std::optional<double> slow;  // The share of each second to lose from then on.
};

// Gives a node a clock that agrees with the machine's, or takes its clock away.
void prepare_clock(const NodeState& node, bool has_own);
// The file that stands for its vmclock device.
std::filesystem::path vmclock_file(const NodeState& node);
// The words to put before the node's command line.
std::vector<std::string> clock_wrapper(const NodeState& node);
// Returns once the nodes run again.
void change_clocks(const Lab& lab, const fault::NodeSet& nodes, const ClockChange& change);
void delay_syncs(const Lab& lab, const fault::NodeSet& nodes, Duration delay);

}  // namespace tidecast::lab
