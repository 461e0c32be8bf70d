#include "lab/node_config.hpp"

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "lab/clocks.hpp"
#include "lab/numbers.hpp"

namespace tidecast::lab {
namespace {

constexpr std::array<std::string_view, 8> kLabsOwnKeys{
    "node",           "interface",         "data",           "table",
    "clients.listen", "clients.listen_fd", "metrics.listen", "metrics.listen_fd"};

toml::array to_array(const std::vector<int>& numbers) {
  toml::array array;
  for (const int number : numbers) array.push_back(number);
  return array;
}

}  // namespace

std::vector<std::string> relaxed_timers(const Options& options, const Placement& placement) {
  // Waking a node costs about 15 us, so a core can do that to three nodes in half a default heartbeat.
  constexpr std::size_t kNodesPerCore = 3;
  // A proof of freshness is up to two heartbeats old, which must leave room in the default millisecond.
  constexpr std::size_t kMostScaleForDefaultBound = 3;
  const std::size_t scale = (options.nodes.size() - 1) / (placement.cores.size() * kNodesPerCore) + 1;

  std::vector<std::string> relaxed;
  const auto relax = [&](std::string_view key, std::string_view value) {
    const auto sets_it = [&](const std::string& setting) { return setting.starts_with(key); };
    if (std::ranges::none_of(options.settings, sets_it)) relaxed.push_back(fmt::format("{}={}", key, value));
  };
  if (placement.idle != Idle::sleep) return relaxed;
  if (scale > 1) relax("timers.scale", std::to_string(scale));
  if (scale > kMostScaleForDefaultBound) relax("timers.staleness", fmt::format("{}ms", scale));
  return relaxed;
}

std::pair<toml::table&, std::string_view> NodeConfig::locate(std::string_view key) {
  toml::table* table = &table_;
  for (std::size_t dot = 0; (dot = key.find('.')) != std::string_view::npos; key.remove_prefix(dot + 1)) {
    table = table->emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
    if (!table) fail("the setting '{}' has no parts", key.substr(0, dot));
  }
  return {*table, key};
}

template <class T>
void NodeConfig::set(std::string_view key, T&& value) {
  const auto [table, name] = locate(key);
  table.insert_or_assign(name, std::forward<T>(value));
}

NodeConfig::NodeConfig(const NodeState& node, const Seat& seat, const Options& options,
                       const Placement& placement, const std::deque<Network>& networks)
    : node_(node.node) {
  const Network& network = networks.front();
  set("node", node_);
  set("interface", network.interface_of(node_));
  set("link", name(options.network.link));
  set("key_file", options.key_file.string());
  set("table", node.table.string());
  set("memory", std::to_string(*options.memory));
  set("catchup.listen", options.catchup_host.empty()
                            ? fmt::format("{}:{}", network.catchup_host(node_), options.first_catchup_port)
                            : fmt::format("{}:{}", options.catchup_host,
                                          options.first_catchup_port + node_ - options.nodes[0]));
  if (networks.size() > 1) {
    set("interface_b", networks.back().interface_of(node_));
    set("catchup.listen_b",
        fmt::format("{}:{}", networks.back().catchup_host(node_), options.first_catchup_port));
  }

  set("machine.never_held", true);  // A lab's nodes are held all together, or on purpose.
  if (options.clocks) set("machine.vmclock", vmclock_file(node).string());
  set("clients.trust_local_users", true);
  set("clients.typed_passwords", true);
  set("idle", name(seat.idle));
  if (seat.core) set("core", *seat.core);
  set("background_cores", to_array(placement.background_cores));
  // Where replicas crowd their cores, the few background cores cannot be every machine's.
  const auto sharers = seat.core ? std::ranges::count(placement.nodes, seat.core, &Seat::core) : 0;
  if (sharers > 1) set("catchup.cores", to_array({*seat.core}));
  if (node_ < kVoters) {
    set("data", node.data.string());
    if (const auto& cores = placement.applier_cores[node.node]; !cores.empty())
      set("applier_cores", to_array(cores));
    set("storage.largest_share", "1GiB");  // The voters share a disk, which has other uses.
    set("storage.cores", to_array(placement.log_cores));
    if (!placement.sequencer_cores.empty()) set("sequencer_cores", to_array(placement.sequencer_cores));
    if (!placement.sender_cores.empty()) set("sender_cores", to_array(placement.sender_cores));
    set("clients.cores", to_array(placement.client_cores));
    set("clients.threads", std::max<int>(1, std::ssize(placement.client_cores)));
  } else {
    // A lab does not outlast a reboot, and wiping a replica empties its table's folder.
    set("cluster_file", node.table.string() + ".cluster");
    set("storage.allow_volatile", true);
  }
  for (const std::string& setting : options.settings) change(setting);
}

void NodeConfig::change(std::string_view setting) {
  const std::size_t equals = setting.find('=');
  const std::string_view target = setting.substr(0, equals);
  const std::size_t colon = target.find(':');
  const std::string_view key = target.substr(colon + 1);
  if (equals == std::string_view::npos || key.empty()) {
    fail("'{}' is not a setting: write it like timers.staleness=20ms or 5-9:ring_frames=64", setting);
  }
  if (std::ranges::count(kLabsOwnKeys, key) > 0) fail("the lab itself sets '{}': see `lab up --help`", key);
  if (colon != std::string_view::npos &&
      !std::ranges::binary_search(parse_numbers(target.substr(0, colon), kMaxNodes, "node"), node_)) {
    return;
  }

  std::string value(setting.substr(equals + 1));
  if (value.empty()) {
    const auto [table, name] = locate(key);
    table.erase(name);
    return;
  }
  constexpr std::string_view kNumber = "{node}";
  for (std::size_t at = 0; (at = value.find(kNumber)) != std::string::npos;) {
    value.replace(at, kNumber.size(), std::to_string(node_));
  }
  try {
    toml::table parsed = toml::parse("value = " + value);
    set(key, *parsed.get("value"));
  } catch (const toml::parse_error&) {
    set(key, value);
  }
}

void NodeConfig::write(const std::filesystem::path& file, int client_listener, int metrics_listener,
                       int sock_diag) {
  set("clients.sock_diag_fd", sock_diag);
  set("clients.listen_fd", client_listener);
  set("metrics.listen_fd", metrics_listener);
  if (!(std::ofstream(file) << table_ << '\n' << std::flush)) fail_errno("cannot write {}", file.string());
}

}  // namespace tidecast::lab
