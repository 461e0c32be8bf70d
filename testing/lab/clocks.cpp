#include "lab/clocks.hpp"

#include <fcntl.h>

#include <fstream>
#include <thread>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "lab/machine_state.hpp"
#include "lab/process.hpp"
#include "table/vmclock.hpp"

namespace tidecast::lab {
namespace {

namespace fs = std::filesystem;

fs::path state_file(const NodeState& node) { return node.log.parent_path() / "clock"; }

// The loader only warns of a missing library, and the nodes would then meet none of the faults.
fs::path machine_library() {
  const fs::path folder = fs::path(server_program()).parent_path();
  for (const char* place : {"lab-machine.so", "../lib/tidecast/lab-machine.so"}) {
    if (exists(folder / place)) return folder / place;
  }
  fail("--machine-faults needs lab-machine.so: put it in {}", folder.string());
}

Mapping map_file(const fs::path& path) {
  const Fd file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) fail("the nodes use the machine's own clock and disk: bring the lab up with --machine-faults");
  return {kPageBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get()};
}

void apply(const ClockChange& change, Instant stopped, MachineState& state) {
  const std::int64_t from = stopped.time_since_epoch() / 1ns, to = Clock::now().time_since_epoch() / 1ns;
  state.lag_ns = (change.resets ? 0 : state.lag_at(from)) + (change.hold > 0s ? to - from : 0);
  if (change.suspend > 0s) state.suspended_ns += to - from;
  state.since_ns = to;
  state.slow = change.slow.value_or(change.resets ? 0 : state.slow.load());
  state.version++;
}

void show_hold(const ClockChange& change, const NodeState& node) {
  const Mapping file = map_file(vmclock_file(node));
  auto& page = *reinterpret_cast<table::VmclockPage*>(file.data());
  page.disruption_marker++;
  if (change.is_restore) page.vm_generation_counter++;
}

}  // namespace

fs::path vmclock_file(const NodeState& node) { return node.log.parent_path() / "vmclock"; }

void prepare_clock(const NodeState& node, bool has_own) {
  fs::remove(state_file(node));
  if (!has_own) return;
  std::ofstream(state_file(node)) << std::string(sizeof(MachineState), '\0');
  const table::VmclockPage page{.flags = table::VmclockPage::kCountsRestores};
  std::ofstream(vmclock_file(node)).write(reinterpret_cast<const char*>(&page), sizeof page);
}

std::vector<std::string> clock_wrapper(const NodeState& node) {
  if (!exists(state_file(node))) return {};
  return {"env", "LD_PRELOAD=" + machine_library().string(),
          fmt::format("{}={}", kMachineVariable, state_file(node).string()),
          "ASAN_OPTIONS=verify_asan_link_order=0"};
}

void change_clocks(const Lab& lab, const fault::NodeSet& nodes, const ClockChange& change) {
  if (change.slow && !(*change.slow >= 0 && *change.slow <= 0.9))
    fail("{} is not a fraction from 0 to 0.9", *change.slow);
  std::vector<Mapping> states;
  fault::NodeSet running;
  for (const NodeState& node : lab.state().nodes) {
    if (!nodes[node.node]) continue;
    states.push_back(map_file(state_file(node)));
    running[node.node] = node.up && !node.paused;
  }
  lab.pause(running, std::nullopt);
  const Instant stopped = Clock::now();
  std::this_thread::sleep_for(change.hold + change.suspend);
  for (const Mapping& state : states) apply(change, stopped, *reinterpret_cast<MachineState*>(state.data()));
  for (const NodeState& node : lab.state().nodes) {
    if (nodes[node.node] && change.hold > 0s && !change.is_hidden) show_hold(change, node);
  }
  lab.resume(running);
}

void delay_syncs(const Lab& lab, const fault::NodeSet& nodes, Duration delay) {
  for (const NodeState& node : lab.state().nodes) {
    if (nodes[node.node])
      reinterpret_cast<MachineState*>(map_file(state_file(node)).data())->sync_delay_ns = delay / 1ns;
  }
}

}  // namespace tidecast::lab
