#include "lab/lab.hpp"

#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "base/node_list.hpp"
#include "lab/control.hpp"
#include "lab/node_report.hpp"
#include "lab/numbers.hpp"

namespace tidecast::lab {
namespace {

constexpr Duration kPrimaryTimeout = 5s;
constexpr Duration kProcessTimeout = 120s;  // A process with a large table is slow to start, and to end.

enum class Asking { supervisor, nodes };

std::string last_lines(const std::filesystem::path& file) {
  constexpr std::size_t kLines = 5;
  std::deque<std::string> lines;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n  "));
}

void expect_up(const NodeState& node) {
  if (node.up) return;
  fail("node {} has ended ({}). From {}:\n  {}", node.node, node.ended.value_or("never started"),
       node.log.string(), last_lines(node.log));
}

// Polls until each of the lab's nodes among `waiting` has been seen to be `goal`.
template <class Test>
void wait_for(const Lab& lab, fault::NodeSet waiting, Asking asking, Duration timeout, std::string_view goal,
              Test has_reached) {
  const Instant deadline = Clock::now() + timeout;
  for (Duration rest = 200us;; rest = std::min<Duration>(rest * 2, 20ms)) {
    const Instant began = Clock::now();
    std::vector<NodeState> nodes = lab.state().nodes;
    std::erase_if(nodes, [&](const NodeState& node) { return !waiting[node.node]; });
    if (asking == Asking::nodes) ask_nodes(nodes);
    std::vector<NodeId> late;
    for (const NodeState& node : nodes) {
      waiting[node.node] = !has_reached(node);
      if (waiting[node.node]) late.push_back(node.node);
    }
    if (late.empty()) return;
    if (Clock::now() > deadline) {
      fail("these nodes are still not {}: {}. Their logs are in {}{}", goal, list_of(late),
           nodes.front().log.parent_path().parent_path().string(),
           nodes.front().core ? ". If other programs use the lab's cores, try --idle sleep" : "");
    }
    // On a small machine, asking must leave the nodes time to run.
    std::this_thread::sleep_for(rest + (Clock::now() - began));
  }
}

Json signal_request(const fault::NodeSet& nodes, int signal) {
  return {{"do", "signal"}, {"nodes", encode(nodes)}, {"signal", signal}};
}

bool is_gone(const NodeState& node) { return !node.up; }

}  // namespace

Lab::Lab(const std::filesystem::path& dir) : dir_(absolute(dir)) {}

State Lab::state() const { return decode_state(request(dir_, {{"do", "state"}})); }

State Lab::status() const {
  State result = state();
  ask_nodes(result.nodes);
  return result;
}

fault::NodeSet Lab::select(std::string_view nodes) const {
  const fault::NodeSet voters = fault::voters();
  if (nodes == "all") return fault::everyone();
  if (nodes == "voters") return voters;
  if (nodes == "replicas") return ~voters;
  if (nodes == "primary") return fault::NodeSet().set(find_primary());
  if (nodes == "standbys") return fault::NodeSet(voters).reset(find_primary());

  // A lab with trunks does not know which nodes run elsewhere.
  const State now = state();
  fault::NodeSet named;
  for (const int node : parse_numbers(nodes, now.trunks.empty() ? now.nodes.size() : kMaxNodes, "node")) {
    named.set(node);
  }
  return named;
}

NodeId Lab::find_primary() const {
  for (const Instant deadline = Clock::now() + kPrimaryTimeout; Clock::now() < deadline;) {
    std::vector<NodeState> voters = state().nodes;
    std::erase_if(voters, [](const NodeState& node) { return node.node >= kVoters; });
    ask_nodes(voters);
    std::erase_if(voters, [](const NodeState& node) { return node.role != "primary"; });
    if (!voters.empty()) return std::ranges::max(voters, {}, &NodeState::epoch).node;
    std::this_thread::sleep_for(10ms);
  }
  fail("no node of this lab says that it is the primary: name nodes by number");
}

void Lab::inject(const fault::Change& change, std::optional<int> network) const {
  request(dir_, {{"do", "inject"}, {"change", encode(change)}, {"network", network.value_or(-1)}});
}

void Lab::power_off(std::optional<int> network) const {
  request(dir_, {{"do", "power_off"}, {"network", network.value_or(-1)}});
}

void Lab::crash(const fault::NodeSet& nodes) const {
  for (const NodeState& node : state().nodes) {
    if (nodes[node.node] && node.pid) ::kill(*node.pid, SIGKILL);
  }
  wait_for(*this, nodes, Asking::supervisor, kProcessTimeout, "gone", is_gone);
}

void Lab::kill(const fault::NodeSet& nodes) const {
  request(dir_, signal_request(nodes, SIGKILL));
  wait_for(*this, nodes, Asking::supervisor, kProcessTimeout, "gone", is_gone);
}

void Lab::stop(const fault::NodeSet& nodes) const {
  request(dir_, signal_request(nodes, SIGTERM));
  request(dir_, signal_request(nodes, SIGCONT));
  wait_for(*this, nodes, Asking::supervisor, kProcessTimeout, "gone", is_gone);
}

void Lab::wipe(const fault::NodeSet& nodes) const {
  kill(nodes);
  request(dir_, {{"do", "wipe"}, {"nodes", encode(nodes)}});
}

void Lab::start(const fault::NodeSet& nodes, std::span<const std::string> settings,
                const std::string& program) const {
  request(dir_, {{"do", "start"}, {"nodes", encode(nodes)}, {"settings", settings}, {"program", program}});
  wait_for(*this, nodes, Asking::nodes, kProcessTimeout, "answering", [](const NodeState& node) {
    expect_up(node);
    return node.paused || node.role;
  });
}

void Lab::pause(const fault::NodeSet& nodes, std::optional<Duration> time) const {
  Json message = signal_request(nodes, SIGSTOP);
  if (time) message["wake_after"] = time->count();
  request(dir_, message);
  const Instant over = time ? Clock::now() + *time : Instant::max();
  wait_for(*this, nodes, Asking::supervisor, kProcessTimeout, "paused",
           [&](const NodeState& node) { return node.paused || !node.up || Clock::now() > over; });
}

void Lab::resume(const fault::NodeSet& nodes) const { request(dir_, signal_request(nodes, SIGCONT)); }

void Lab::wake_after(const fault::NodeSet& nodes, Duration time) const {
  Json message = signal_request(nodes, 0);
  message["wake_after"] = time.count();
  request(dir_, message);
}

void Lab::wait_until_serving(const fault::NodeSet& nodes, Duration timeout) const {
  wait_for(*this, nodes, Asking::nodes, timeout, "serving", [](const NodeState& node) {
    expect_up(node);
    return node.is_current;
  });
}

void Lab::set_owner(std::optional<int> pid) const {
  Json message{{"do", "own"}};
  if (pid) message["pid"] = *pid;
  request(dir_, message);
}

void Lab::down() const {
  if (!exists(dir_)) return;
  try {
    request(dir_, {{"do", "down"}});
  } catch (const NotRunning&) {  // NOLINT(bugprone-empty-catch): its nodes may still be on their way out.
  }
  const Fd lock = lock_folder(dir_, true);
  remove_leftovers(dir_);
}

void Lab::wait_until_down() const { lock_folder(dir_, true); }

}  // namespace tidecast::lab
