#include "replication/date_check.hpp"

#include "writes/request.hpp"

namespace tidecast::replication {
namespace {

constexpr Duration kTolerance = std::chrono::microseconds(writes::kDateToleranceUs);
// A date was read at some moment of its round trip, so it is known to within half of this.
constexpr Duration kLongestRoundTrip = kTolerance / 2;
// Clocks whose rates agree within 500 ppm part by 15 ms in this time.
constexpr Duration kLife = 30s;
constexpr std::int64_t kLastDateNs = INT64_MAX / 2;  // In 2116.

}  // namespace

void DateCheck::on_echo(Instant now, NodeId voter, std::uint64_t number, std::int64_t voters_unix_ns) {
  const Duration round_trip = now - beacon_.when;
  if (voters_unix_ns == 0 || number != beacon_.number || round_trip > kLongestRoundTrip) return;
  const Duration date(std::clamp<std::int64_t>(voters_unix_ns, 0, kLastDateNs));
  voters_.at(voter) = {date - (now - round_trip / 2).time_since_epoch(), now};
}

std::size_t DateCheck::agreeing_with(Instant now, Duration lead) const {
  return std::ranges::count_if(voters_, [&](const Heard& voter) {
    return voter.when >= now - kLife && std::chrono::abs(voter.lead - lead) <= kTolerance;
  });
}

bool DateCheck::has_evidence(Instant now) const {
  const std::size_t measured =
      std::ranges::count_if(voters_, [&](const Heard& voter) { return voter.when >= now - kLife; });
  return measured >= kVoters / 2;
}

std::array<bool, kVoters> DateCheck::outliers(Instant now, std::int64_t unix_ns) const {
  const Duration own_lead = Duration(unix_ns) - now.time_since_epoch();
  std::array<bool, kVoters> found{};
  found.fill(agreeing_with(now, own_lead) < kVoters / 2);
  for (NodeId voter = 0; voter < kVoters; voter++) {
    const auto& [lead, when] = voters_[voter];
    if (when < now - kLife) continue;
    found[voter] = agreeing_with(now, lead) + (std::chrono::abs(own_lead - lead) <= kTolerance) < kMajority;
  }
  return found;
}

std::optional<Duration> DateCheck::trusted_lead(Instant now, std::int64_t unix_ns) {
  const Duration lead = Duration(unix_ns) - now.time_since_epoch();
  if (agreeing_with(now, lead) < kVoters / 2 || unix_ns < latest_agreed_ns_) return std::nullopt;
  latest_agreed_ns_ = unix_ns;
  return lead;
}

}  // namespace tidecast::replication
