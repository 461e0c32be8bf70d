#include <unistd.h>

#include "base/error.hpp"
#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "lab/lab.hpp"
#include "lab/numbers.hpp"
#include "lab/supervisor.hpp"
#include "lab_options.hpp"

namespace tidecast::cli {
namespace {

struct Up {
  lab::Options lab;
  std::string timeout = "120s";
  bool no_wait = false;
  bool foreground = false;
  std::optional<int> owner;
};

void bring_up(const Up& up) {
  if (up.lab.nodes.empty()) fail("say how many nodes to start, with --replicas");
  if (!up.lab.network.trunks.empty() && up.lab.network.fabric == lab::Fabric::bridge) {
    fail("--trunk needs --fabric switch");
  }
  for (const NodeId node : up.lab.stand_ins) {
    if (node == 0) fail("node 0 is the first primary, so it cannot be a stand-in");
    if (std::ranges::count(up.lab.nodes, node) == 0)
      fail("--stand-ins names node {}, which this lab lacks", node);
  }
  const Duration timeout = parse_duration(up.timeout);

  lab::launch(up.lab);
  const lab::Lab lab(up.lab.dir);
  try {
    if (!up.no_wait) lab.wait_until_serving(fault::everyone(), timeout);
    if (!up.foreground) lab.set_owner(up.owner);
  } catch (const Error&) {
    lab.down();
    throw;
  }
  const lab::State state = lab.state();
  const lab::NodeState& first = state.nodes.front();
  fmt::print(
      "{} nodes are up on {} cores (idle: {}), with {} MiB each. Node {} is at {}:{}; `tidecast lab status` "
      "lists all.\n",
      state.nodes.size(), state.cores.size(), state.idle, state.memory >> 20, first.node, first.host,
      first.port);
  if (!state.relaxed.empty()) {
    fmt::print("So few cores cannot keep the default timers. This lab runs with {}.\n",
               fmt::join(state.relaxed, " and "));
  }
  std::fflush(stdout);
  if (up.foreground) lab.wait_until_down();
}

void add_trunk_options(CLI::App& command, lab::Options& options) {
  const char* group = "One segment across machines";
  const auto choose_nodes = [&options](const std::string& list) {
    const std::vector<int> numbers = lab::parse_numbers(list, kMaxNodes, "node");
    options.nodes.assign(numbers.begin(), numbers.end());
  };
  CLI::Option* trunk =
      command
          .add_option("--trunk", options.network.trunks, "An interface that leads to another lab. Repeatable")
          ->group(group);
  CLI::Option* nodes =
      command.add_option_function<std::string>("--nodes", choose_nodes, "The nodes that run here, like 5-9")
          ->excludes("--replicas");
  CLI::Option* host = command.add_option("--catchup-host", options.catchup_host, "This machine's address");
  CLI::Option* port = command.add_option("--catchup-port", options.first_catchup_port,
                                         "The first node's; the rest count up (default 7500)");
  for (CLI::Option* option : {nodes, host, port}) option->group(group)->needs(trunk);
  trunk->needs(nodes)->needs(host)->needs("--key-file");
}

void add_far_options(CLI::App& command, lab::Options& options) {
  const char* group = "One of two sites, as `lab sites` starts them";
  CLI::Option* partner = command.add_option("--partner", options.far.partner, "The other site's lab")
                             ->excludes("--trunk")
                             ->group(group);
  command.add_option("--seed", options.seed, "A backup, of which this lab becomes a warm copy");
  add_time(command, "--round-trip", options.far.round_trip, "Between the sites (default 20ms)");
  command.add_option_function<std::string>(
      "--tcp-buffer", [&options](const std::string& size) { options.far.tcp_buffer = parse_size(size); },
      "The ceiling of tcp_wmem and tcp_rmem on that link (default 32MiB)");
  for (const char* name : {"--seed", "--round-trip", "--tcp-buffer"})
    command.get_option(name)->group(group)->needs(partner);
}

const Command kLabUp("lab up", "Start a cluster, and return once all its nodes serve", [](CLI::App& command) {
  auto up = std::make_shared<Up>();
  lab::Options& options = up->lab;
  const auto dir = add_lab_dir(command);
  add_replicas(command, options.nodes);
  command.add_option_function<std::string>(
      "--memory", [&options](const std::string& size) { options.memory = parse_size(size); },
      "Each table's capacity. Default: 512MiB, or less on a small machine");
  command.add_option("--set", options.settings,
                     "A node setting, as key=value or NUMBERS:key=value. Repeatable");
  add_fabric_options(command, options.network, options.cores);
  command.add_option("--networks", options.network.networks, "With 2, every node is on an A and a B network")
      ->check(CLI::Range(1, 2));
  command.add_option("--port", options.first_port,
                     "The first node's; the rest count up. Default: free ports");
  command.add_option("--client-host", options.client_host, "Beyond loopback, nodes need passwords and TLS")
      ->capture_default_str();
  command.add_option("--key-file", options.key_file, "Default: a new key in the lab's folder");
  command.add_option("--data", options.data, "Where the nodes' data folders go. Default: the lab's folder");
  command
      .add_option_function<std::string>(
          "--memory-disks", [&options](const std::string& size) { options.memory_disks = parse_size(size); },
          "Give each voter a disk of this size, like 6GiB, in memory. It is lost with the lab")
      ->excludes("--data");
  command
      .add_flag("--power-cuts", options.power_cuts,
                "Let `lab power off` drop what those disks have not synced")
      ->needs("--memory-disks");
  command
      .add_option_function<std::string>(
          "--stand-ins",
          [&options](const std::string& list) {
            const std::vector<int> numbers = lab::parse_numbers(list, kMaxNodes, "node");
            options.stand_ins.assign(numbers.begin(), numbers.end());
          },
          "Nodes, like 1-4, that follow the log but apply nothing. Only they get --memory-disks")
      ->excludes("--power-cuts");
  command.add_option("--tables", options.tables, "Where the tables go. Default: a tmpfs with huge pages");
  command.add_flag("--join", options.join, "New voters start empty, to join a cluster that exists");
  command.add_flag("--machine-faults", options.clocks, "Preload what `lab clock` and `lab disk` need");
  command.add_flag("--for-fail-over", options.cores.for_fail_over,
                   "Leave each standby its own core, however crowded the plain replicas are");
  command.add_flag("--share-session", options.shares_session,
                   "Stay in the caller's session, for readers that will share the replicas' cores");
  command.add_option("--timeout", up->timeout, "How long the nodes may take to serve")->capture_default_str();
  command.add_flag("--no-wait", up->no_wait, "Return as soon as the nodes are started");
  CLI::Option* foreground =
      command.add_flag("--foreground", up->foreground, "Stay, and end the lab on Ctrl-C");
  command.add_option("--owner", up->owner, "End the lab when this process ends")->excludes(foreground);
  add_trunk_options(command, options);
  add_far_options(command, options);
  command.callback([=] {
    up->lab.dir = *dir;
    bring_up(*up);
  });
});

}  // namespace
}  // namespace tidecast::cli
