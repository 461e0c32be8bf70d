// The `lab` subcommands that act on a running lab.
#include <thread>

#include "base/error.hpp"
#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "lab/lab.hpp"
#include "lab/messages.hpp"
#include "lab/sites.hpp"
#include "lab_options.hpp"

namespace tidecast::cli {
namespace {

using fault::NodeSet;
using lab::Lab;

constexpr const char* kNodesHelp = "Like 3, 5-9,12, primary, standbys, voters, replicas or all";

void on_lab(CLI::App& command, const std::function<void(const Lab&)>& action) {
  command.callback([action, dir = add_lab_dir(command)] { action(Lab(*dir)); });
}

void on_nodes(CLI::App& command, const std::function<void(const Lab&, const NodeSet&)>& action) {
  auto nodes = std::make_shared<std::string>();
  command.add_option("nodes", *nodes, kNodesHelp)->required();
  on_lab(command, [=](const Lab& lab) { action(lab, lab.select(*nodes)); });
}

std::shared_ptr<std::optional<int>> add_network(CLI::App& command) {
  auto network = std::make_shared<std::optional<int>>();
  add_choice<int>(command, "--network", *network, {{"a", 0}, {"b", 1}}, "Only one of two networks");
  return network;
}

void print_table(const lab::State& state) {
  constexpr const char* kRow = "{:>4}  {:<9} {:<17} {:<21} {:>8} {:>4}\n";
  fmt::print(kRow, "node", "role", "state", "clients", "pid", "core");
  for (const lab::NodeState& node : state.nodes) {
    const std::string condition = !node.up          ? fmt::format("down ({})", node.ended.value_or(""))
                                  : node.paused     ? "paused"
                                  : !node.role      ? "not answering"
                                  : node.serving    ? "serving"
                                  : node.is_current ? "site closed"
                                                    : "refusing reads";
    const auto number = [](std::optional<int> value) { return value ? std::to_string(*value) : "-"; };
    fmt::print(kRow, node.node, node.role.value_or("-"), condition,
               fmt::format("{}:{}", node.host, node.port), number(node.pid), number(node.core));
  }
  fmt::print("{} links, MTU {}, {}, idle: {}. Spare cores: {}\n", state.link, state.mtu, state.fabric,
             state.idle, fmt::join(state.spare_cores, ","));
}

const Command kLab("lab", "Run a whole cluster on one machine, and break it",
                   [](CLI::App& command) { command.require_subcommand(1); });

const Command kLabStatus("lab status", "List the nodes, even while they are paused or dead",
                         [](CLI::App& command) {
                           const CLI::Option* json =
                               command.add_flag("--json")->description("Print one JSON object");
                           on_lab(command, [=](const Lab& lab) {
                             const lab::State state = lab.status();
                             *json ? fmt::print("{}\n", lab::encode(state).dump()) : print_table(state);
                           });
                         });

const Command kLabDown("lab down", "End the lab. Data folders and logs stay", [](CLI::App& command) {
  command.callback(
      [dir = add_lab_dir(command)] { lab::holds_sites(*dir) ? lab::end_sites(*dir) : Lab(*dir).down(); });
});

const Command kLabWait("lab wait", "Wait until nodes serve", [](CLI::App& command) {
  auto timeout = std::make_shared<std::string>("60s");
  command.add_option("--timeout", *timeout, "How long to wait")->capture_default_str();
  on_nodes(command, [=](const Lab& lab, const NodeSet& nodes) {
    lab.wait_until_serving(nodes, parse_duration(*timeout));
  });
});

const Command kLabKill("lab kill", "End nodes and their sentries with SIGKILL",
                       [](CLI::App& command) { on_nodes(command, &Lab::kill); });

const Command kLabCrash("lab crash", "End nodes with SIGKILL, and let their sentries tell the others",
                        [](CLI::App& command) { on_nodes(command, &Lab::crash); });

const Command kLabStop("lab stop", "End nodes with SIGTERM",
                       [](CLI::App& command) { on_nodes(command, &Lab::stop); });

const Command kLabWipe("lab wipe", "Kill nodes and empty their folders",
                       [](CLI::App& command) { on_nodes(command, &Lab::wipe); });

const Command kLabStart("lab start", "Start nodes that are down", [](CLI::App& command) {
  auto settings = std::make_shared<std::vector<std::string>>();
  command.add_option("--set", *settings, "Change a setting first, as key=value. Repeatable")
      ->allow_extra_args(false);
  const CLI::Option* program =
      command.add_option("--program", "Run this `tidecast` on them from now on")->check(CLI::ExistingFile);
  on_nodes(command, [=](const Lab& lab, const NodeSet& nodes) {
    lab.start(nodes, *settings, *program ? std::filesystem::absolute(program->as<std::string>()) : "");
  });
});

const Command kLabPause("lab pause", "Freeze nodes with SIGSTOP", [](CLI::App& command) {
  CLI::Option* time = command.add_option("--for")->description(
      "Like 300ms; returns once they run again. Default: until resume");
  const CLI::Option* no_wait =
      command.add_flag("--no-wait")->description("Return once they are frozen")->needs(time);
  on_nodes(command, [=](const Lab& lab, const NodeSet& nodes) {
    if (!*time) return lab.pause(nodes, std::nullopt);
    const Duration length = parse_duration(time->as<std::string>());
    lab.pause(nodes, length);
    if (!*no_wait) std::this_thread::sleep_for(length);
  });
});

const Command kLabResume("lab resume", "Wake paused nodes",
                         [](CLI::App& command) { on_nodes(command, &Lab::resume); });

const Command kLabPartition(
    "lab partition", "Cut nodes from the rest, catch-up included", [](CLI::App& command) {
      const CLI::Option* one_way =
          command.add_flag("--one-way")->description("Lose only what they send: they still hear the rest");
      on_nodes(command, [=, network = add_network(command)](const Lab& lab, const NodeSet& nodes) {
        lab.inject(fault::Partition{nodes, static_cast<bool>(*one_way)}, *network);
      });
    });

const Command kLabOutage("lab outage", "Cut a switch's power, until heal", [](CLI::App& command) {
  on_lab(command, [network = add_network(command)](const Lab& lab) { lab.power_off(*network); });
});

const Command kLabHeal("lab heal", "End all network faults", [](CLI::App& command) {
  on_lab(command, [](const Lab& lab) { lab.inject(fault::Heal{}); });
});

struct FaultOptions {
  fault::Rule rule;
  std::string to = "all", from = "all", delay, reorder_by;
  std::optional<std::int64_t> burst;
};

void inject(const Lab& lab, const FaultOptions& options, std::optional<int> network) {
  fault::Rule rule = options.rule;
  if (!options.delay.empty()) rule.delay = parse_duration(options.delay);
  if (!options.reorder_by.empty()) rule.reorder_by = parse_duration(options.reorder_by);
  for (const auto& share : {rule.drop, rule.duplicate, rule.reorder, rule.corrupt}) {
    if (share && !(*share >= 0 && *share <= 1)) fail("{} is not a fraction from 0 to 1", *share);
  }
  if (options.burst && *options.burst < 1) fail("a burst is 1 frame or more");
  const bool has_rule = rule.drop || rule.duplicate || rule.reorder || rule.corrupt || rule.delay || rule.mtu;
  if (!has_rule && !options.burst) fail("name a fault, such as --drop 0.05 or --drop-burst 200");

  rule.to = lab.select(options.to);
  rule.from = lab.select(options.from);
  if (has_rule) lab.inject(rule, network);
  if (options.burst) lab.inject(fault::Burst{rule.to, static_cast<std::uint64_t>(*options.burst)}, network);
}

const Command kLabFault("lab fault", "Add network faults, which last until heal", [](CLI::App& command) {
  auto options = std::make_shared<FaultOptions>();
  command.add_option("--to", options->to, kNodesHelp)->capture_default_str();
  command.add_option("--from", options->from, "Likewise")->capture_default_str();
  command.add_option("--drop", options->rule.drop, "The fraction of frames to lose");
  command.add_option("--duplicate", options->rule.duplicate, "The fraction to deliver twice");
  command.add_option("--reorder", options->rule.reorder, "The fraction to hold back, so that others pass");
  command.add_option("--reorder-by", options->reorder_by, "The longest that they are held (default 200us)")
      ->needs("--reorder");
  command.add_option("--corrupt", options->rule.corrupt, "The fraction to flip one bit of");
  command.add_option("--delay", options->delay, "For every frame, like 3ms");
  command.add_option("--mtu", options->rule.mtu, "Lose every frame that is larger, as a switch does");
  command.add_option("--seed", options->rule.seed, "Restarts the random draws");
  command.add_option("--drop-burst", options->burst, "Lose every broadcast for the next so many data frames")
      ->excludes("--from");
  on_lab(command, [=, network = add_network(command)](const Lab& lab) { inject(lab, *options, *network); });
});

}  // namespace
}  // namespace tidecast::cli
