#include "bench/bench.hpp"

#include <fmt/ranges.h>

#include "base/threads.hpp"
#include "bench/final_check.hpp"
#include "bench/info.hpp"
#include "bench/traffic.hpp"
#include "bench/writes.hpp"
#include "lab/process.hpp"

namespace tidecast::bench {
namespace {

bool only_loads(const Options& options) { return options.seconds == 0 && options.event == Event::none; }

void refuse_contradictions(const Options& options) {
  if (options.names && options.via != Via::local) fail("--names needs --via local");
  if (options.falls_back && options.via != Via::local) fail("--fall-back needs --via local");
  if (options.dir.empty() == (options.servers.empty() && options.tables.empty()))
    fail("name a lab with --dir, or else nodes with --server and --table");
  if (options.event != Event::none && (options.dir.empty() || options.writes == 0))
    fail("--event needs a lab (--dir) and writes");
  if (options.idle_writes > 0 && (options.dir.empty() || options.writes == 0 || moves_primary(options.event)))
    fail("--idle-writes needs a lab (--dir), writes, and a primary that stays");
  if (options.victims > 1 && options.event != Event::rejoin && options.event != Event::lossy &&
      options.event != Event::slow && options.event != Event::pause && options.event != Event::pause_rejoin)
    fail("--victims is for the events lossy, slow, pause, rejoin and pause-rejoin");
  if (options.valkey != Valkey::no &&
      (!options.dir.empty() || !options.tables.empty() || options.shape.workload == Workload::fills ||
       options.shape.workload == Workload::trading))
    fail("--valkey takes only --server, and the fields and records workloads");
  if (options.valkey != Valkey::no && !options.access.tls_ca.empty()) fail("--valkey takes no --tls-ca");
  if (options.lag && (!options.is_steady() || options.writes == 0))
    fail("--lag needs writes and --seconds, and takes neither --event nor --valkey");
  if (options.timeline && to_seconds(*options.timeline) <
                              std::max(0.001, options.seconds * static_cast<double>(options.repeat) / 50'000))
    fail("--timeline must be 1ms or more, and give at most 50,000 intervals");
}

void refuse_unreadable(const Options& options, const Target& target) {
  if (options.reads == 0 || only_loads(options)) return;
  const std::vector<std::size_t> replicas = target.replicas(options.via);
  if (replicas.empty())
    fail("there is no replica to read: name one with {}, or pass --reads 0",
         options.via == Via::local ? "--table, or use --via resp" : "--server");
  if (options.read_from && std::ranges::count(replicas, *options.read_from) == 0)
    fail("--read-from must be one of the running replicas: {}", fmt::join(replicas, ", "));
}

std::optional<std::int64_t> epoch(const Options& options, const Target& target) {
  if (options.valkey != Valkey::no || options.writes == 0) return std::nullopt;
  return Info(connect_to_primary(target.electable).call({"INFO"}).text).number("epoch");
}

// The nodes named, and the primary even if it was not.
std::vector<Server> nodes_to_compare(const Target& target) {
  std::vector<Server> servers = target.servers();
  const Server primary = connect_to_primary(target.electable).server();
  if (std::ranges::count(servers, primary) == 0) servers.insert(servers.begin(), primary);
  return servers;
}

}  // namespace

Report run(const Options& options) {
  refuse_contradictions(options);
  const Target target = Target::find(options);
  refuse_unreadable(options, target);
  // Otherwise the lab's checkpoints would starve the threads that share their cores.
  if (target.nice < 0) lab::continue_in_session(target.nice);
  const Seating seating(options, target, !Traffic::watched(options, target).empty());
  place_thread("tidecast", seating.auditor.cores);
  const Plan plan(options.shape);
  const std::vector<KeyNumber> keys = keys_in_play(plan, options.load);
  Findings findings;
  if (options.load != Load::none) {
    load_keys(options, plan, keys, target.electable);
    await_agreement(options, nodes_to_compare(target), findings);
  }
  if (only_loads(options)) return make_report(options, seating, {}, findings);

  const std::optional<std::int64_t> first_epoch = epoch(options, target);
  Traffic traffic(options, target, seating, plan, findings);
  traffic.run();
  if (options.writes > 0) await_agreement(options, nodes_to_compare(target), findings);
  Results results = traffic.finish();
  if (first_epoch) results.epochs_risen = epoch(options, target).value() - *first_epoch;
  if (options.writes > 0)
    compare_state(options, target.servers().back(), plan, keys, traffic.written(), findings);
  return make_report(options, seating, results, findings);
}

}  // namespace tidecast::bench
