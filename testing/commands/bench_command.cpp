#include "bench/bench.hpp"
#include "cli/access_options.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "lab_options.hpp"

namespace tidecast::cli {
namespace {

using bench::Options;

void add_target(CLI::App& app, Options& options) {
  app.option_defaults()->group("Target");
  app.add_option("--dir", options.dir, "A running lab's folder");
  app.add_option("--server", options.servers, "A node's client port, in place of --dir. Repeatable")
      ->type_name("HOST:PORT");
  app.add_option("--table", options.tables, "A node's table on this machine, in place of --dir. Repeatable");
  add_time(app, "--staleness", options.staleness, "The bound that reads are held to (the primary's setting)");
  add_choice<bench::Valkey>(
      app, "--valkey", options.valkey,
      {{"unconfirmed", bench::Valkey::unconfirmed}, {"confirmed", bench::Valkey::confirmed}},
      "The servers are Valkey or Redis. Confirmed writes wait for two replicas");
}

void add_load(CLI::App& app, Options& options) {
  using bench::Load, bench::Via, bench::Workload;
  app.option_defaults()->group("Load")->always_capture_default();
  add_choice<Workload>(app, "--workload", options.shape.workload,
                       {{"fields", Workload::fields},
                        {"records", Workload::records},
                        {"fills", Workload::fills},
                        {"trading", Workload::trading}},
                       "What a write changes (fields)");
  app.add_option("--keys", options.shape.keys,
                 "Records, whose names start with tcacct0: to tcacct3:, tc0: to tc2: or tch:, and which are "
                 "overwritten")
      ->check(CLI::Range(1, 1'000'000'000));
  app.add_option("--writes", options.writes, "Writes a second")->check(real_range(0.0, 1e8));
  app.add_option("--idle-writes", options.idle_writes,
                 "At most this many single writes a second, on one more connection")
      ->check(real_range(0.0, 1e4));
  app.add_option("--reads", options.reads, "Reads a second, in all")->check(real_range(0.0, 1e10));
  add_choice<Via>(app, "--via", options.via, {{"local", Via::local}, {"resp", Via::resp}},
                  "How to read (local)");
  app.add_flag("--ranges", options.ranges, "Read only the bytes that writes change, not whole records");
  app.add_flag_callback(
      "--names", [&options] { options.ranges = options.names = true; },
      "Read those bytes as named fields, through the local reader");
  app.add_flag("--fall-back", options.falls_back, "Local reads ask other nodes when their own refuses");
  app.add_option("--read-from", options.read_from, "Read only this replica");
  app.add_option("--seconds", options.seconds, "Time at the full rate, or before each event. 0 only loads")
      ->check(real_range(0.0, 86400.0));
  app.add_option("--seed", options.shape.seed);
  app.add_option("--skew", options.shape.skew, "Zipf's exponent; 0 is uniform")
      ->check(real_range(0.0, 0.999));
  app.add_option("--hot-share", options.shape.hot_share,
                 "The share of a connection's writes that go to one key")
      ->check(real_range(0.0, 1.0));
  app.add_flag("--plain-writes", options.plain_writes,
               "Send writes in plain RESP, and not as the libraries do");
  app.add_flag("--sudden", options.sudden, "Go from silence to the full rate in one step");
  app.add_option("--connections", options.shape.lanes, "Writing connections (8 for trading)")
      ->check(CLI::IsMember({1, 2, 4, 8}));
  add_choice<Load>(app, "--load", options.load,
                   {{"all", Load::all}, {"written", Load::written}, {"none", Load::none}},
                   "Which keys to put in their first state beforehand (all)");
  app.add_option("--load-rate", options.load_rate, "Load at most this many keys a second")
      ->check(real_range(1.0, 1e8));
}

void add_mix(CLI::App& app, Options& options) {
  bench::Mix& mix = options.shape.mix;
  app.option_defaults()->group("The trading workload");
  app.add_option_function<std::array<double, 4>>(
         "--mix",
         [&mix](const std::array<double, 4>& weights) {
           std::tie(mix.fills, mix.marks, mix.records, mix.turnover) = std::tuple_cat(weights);
         },
         "Weights of guarded adds, patches, whole records, and creations and removals (45,37,8,10)")
      ->delimiter(',')
      ->type_name("FILLS,MARKS,RECORDS,TURNOVER")
      ->check(real_range(0.0, 1e9));
  app.add_option("--width", mix.width, "Keys in each write; 0 varies it")
      ->check(CLI::Range(std::size_t{0}, bench::Mix::kMostKeys));
  app.add_option("--rejected", mix.rejected, "The share of fills that break their limit")
      ->check(real_range(0.0, 0.9));
  app.add_option("--very-hot", mix.very_hot, "The share of adds that go to four accounts")
      ->check(real_range(0.0, 0.9));
  app.add_option("--cold", mix.cold, "The share of other accounts that come from the cold tail")
      ->check(real_range(0.01, 1.0));
  app.add_option_function<double>(
         "--silence",
         [&options](double share) {
           options.silence = std::chrono::duration_cast<Duration>(share * bench::Schedule::kBurst);
         },
         "The share of each half second without writes (0.02 for trading with no --event)")
      ->check(real_range(0.0, 0.99));
}

void set_trading_defaults(const CLI::App& app, Options& options) {
  if (app.count("--connections") == 0) options.shape.lanes = bench::kMaxLanes;
  // A silence would count as an event's pause.
  if (app.count("--silence") == 0 && options.event == bench::Event::none) options.silence = 10ms;
}

void add_events(CLI::App& app, Options& options) {
  using bench::Event;
  app.option_defaults()->group("Failures");
  add_choice<Event>(app, "--event", options.event,
                    {{"burst", Event::burst},
                     {"burst-replicas", Event::burst_replicas},
                     {"lossy", Event::lossy},
                     {"slow", Event::slow},
                     {"pause", Event::pause},
                     {"pause-rejoin", Event::pause_rejoin},
                     {"cut-off", Event::cut_off},
                     {"restart", Event::restart},
                     {"crash", Event::crash},
                     {"rejoin", Event::rejoin},
                     {"donor-kill", Event::donor_kill},
                     {"donor-pause", Event::donor_pause},
                     {"rejoin-all", Event::rejoin_all},
                     {"kill", Event::kill},
                     {"freeze", Event::freeze},
                     {"stall", Event::stall},
                     {"isolate", Event::isolate},
                     {"handover", Event::handover},
                     {"backup", Event::backup},
                     {"export", Event::export_rows},
                     {"die", Event::die}},
                    "A failure or a task to stage under the load");
  app.add_option("--repeat", options.repeat, "How many times")->check(CLI::Range(1, 10'000));
  app.add_option("--victims", options.victims, "How many replicas are lossy, slow or paused")
      ->check(CLI::Range(1, 4096));
  app.add_option("--burst-frames", options.burst_frames, "How many frames a burst loses")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--miss-writes", options.miss_writes, "Lengthen a pause until it spans this many writes")
      ->check(CLI::NonNegativeNumber);
  add_time(app, "--event-for", options.event_for,
           "How long a pause (300ms), a stall (8ms), a cut (1s) or the loss or slowness (60s) lasts");
  app.add_option("--save-in", options.save_in, "The folder for a backup or an export (the lab's)")
      ->check(CLI::ExistingDirectory);
}

void add_threads(CLI::App& app, Options& options) {
  const CLI::Range threads(1, 256);
  app.option_defaults()->group("Threads");
  add_cores(app, "--cores", options.cores, "Cores to spin on, like 4-7 (the lab's spare ones)");
  add_cores(app, "--reader-cores", options.reader_cores,
            "Cores that readers share with whatever else runs there");
  app.add_option("--writers", options.writers,
                 "Threads, at most one for each connection (what the rate needs)")
      ->check(threads);
  app.add_option("--readers", options.readers, "Threads (what the rate needs and the cores allow)")
      ->check(threads);
  app.add_option("--observers", options.observers, "Threads that poll the tables")->check(threads);
  add_idle(app, options.idle, "How every thread waits (spin on a core of its own, else as the lab does)");
}

const Command kBench("bench", "Measure lag and throughput, and check every answer", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const CLI::Option* json = app.add_flag("--json")->description("Print one JSON object");
  add_time(app, "--timeline", options->timeline, "Also report each interval of this length");
  add_time(app, "--lag", options->lag,
           "The lag that each replica must prove. Exits with 1 unless all goals are met");
  app.add_option("--lag-percentile", options->lag_percentile,
                 "The percentage of writes that must be within --lag (99)")
      ->check(real_range(1.0, 100.0))
      ->needs("--lag");
  add_target(app, *options);
  const AccessOptions login(app);
  add_load(app, *options);
  add_mix(app, *options);
  add_events(app, *options);
  add_threads(app, *options);
  app.callback([&app, options, login, json] {
    if (options->shape.workload == bench::Workload::trading) set_trading_defaults(app, *options);
    options->access = login.access();
    options->access_arguments = login.arguments();
    const bench::Report report = bench::run(*options);
    fmt::print("{}", json->count() > 0 ? report.dump() + '\n' : bench::to_table(report));
    if (report["wrong_answers"] != 0) fail("{} wrong answers", report["wrong_answers"].dump());
    if (options->lag && report["verdict"] != "met") fail("the verdict is {}", report["verdict"].dump());
  });
});

}  // namespace
}  // namespace tidecast::cli
