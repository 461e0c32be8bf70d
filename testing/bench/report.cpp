#include "bench/report.hpp"

#include <algorithm>
#include <cmath>

#include "bench/verdict.hpp"

namespace tidecast::bench {
namespace {

// Replicas that serve again after an election may yet fall behind, as the writes that waited arrive.
constexpr Duration kElectionBacklog = 100ms;

double rounded(double value) { return std::round(value * 1000) / 1000; }
double to_milliseconds(Duration time) { return rounded(to_seconds(time) * 1e3); }

Report quantiles(const Histogram& histogram, Duration unit = 1us) {
  if (histogram.count() == 0) return nullptr;
  const auto in_unit = [&](Duration time) { return rounded(to_seconds(time) / to_seconds(unit)); };
  return {{"p50", in_unit(histogram.quantile(0.5))},
          {"p99", in_unit(histogram.quantile(0.99))},
          {"p999", in_unit(histogram.quantile(0.999))},
          {"max", in_unit(histogram.max())}};
}

Report describe(const Period& period, Duration length, const LagHistograms& slowest = {}) {
  const auto rate = [&](std::uint64_t count) {
    return length > 0s ? std::llround(static_cast<double>(count) / to_seconds(length)) : 0;
  };
  const auto lag = [&](Histogram LagHistograms::* which) {
    Report figures = quantiles(period.lags.*which);
    if (const Report last = quantiles(slowest.*which); !last.is_null()) {
      figures["slowest_p50"] = last["p50"];
      figures["slowest_p99"] = last["p99"];
    }
    return figures;
  };
  const auto reads = static_cast<double>(std::max<std::uint64_t>(period.served + period.refused, 1));
  return {{"writes_per_s", rate(period.acknowledged)},
          {"reads_per_s", rate(period.served)},
          {"refused_share", static_cast<double>(period.refused) / reads},
          {"send_to_serve_us", lag(&LagHistograms::from_send)},
          {"sequence_to_serve_us", lag(&LagHistograms::from_sequence)},
          {"apply_to_serve_us", lag(&LagHistograms::from_apply)},
          {"ack_us", quantiles(period.ack)}};
}

bool touch(Window one, Window other) { return one.from <= other.to && other.from <= one.to; }

Duration overlap(Window one, Window other) {
  return std::min(one.to, other.to) - std::max(one.from, other.from);
}

Report describe_rejoin(const Trial& trial, Duration recovery) {
  const auto gb_per_s = [](std::int64_t bytes, Duration time) {
    return time > 0s ? rounded(static_cast<double>(bytes) / 1e9 / to_seconds(time)) : 0;
  };
  // The node is seen to answer a little late, when its snapshot may have begun.
  const Duration catching_up = std::max(recovery - trial.window.length(), trial.snapshot_time);
  return {{"start_up_ms", to_milliseconds(trial.window.length())},
          {"snapshot_bytes", trial.snapshot_bytes},
          {"snapshot_ms", to_milliseconds(trial.snapshot_time)},
          {"snapshot_gb_per_s", gb_per_s(trial.snapshot_bytes, trial.snapshot_time)},
          {"catch_up_gb_per_s", gb_per_s(trial.victim_bytes, catching_up)},
          {"rejoin_gb_per_s", gb_per_s(trial.victim_bytes, recovery)}};
}

// The most that one node refused in `window`, in however many outages.
Duration most_refusing(const Results& results, Window window, std::optional<std::size_t> but) {
  std::map<std::size_t, Duration> refusing;
  Duration most{};
  for (const Observer::Outage& outage : results.outages) {
    if (outage.node == but || !touch(outage.window, window)) continue;
    most = std::max(most, refusing[outage.node] += overlap(outage.window, window));
  }
  return most;
}

// All that the average node refused in the run. A lost node's own absence is left out.
Duration mean_refusing(const Results& results) {
  const auto is_absence = [&](const Observer::Outage& outage) {
    for (std::size_t at = 0; at < results.trials.size(); ++at) {
      if (outage.node == results.trials[at].lost && touch(outage.window, results.disturbances[at]))
        return true;
    }
    return false;
  };
  Duration total{};
  for (const Observer::Outage& outage : results.outages) {
    if (touch(outage.window, results.measured) && !is_absence(outage))
      total += overlap(outage.window, results.measured);
  }
  return total / (results.replicas + 1);
}

// From an event's start to the end of the longest pause that touches it.
Duration until_resumed(std::span<const Window> pauses, Window event) {
  Window longest{event.from, event.from};
  for (const Window pause : pauses) {
    if (touch(pause, event) && pause.length() > longest.length()) longest = pause;
  }
  return longest.to - event.from;
}

Report describe(const Options& options, const Results& results, const Trial& trial, Window disturbance) {
  // A kill's window lasts until the process is gone, and may hold unrelated short outages and pauses.
  // After a burst it is the other way round: a short second outage is part of the recovery.
  const bool counts_last = is_burst(options.event);
  std::map<std::size_t, Window> outages;
  for (const Observer::Outage& outage : results.outages) {
    if (outage.node == trial.lost || !touch(outage.window, trial.window)) continue;
    Window& counted = outages[outage.node];
    if (counts_last ? outage.window.to > counted.to : outage.window.length() > counted.length())
      counted = outage.window;
  }
  Instant serving = trial.window.from, paused_serving = serving;
  for (const auto& [node, outage] : outages) {
    serving = std::max(serving, outage.to);
    if (!trial.restarted[node]) paused_serving = std::max(paused_serving, outage.to);
  }
  Duration longest_pause{};
  for (const Window pause : results.tally.ack_pauses) {
    if (touch(pause, disturbance)) longest_pause = std::max(longest_pause, pause.length());
  }

  const Duration recovery = serving - trial.window.from;
  Report figures = {{"all_serving_ms", to_milliseconds(recovery)},
                    {"longest_ack_pause_ms", to_milliseconds(longest_pause)}};
  if (is_burst(options.event) || moves_primary(options.event)) {
    const Window after{trial.window.from,
                       is_burst(options.event) ? disturbance.to : serving + kElectionBacklog};
    figures["most_refusing_ms"] = to_milliseconds(most_refusing(results, after, trial.lost));
    figures["calm_refusing_ms"] = to_milliseconds(
        most_refusing(results, {disturbance.from - after.length(), disturbance.from}, trial.lost));
  }
  if (moves_primary(options.event)) {
    // The outage is a pause that begins as the fault strikes. A killed process may last far longer, and a
    // primary that is cut off may still acknowledge a write after the cut.
    constexpr Duration kSlowestStrike = 20ms;
    const Window event{trial.window.from,
                       std::max(serving, std::min(trial.window.to, trial.window.from + kSlowestStrike))};
    figures["acknowledging_ms"] = to_milliseconds(until_resumed(results.tally.ack_pauses, event));
    figures["library_acknowledging_ms"] = to_milliseconds(until_resumed(results.library_pauses, event));
  }
  if (options.event == Event::pause_rejoin)
    figures["paused_serving_ms"] = to_milliseconds(paused_serving - trial.window.from);
  if (options.event == Event::rejoin) figures.update(describe_rejoin(trial, recovery));
  if (options.event == Event::restart || options.event == Event::crash || options.event == Event::rejoin_all)
    figures["start_up_ms"] = to_milliseconds(trial.window.length());
  if (options.event == Event::rejoin_all) figures["most_snapshots_given"] = trial.most_snapshots_given;
  if (trial.saved_bytes > 0) {
    figures.erase("all_serving_ms");  // No node has to recover.
    figures["saving_ms"] = to_milliseconds(trial.window.length());
    figures["saved_bytes"] = trial.saved_bytes;
  }
  for (const auto& [name, count] : trial.counts) figures[name] = count;
  return figures;
}

// For finding out why a try was slow, beside the nodes' logs.
Report describe_refusals(const Results& results, const Trial& trial) {
  Report refusals = Report::array();
  for (const auto& [node, window, reason] : results.outages) {
    if (node == trial.lost || !touch(window, {trial.window.from, trial.window.to + kElectionBacklog}))
      continue;
    refusals.push_back({{"node", node},
                        {"from_ms", to_milliseconds(window.from - trial.window.from)},
                        {"ms", to_milliseconds(window.length())},
                        {"reason", reason}});
  }
  const auto began = std::chrono::system_clock::now() - (Clock::now() - trial.window.from);
  return {{"unix_us", began.time_since_epoch() / 1us}, {"refusals", refusals}};
}

Report describe_events(const Options& options, const Results& results) {
  Report trials = Report::array();
  Duration disturbed{};
  for (std::size_t at = 0; at < results.trials.size(); ++at) {
    trials.push_back(describe(options, results, results.trials[at], results.disturbances[at]));
    disturbed += results.disturbances[at].length();
  }
  Report summary;
  for (const auto& [name, ignored] : trials.front().items()) {
    std::vector<Report> values;
    for (const Report& trial : trials) values.push_back(trial[name]);
    std::sort(values.begin(), values.end());
    summary[name] = {{"median", values[values.size() / 2]}, {"min", values.front()}, {"max", values.back()}};
  }
  summary["calm"] = describe(results.tally.calm, results.measured.length() - disturbed);
  summary["during"] = describe(results.tally.disturbed, disturbed);
  summary["mean_refusing_ms"] = to_milliseconds(mean_refusing(results));
  for (std::size_t at = 0; at < trials.size(); ++at)
    trials[at].update(describe_refusals(results, results.trials[at]));
  summary["trials"] = trials;
  return summary;
}

Report describe_outages(const Results& results) {
  struct Total {
    std::uint64_t count = 0;
    Duration time{};
    Duration longest{};
    std::size_t longest_node = 0;
  };
  std::map<std::string, Total> by_reason;
  for (const Observer::Outage& outage : results.outages) {
    const Duration time = overlap(outage.window, results.measured);
    if (time <= 0s) continue;
    Total& total = by_reason[outage.reason];
    ++total.count;
    total.time += time;
    if (time > total.longest) std::tie(total.longest, total.longest_node) = std::tie(time, outage.node);
  }
  Report figures;
  for (const auto& [reason, total] : by_reason) {
    figures[reason] = {{"count", total.count},
                       {"total_ms", to_milliseconds(total.time)},
                       {"longest_ms", to_milliseconds(total.longest)},
                       {"longest_node", total.longest_node}};
  }
  return figures;
}

Report describe_timeline(Duration interval, const Results& results) {
  Report rows = Report::array();
  Instant from = results.start;
  for (const Period& period : results.tally.timeline) {
    Report& row = rows.emplace_back(Report{{"at_s", rounded(to_seconds(from - results.measured.from))}});
    row.update(describe(period, std::min(interval, results.measured.to - from)));
    from += interval;
  }
  return rows;
}

}  // namespace

Report make_report(const Options& options, const Seating& seating, const Results& results,
                   const Findings& findings) {
  Report report = describe(results.tally.measured, results.measured.length(), results.tally.slowest);
  const auto held = [&](const char* name, double asked, double share = 1) {
    return report[name].get<double>() >= kHeldShare * asked * share;
  };
  const bool kept_up = results.tally.unsent == 0 && held("writes_per_s", options.writes) &&
                       held("reads_per_s", options.reads, 1 - report["refused_share"].get<double>());
  report["changes_per_s"] = std::llround(report["writes_per_s"].get<double>() * results.averages.changes);
  report["per_write"] = {{"clauses", rounded(results.averages.clauses)},
                         {"changes", rounded(results.averages.changes)},
                         {"value_bytes", rounded(results.averages.value_bytes)}};
  report["wrong_answers"] = findings.count();
  report["kept_up"] = kept_up || results.measured.length() == 0s;
  report["writes_unsent"] = results.tally.unsent;
  report["unknown_answers"] = results.unknown_answers;
  report["samples_never_served"] = results.tally.unserved_samples;
  if (options.idle_writes > 0) report["idle_send_to_serve_us"] = quantiles(results.idle_lag);
  report["read_us"] = quantiles(results.read_from_schedule);
  report["read_call_ns"] = quantiles(results.read_alone, 1ns);
  report["observer_sweep_us"] = quantiles(results.sweep);
  // Another primary's work is not counted, and a restarted one counts from zero.
  if (results.before && results.after && results.epochs_risen.value_or(0) == 0) {
    const Meters &before = *results.before, &after = *results.after;
    const auto rise = [&](const char* field) {
      return static_cast<double>(after.primary.number(field) - before.primary.number(field));
    };
    const double seconds = to_seconds(after.at - before.at);
    const double writes = std::max(report["writes_per_s"].get<double>() * seconds, 1.0);
    report["primary_frames_per_s"] = std::llround(rise("frames_sent") / seconds);
    report["per_write"]["log_bytes"] = rounded(rise("bytes_sent") / writes);
    report["checkpoints"] = std::llround(rise("checkpoints"));
    report.update(describe_stages(before, after, writes, held("writes_per_s", options.writes)));
  }
  report["outages"] = describe_outages(results);
  if (results.epochs_risen) {
    const std::int64_t staged = moves_primary(options.event) ? std::ssize(results.trials) : 0;
    report["needless_elections"] = std::max<std::int64_t>(*results.epochs_risen - staged, 0);
  }
  if (results.before && results.after) {
    report["health_handovers"] = results.after->health_handovers() - results.before->health_handovers();
    report["stolen_share"] = results.after->steal.share_since(results.before->steal);
  }
  report["run"] = {{"replicas", results.replicas},
                   {"keys", options.shape.keys},
                   {"writes", std::llround(options.writes)},
                   {"reads", std::llround(options.reads)},
                   {"seconds", rounded(to_seconds(results.measured.length()))},
                   {"staleness_us", results.staleness / 1us},
                   {"sampled_one_in", results.stride},
                   {"writers", seating.writers.size()},
                   {"readers", seating.readers.size()},
                   {"observers", seating.observers.size()}};
  if (!options.dir.empty()) report["run"]["disks"] = results.memory_disks ? "memory" : "real";
  if (results.stand_ins > 0) report["run"]["stand_ins"] = results.stand_ins;
  if (!results.trials.empty()) report["event"] = describe_events(options, results);
  if (options.timeline) report["timeline"] = describe_timeline(*options.timeline, results);
  if (findings.count() > 0) report["first_wrong_answers"] = findings.first();
  if (options.is_steady()) report.update(judge(options, report, results.own_lags));
  return report;
}

}  // namespace tidecast::bench
