#pragma once

#include "sim/clock_faults.hpp"
#include "sim/process.hpp"

namespace tidecast::sim {

// Where a node runs. A second machine with the same node number is that node's twin.
struct Machine {
  NodeId node = 0;
  Address address;
  Folder folder;
  Format release = kNewestFormat;  // The newest that its next process runs.
  Process* process = nullptr;      // While one is alive.
  Process* stopped = nullptr;      // The last one, if it left its table for the next.
  Instant starts{};                // When the next will be started.
  bool is_corrupt = false;         // Its folder was damaged on purpose.
  bool is_stranger = false;        // Its folder is of another history, which the oracle does not know.
  bool is_retired = false;
  bool garbles_snapshots = false;  // None that it gives can be loaded.
  double slowdown = 1;             // Of its processor.
  Duration date_error{};
  // Until then, another program has its core for every other slice of time.
  Instant shares_core_until{};
  Duration slice{};
  health::Access access;
  // A plain replica's file: what was last written to it, and what a power cut would leave.
  log::Witness witness, synced_witness;
  bool keeps_witness = true;  // Otherwise its disk takes no writes.

  // When it can run, at `time` or later.
  Instant next_slice(Instant time) const {
    if (time >= shares_core_until) return time;
    const auto number = time.time_since_epoch() / slice;
    return number % 2 == 0 ? time : Instant((number + 1) * slice);
  }
};

// What a warm site starts from: voter 0's folder, and the other site's state that it holds.
struct Seed {
  Folder folder;
  const Version* state = nullptr;
};

// Takes part in every turn of a cluster's processes.
class Attendant {
 public:
  virtual ~Attendant() = default;
  virtual void before_poll(Process& process, Instant now) = 0;
  virtual void after_poll(Process& process) = 0;
};

class Rollout;

// Every machine, and all that they share.
class Cluster {
 public:
  Cluster(World& the_world, const Scenario& the_scenario, const Seed* seed = nullptr);
  Cluster(const Cluster&) = delete;
  ~Cluster();

  Machine& add_machine(NodeId node, Folder folder);
  Machine& at(const Address& address) { return machines.at(address.port - 1); }
  // Ends its process, if it has one, and starts another after `downtime`.
  void kill(Machine& machine, Duration downtime);
  // The same on a machine that stays up, so that a voter's sentry tells the others.
  void crash(Machine& machine, Duration downtime);
  // The same, as SIGTERM does it.
  void stop(Machine& machine, Duration downtime);
  void retire(Machine& machine);
  // Starts a process at once, if it has none. A damaged folder is replaced with an empty one, as the node's
  // message asks.
  void start(Machine& machine);

  // Of `memory` and `retransmit_buffer`, at the node's next start.
  std::size_t settings_scale(NodeId node) const { return doubled[node] ? 2 : 1; }
  // The live primary of the newest epoch that has had one.
  Process* primary();
  bool is_replaced(const Machine& voter) const;
  // For the counters that only a primary raises.
  std::uint64_t sum_over_voters(std::uint64_t replication::Counters::* counter) const;

  World& world;
  const Scenario& scenario;
  Oracle oracle;
  Network network;
  std::deque<Machine> machines;
  ClockFaults clock_faults{*this};
  fault::NodeSet doubled = scenario.doubled;  // At each node's next start.
  // By founding or by an operator's order. Until then, no node may exit for want of memory.
  bool may_have_double_capacity = (doubled & fault::voters()).count() >= kMajority;
  Tenures newest_tenures{};  // That any voter has shown.
  bool has_stray_writes = false;
  bool has_three_old_folders = false;  // Otherwise no witness may find fault with the voters.
  Attendant* attendant = nullptr;
  Rollout* rollout = nullptr;
  std::string label;  // Begins its nodes' notes.
  Duration transfer_step = scenario.transfer_step;

 private:
  std::vector<std::unique_ptr<Process>> processes_;  // The dead too: others may still point to them.
};

}  // namespace tidecast::sim
