// Which thread runs on which core.
#pragma once

#include <span>

#include "lab/options.hpp"

namespace tidecast::lab {

struct Seat {
  std::optional<int> core;  // Empty: any of the lab's.
  Idle idle = Idle::sleep;

  std::span<const int> cores() const { return core ? std::span(&*core, 1) : std::span<const int>(); }
};

struct Placement {
  struct Worker {
    Seat seat;
    std::vector<NodeId> nodes;  // Those that it feeds, in this order.
  };

  Idle idle = Idle::sleep;
  std::vector<int> cores;
  std::vector<Seat> nodes;  // In the order given to place().
  std::vector<Worker> workers;
  std::vector<int> client_cores;     // Shared by the voters, of which only the primary is busy.
  std::vector<int> sequencer_cores;  // The same.
  std::vector<int> sender_cores;     // The same.
  std::vector<int> log_cores;
  std::vector<int> spare_cores;
  std::array<std::vector<int>, kVoters> applier_cores;
  std::vector<int> background_cores;  // No node or worker polls on these, if that can be had.
};

// Pure: `options.cores` must be filled in. Throws if the counts asked for do not fit.
Placement place(std::span<const NodeId> nodes, const CoreOptions& options);

// place(), on cores that this process may use. While it lives, other labs keep off the cores that it polls
// on, unless they are told otherwise: two pollers on one core would each stall for milliseconds.
class ClaimedPlacement : public Placement {
 public:
  ClaimedPlacement(std::span<const NodeId> node_ids, CoreOptions options, bool has_real_disks = true);

 private:
  std::vector<Fd> claims_;
};

}  // namespace tidecast::lab
