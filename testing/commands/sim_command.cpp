#include <fmt/format.h>

#include <memory>

#include "base/threads.hpp"
#include "cli/command.hpp"
#include "sim/load.hpp"
#include "sim/sim.hpp"

namespace tidecast::cli {
namespace {

constexpr std::size_t kRecentNotes = 40;
constexpr std::uint64_t kFailuresInFull = 3;

struct Options {
  sim::Sweep sweep{.workers = static_cast<unsigned>(allowed_cores().size())};
  NodeId replicas = 0;
  bool verbose = false;
  bool load = false;
};

void print_diary(const sim::Result& result, std::size_t recent) {
  fmt::print("seed {}: {}\n", result.seed, result.diary.front().text);
  const auto notes = std::span(result.diary).subspan(1);
  for (const auto& [time, text] : notes.last(std::min(recent, notes.size())))
    fmt::print("{:>10} us  {}\n", time.time_since_epoch() / 1us, text);
}

void print_load(std::uint64_t seed, NodeId replicas) {
  constexpr Duration kPhase = 100ms;
  fmt::print("{:<26}{:>6}{:>9}{:>11}{:>10}{:>11}{:>7}{:>9}{:>11}{:>9}{:>14}\n",
             fmt::format("{} replicas", replicas), "MB/s", "NACKs/s", "repairs/s", "probes/s", "reports/s",
             "busy", "turn us", "transfers", "refused", "all serve ms");
  const auto print = [](std::string_view phase, const sim::Load& load) {
    fmt::print("{:<26}{:>6.1f}{:>9.0f}{:>11.0f}{:>10.0f}{:>11.0f}{:>6.0f}%{:>9}{:>11}{:>8.2f}%{:>14.2f}\n",
               phase, load.written / 1e6, load.requests, load.repair_frames, load.probes, load.flow_reports,
               100 * load.busy_share, load.longest_turn / 1us, load.transfers, 100 * load.refusing,
               1e3 * to_seconds(load.all_serve));
    std::fflush(stdout);
  };
  sim::LoadedCluster cluster(seed, replicas);
  print("founding", cluster.start());
  print("calm", cluster.run(kPhase));
  print("private loss, 0.1%", cluster.lose_at_each_replica(0.001, kPhase));
  print("private loss, 1%", cluster.lose_at_each_replica(0.01, kPhase));
  print("burst to all", cluster.lose_a_burst(fault::everyone(), kPhase / 2));
  print("burst to plain replicas", cluster.lose_a_burst(~fault::voters(), kPhase / 2));
  print("primary stalls for 3 ms", cluster.stall_primary(3ms, kPhase / 2));
  print("primary falls silent", cluster.fail_over(&sim::Cluster::kill, kPhase));
  print("primary's process dies", cluster.fail_over(&sim::Cluster::crash, kPhase));
  // Slow replicas make an overload quicker to simulate.
  cluster.set_capacity(fault::everyone(), 20e6);
  cluster.run(kPhase / 2);
  cluster.write_at(40e6);
  print("overload begins", cluster.run(kPhase));
  print("overload lasts", cluster.run(kPhase));
  cluster.set_capacity(fault::NodeSet().set(replicas), 14e6);
  print("one replica slows", cluster.run(kPhase));
  cluster.set_capacity(fault::everyone(), sim::LoadedCluster::kCapacity);
  cluster.write_at(sim::LoadedCluster::kUsualRate);
  print("replicas start empty", cluster.restart_replicas());
  cluster.settle();
}

void run(Options& options) {
  if (options.load) return print_load(options.sweep.first_seed, options.replicas);
  if (options.replicas) options.sweep.fixed.replicas = options.replicas;
  options.sweep.keeps_diaries = options.verbose;
  sim::Coverage totals{}, runs_with{};
  std::uint64_t failures = 0;
  sim::sweep(options.sweep, [&](const sim::Result& result) {
    for (std::size_t event = 0; event < totals.size(); event++) {
      totals[event] += result.coverage[event];
      runs_with[event] += result.coverage[event] > 0;
    }
    const bool has_failed = !result.failure.empty();
    failures += has_failed;
    if (options.verbose || (has_failed && failures <= kFailuresInFull))
      print_diary(result, options.verbose ? SIZE_MAX : kRecentNotes);
    if (has_failed) fmt::print("FAILED seed {}: {}\n", result.seed, result.failure);
    std::fflush(stdout);
  });

  fmt::print("{:<26}{:>14}{:>10}\n", "event", "count", "in runs");
  for (std::size_t event = 0; event < totals.size(); event++) {
    fmt::print("{:<26}{:>14}{:>10}{}\n", sim::kEventNames[event], totals[event], runs_with[event],
               totals[event] ? "" : "  not exercised");
  }
  fmt::print("{} of {} runs passed, from seed {}\n", options.sweep.runs - failures, options.sweep.runs,
             options.sweep.first_seed);
  if (failures > 0) throw CLI::RuntimeError(1);
}

const Command kSim("sim", "Run the protocol on simulated machines, under seeded faults", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--seed", options->sweep.first_seed, "The first run's seed; each run adds 1")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  app.add_option("--runs", options->sweep.runs, "How many runs")
      ->check(CLI::Range(1LL, 1LL << 40))
      ->capture_default_str();
  app.add_option("--replicas", options->replicas,
                 "Nodes besides the primary (default: each run draws 4 to 7)")
      ->check(CLI::Range(kVoters - 1, kMaxNodes - 1));
  app.add_flag("--forgets", options->sweep.fixed.has_forgets,
               "Add a client that forgets and reuses its name");
  app.add_flag("--layouts", options->sweep.fixed.has_layouts,
               "Add a client that changes the layouts, and give the sequencer several threads");
  app.add_flag("--two-sites", options->sweep.fixed.has_two_sites,
               "Add a second site, and an operator who pairs, switches and promotes");
  app.add_flag("--crashes", options->sweep.fixed.has_crashes,
               "Let half of the kills spare the sentry, which tells the other voters");
  app.add_flag("--stalls", options->sweep.fixed.has_stalls, "Stall applier and sequencer threads");
  app.add_flag("--rollout", options->sweep.fixed.has_rollout,
               "Roll a next release forward and back, and finish");
  app.add_option("--history", options->sweep.fixed.history_length, "How many epochs a history holds")
      ->check(CLI::Range(std::size_t{3}, log::History::kMost))
      ->capture_default_str();
  app.add_option("--threads", options->sweep.workers, "Runs at a time (default: one for each core)")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--verbose", options->verbose, "Print all of each run's events");
  app.add_flag("--load", options->load,
               "Instead, show what one cluster costs its primary, under loss, a fail-over and an overload")
      ->needs("--replicas")
      ->excludes("--runs")
      ->excludes("--verbose");
  app.footer("A seed replays exactly, with the same build and options. Exits with 1 if any run fails.");
  app.callback([options] { run(*options); });
});

}  // namespace
}  // namespace tidecast::cli
