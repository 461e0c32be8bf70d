#include "bench/verdict.hpp"

#include <algorithm>

namespace tidecast::bench {
namespace {

constexpr double kMostRefused = 0.001;

// The worst of a run's outcomes is its verdict.
enum Outcome : std::uint8_t { met, undecided, missed };
constexpr std::array kWords{"met", "undecided", "missed"};

class Goals {
 public:
  template <class... Args>
  void add(Outcome outcome, fmt::format_string<Args...> format, Args&&... args) {
    worst_ = std::max(worst_, outcome);
    lines_.push_back(
        fmt::format("{}: {}", kWords[outcome], fmt::format(format, std::forward<Args>(args)...)));
  }
  Report report() const { return {{"goals", lines_}, {"verdict", kWords[worst_]}}; }

 private:
  std::vector<std::string> lines_;
  Outcome worst_ = met;
};

Report describe(const OwnLags& lags) {
  Report rows;
  for (const auto& [node, lag] : lags) {
    Report& row = rows.emplace_back(Report{{"node", node}});
    if (!lag.trouble.empty()) continue;
    row["writes"] = lag.at_most.count();
    row["refusing_share"] = lag.refusing_share();
    if (lag.at_most.count() == 0) continue;
    for (const auto& [name, share] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}}) {
      row["at_least_us"][name] = to_microseconds(lag.at_least.quantile_floor(share));
      row["at_most_us"][name] = to_microseconds(lag.at_most.quantile(share));
    }
    row["width_us"] = to_microseconds(lag.at_most.quantile(0.5) - lag.at_least.quantile_floor(0.5));
  }
  return rows;
}

// The node with the highest `figure`, and that figure.
auto worst(const OwnLags& lags, auto figure) {
  const auto found =
      std::ranges::max_element(lags, {}, [&](const auto& each) { return figure(each.second); });
  return std::pair(found->first, figure(found->second));
}

void judge_rates(const Options& options, const Report& report, Goals& goals) {
  if (options.writes > 0) {
    const double writes = report["writes_per_s"];
    const std::uint64_t unsent = report["writes_unsent"];
    goals.add(writes >= kHeldShare * options.writes && unsent == 0 ? met : missed,
              "{:.0f} of {:.0f} writes a second were answered{}", writes, options.writes,
              unsent > 0 ? fmt::format(", and {} were never sent", unsent) : "");
  }
  if (options.reads > 0) {
    const double reads = report["reads_per_s"], refused = report["refused_share"];
    goals.add(reads >= kHeldShare * options.reads && refused < kMostRefused ? met : missed,
              "{:.0f} of {:.0f} reads a second were served, and {:.3f}% were refused, where {}% may be",
              reads, options.reads, 100 * refused, 100 * kMostRefused);
  }
}

void judge_lag(Duration goal, double percentile, const OwnLags& lags, Goals& goals) {
  const double share = percentile / 100;
  const auto [surely, least] =
      worst(lags, [&](const OwnLag& lag) { return lag.at_least.quantile_floor(share); });
  const auto [perhaps, most] = worst(lags, [&](const OwnLag& lag) { return lag.at_most.quantile(share); });
  const Outcome outcome = least > goal ? missed : most > goal ? undecided : met;
  goals.add(outcome, "the worst p{} lag, at node {}, was between {:.1f} and {:.1f} us, where {} us may be",
            percentile, outcome == missed ? surely : perhaps, to_microseconds(least), to_microseconds(most),
            to_microseconds(goal));
}

void judge_replicas(const Options& options, OwnLags lags, Goals& goals) {
  if (lags.empty()) return goals.add(undecided, "no replica could be asked for its lag");
  for (const auto& [node, lag] : lags) {
    if (lag.at_most.count() > 0) continue;
    goals.add(undecided, "node {} gave no lag: {}", node,
              lag.trouble.empty() ? "it timed no write" : lag.trouble);
  }
  std::erase_if(lags, [](const auto& each) { return !each.second.trouble.empty(); });
  if (lags.empty()) return;
  const auto [node, refusing] = worst(lags, std::mem_fn(&OwnLag::refusing_share));
  goals.add(refusing < kMostRefused ? met : missed,
            "node {} refused reads for the longest, {:.3f}% of the time, where {}% may be", node,
            100 * refusing, 100 * kMostRefused);
  std::erase_if(lags, [](const auto& each) { return each.second.at_most.count() == 0; });
  if (options.lag && !lags.empty()) judge_lag(*options.lag, options.lag_percentile, lags, goals);
}

}  // namespace

Report judge(const Options& options, const Report& report, const OwnLags& lags) {
  Goals goals;
  const std::uint64_t wrong = report["wrong_answers"];
  goals.add(wrong == 0 ? met : missed, "{} answers were wrong", wrong);
  judge_rates(options, report, goals);
  if (options.writes > 0) judge_replicas(options, lags, goals);
  Report fields{{"replica_lag", describe(lags)}};
  fields.update(goals.report());
  return fields;
}

}  // namespace tidecast::bench
