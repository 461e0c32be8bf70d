#include "lab/clocks.hpp"

#include <fcntl.h>

#include <fstream>
#include <thread>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "lab/process.hpp"
#include "lab/skew.hpp"

namespace tidecast::lab {
namespace {

namespace fs = std::filesystem;

fs::path skew_file(const NodeState& node) { return node.log.parent_path() / "clock"; }

Mapping map_skew(const NodeState& node) {
  const Fd file(open(skew_file(node).c_str(), O_RDWR | O_CLOEXEC));
  if (!file) fail("the nodes share the machine's clock: bring the lab up with --clocks");
  return {sizeof(Skew), PROT_READ | PROT_WRITE, MAP_SHARED, file.get()};
}

void apply(const ClockChange& change, Instant stopped, Skew& skew) {
  const std::int64_t from = stopped.time_since_epoch() / 1ns, to = Clock::now().time_since_epoch() / 1ns;
  skew.lag_ns = (change.resets ? 0 : skew.lag_at(from)) + (change.hold > 0s ? to - from : 0);
  skew.since_ns = to;
  skew.slow = change.slow.value_or(change.resets ? 0 : skew.slow.load());
  skew.version++;
}

}  // namespace

void prepare_clock(const NodeState& node, bool has_own) {
  fs::remove(skew_file(node));
  if (has_own) std::ofstream(skew_file(node)) << std::string(sizeof(Skew), '\0');
}

std::vector<std::string> clock_wrapper(const NodeState& node) {
  if (!exists(skew_file(node))) return {};
  const fs::path library = fs::path(server_program()).parent_path() / "../lib/tidecast/lab-clock.so";
  const fs::path built = fs::path(server_program()).replace_filename("lab-clock.so");
  return {"env", "LD_PRELOAD=" + (exists(built) ? built : library).string(),
          fmt::format("{}={}", kSkewVariable, skew_file(node).string()),
          "ASAN_OPTIONS=verify_asan_link_order=0"};
}

void change_clocks(const Lab& lab, const fault::NodeSet& nodes, const ClockChange& change) {
  if (change.slow && !(*change.slow >= 0 && *change.slow <= 0.9))
    fail("{} is not a fraction from 0 to 0.9", *change.slow);
  std::vector<Mapping> skews;
  fault::NodeSet running;
  for (const NodeState& node : lab.state().nodes) {
    if (!nodes[node.node]) continue;
    skews.push_back(map_skew(node));
    running[node.node] = node.up && !node.paused;
  }
  lab.pause(running, std::nullopt);
  const Instant stopped = Clock::now();
  std::this_thread::sleep_for(change.hold);
  for (const Mapping& skew : skews) apply(change, stopped, *reinterpret_cast<Skew*>(skew.data()));
  lab.resume(running);
}

}  // namespace tidecast::lab
