#include "bench/events.hpp"

#include <tidecast/reader.hpp>

#include "bench/info.hpp"
#include "lab/process.hpp"

namespace tidecast::bench {
namespace {

constexpr double kLoss = 0.3;
constexpr Duration kLongestBurst = 5s;
constexpr Duration kLongestSearch = 5s;  // For a donor.
// Until the standbys are repaired nothing commits, so replicas serve. They refuse again while they apply it
// all.
constexpr Duration kBurstAftermath = 4ms;
// A primary that paces its commits is still working off the burst then, so refusals are watched for longer.
constexpr Duration kBurstBacklog = 200ms;
constexpr Duration kLongestRecovery = 120s;
constexpr const char* kCounters[] = {"repair_requests_sent", "frames_retransmitted", "gaps",
                                     "ring_drops",           "log_catchups",         "snapshot_catchups",
                                     "snapshots_given"};

}  // namespace

Events::Events(const Options& options, const Target& target)
    : options_(options), target_(target), lab_(options.dir) {
  if (const std::optional<std::size_t> node = victim(options, target)) victim_.set(*node);
}

Events::~Events() {
  std::error_code ignored;
  for (const std::filesystem::path& file : saved_) std::filesystem::remove(file, ignored);
}

std::optional<std::size_t> Events::victim(const Options& options, const Target& target) {
  const bool aimed =
      options.event == Event::lossy || options.event == Event::pause || rejoins_one(options.event);
  return aimed ? std::optional(target.replicas(Via::local).back()) : std::nullopt;
}

std::vector<Events::Counts> Events::counts() const {
  std::vector<Counts> all(target_.nodes.size());
  for (const std::size_t node : target_.with_tables()) {
    const Info info = Info::of(target_.nodes[node].server);
    for (const char* name : kCounters) all[node][name] = info.number(name);
  }
  return all;
}

Trial Events::stage(Auditor& auditor) {
  Trial trial;
  std::vector<Counts> before = counts();
  const fault::NodeSet primary = lab_.select("primary");
  const fault::NodeSet restarted = options_.event == Event::kill         ? primary
                                   : options_.event == Event::rejoin_all ? lab_.select("replicas")
                                   : rejoins_one(options_.event)         ? victim_
                                                                         : fault::NodeSet();
  for (const std::size_t node : target_.with_tables()) {
    if (restarted[node]) before[node].clear();
    if (options_.event == Event::kill && primary[node]) trial.killed = node;
  }

  auditor.set_disturbed(true);
  switch (options_.event) {
    case Event::burst: trial.window = burst("all"); break;
    case Event::burst_replicas: trial.window = burst("replicas"); break;
    case Event::lossy: trial.window = lose_frames(); break;
    case Event::pause: trial.window = pause(); break;
    case Event::rejoin:
    case Event::donor_kill:
    case Event::donor_pause:
    case Event::rejoin_all: trial.window = rejoin(restarted); break;
    case Event::kill: trial.window = kill(primary); break;
    case Event::handover: trial.window = hand_over(); break;
    case Event::backup: trial.window = save("backup", trial); break;
    case Event::export_rows: trial.window = save("export", trial); break;
    case Event::none: break;
  }
  if (loses_donor(options_.event)) {
    trial.killed = lose_donor();
    if (options_.event == Event::donor_kill) before[*trial.killed].clear();
  }
  // Until its last deadline has passed, a node that is cut off still serves.
  trial.window.to += target_.staleness;
  std::this_thread::sleep_for(std::max(trial.window.to - Clock::now(), target_.staleness));
  if (is_burst(options_.event)) std::this_thread::sleep_for(trial.window.from + kBurstBacklog - Clock::now());
  await_serving(trial.killed);
  if (trial.killed) bring_back(*trial.killed);
  auditor.set_disturbed(false);

  const std::vector<Counts> after = counts();
  for (const std::size_t node : target_.with_tables()) {
    for (const auto& [name, count] : after[node]) trial.counts[name] += count - before[node][name];
    const std::int64_t given = after[node].at("snapshots_given") - before[node]["snapshots_given"];
    trial.most_snapshots_given = std::max(trial.most_snapshots_given, given);
    if (!victim_[node] || options_.event != Event::rejoin) continue;
    const Info info = Info::of(target_.nodes[node].server);
    trial.victim_bytes = info.number("memory_used");
    trial.snapshot_bytes = info.number("snapshot_catchup_bytes");
    trial.snapshot_time = info.number("snapshot_catchup_us") * 1us;
  }
  return trial;
}

Window Events::burst(std::string_view nodes) const {
  const fault::NodeSet to = lab_.select(nodes);
  if (to.none()) fail("this event needs a lab with more than 4 replicas");
  const Instant asked = Clock::now();
  lab_.inject(fault::Burst{.to = to, .frames = options_.burst_frames});
  while (Clock::now() < asked + kLongestBurst) {
    std::this_thread::sleep_for(2ms);
    const lab::SwitchCounts frames = lab_.state().frames;
    const Instant ended{Duration(frames.burst_ended_ns)};
    if (frames.burst_frames_left == 0 && ended > asked) return {ended, ended + kBurstAftermath};
  }
  const std::uint64_t left = lab_.state().frames.burst_frames_left;
  lab_.inject(fault::Heal{});
  fail("the primary sent only {} of the burst's {} frames in 5 s", options_.burst_frames - left,
       options_.burst_frames);
}

Window Events::lose_frames() const {
  lab_.inject(fault::Rule{.to = victim_, .drop = kLoss});
  std::this_thread::sleep_for(options_.event_for.value_or(60s));
  const Instant healed = Clock::now();
  lab_.inject(fault::Heal{});
  return {healed, Clock::now()};
}

Window Events::pause() const {
  const Duration time = options_.event_for.value_or(300ms);
  // The lab wakes it in any case, should this process die.
  lab_.pause(victim_, time + 1s);
  std::this_thread::sleep_for(time);
  const Instant woken = Clock::now();
  lab_.resume(victim_);
  return {woken, Clock::now()};
}

Window Events::rejoin(const fault::NodeSet& nodes) const {
  if (nodes.none()) fail("this event needs a lab with more than 4 replicas");
  lab_.wipe(nodes);
  const Instant started = Clock::now();
  lab_.start(nodes);
  return {started, Clock::now()};
}

std::size_t Events::lose_donor() const {
  const auto is_giving = [&](std::size_t node) {
    return Info::of(target_.nodes[node].server).number("snapshots_running") > 0;
  };
  const std::vector<std::size_t> nodes = target_.with_tables();
  for (const Instant asked = Clock::now(); Clock::now() < asked + kLongestSearch;) {
    const auto donor = std::ranges::find_if(nodes, is_giving);
    if (donor == nodes.end()) continue;
    const fault::NodeSet lost = fault::NodeSet().set(*donor);
    options_.event == Event::donor_kill ? lab_.kill(lost) : lab_.pause(lost, kLongestRecovery);
    return *donor;
  }
  fail("no node was seen giving a snapshot: use more keys, or set catchup.bytes_per_second");
}

void Events::bring_back(std::size_t node) const {
  const fault::NodeSet nodes = fault::NodeSet().set(node);
  options_.event == Event::donor_pause ? lab_.resume(nodes) : lab_.start(nodes);
  await_serving(std::nullopt);
}

Window Events::kill(const fault::NodeSet& primary) const {
  const Instant killed = Clock::now();
  lab_.kill(primary);
  return {killed, Clock::now()};
}

Window Events::hand_over() const {
  Pipe primary = connect_to_primary(target_.electable);
  const Instant asked = Clock::now();
  primary.call({"HANDOVER"});
  return {asked, Clock::now()};
}

// In a process of its own, as a user would run it. It inherits this thread's cores.
Window Events::save(const std::string& command, Trial& trial) {
  const Server& server = target_.nodes[target_.replicas(Via::resp).back()].server;
  const auto file =
      options_.save_in.value_or(options_.dir) / fmt::format("bench-{}-{}", getpid(), saved_.size());
  std::vector<std::string> words{lab::own_program(), command, "--server", server.name, file};
  words.insert(words.end(), options_.access_arguments.begin(), options_.access_arguments.end());
  const Instant started = Clock::now();
  lab::run(std::move(words));
  saved_.push_back(file);
  trial.saved_bytes = std::filesystem::file_size(file);
  return {started, Clock::now()};
}

void Events::await_serving(std::optional<std::size_t> but) const {
  const Instant deadline = Clock::now() + kLongestRecovery;
  for (const std::size_t node : target_.with_tables()) {
    if (node == but) continue;
    Reader reader = Reader::open(target_.nodes[node].table);
    reader.set_patience(0us);
    for (Reading reading; !(reading = reader.read(Reader::Keys())); std::this_thread::sleep_for(200us))
      if (Clock::now() > deadline) fail("node {} still refuses reads: {}", node, reading.reason);
  }
}

}  // namespace tidecast::bench
