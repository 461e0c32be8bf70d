#include "flow/room.hpp"

#include <cmath>
#include <utility>

#include "base/coverage.hpp"

namespace tidecast::flow {
namespace {

double need(const Backlog& backlog) {
  const auto owed = static_cast<double>(backlog.owed);
  return owed > 0 ? owed / (owed + static_cast<double>(backlog.keeps)) : 0;
}

double rise(auto from, auto to) { return static_cast<double>(to) - static_cast<double>(from); }

}  // namespace

std::optional<double> Room::end_round(Instant now, const Round& round) {
  measure_overload(now, round);
  std::erase_if(records_, [&](const auto& each) { return now > each.second.heard + memory_; });
  const bool was_free = !std::exchange(pace_, std::nullopt);
  for (const Laggard& laggard : round.laggards) {
    Record& record = records_[laggard.node];
    record.span.was_free &= was_free;
    if (now > std::exchange(record.heard, now) + span_) {
      record.span = {now, laggard.backlog};
      record.intake = record.capacity = 0;
      record.lost_spans = 0;
    } else if (now >= record.span.began + span_) {
      end_span(now, record, laggard.backlog);
    }
    const double held = now < record.tries.rests_until ? 0 : load_on(laggard, record);
    const auto pace = pace_for(held, record, laggard);
    record.span.had_room &= pace.has_value();
    if (!pace || *pace > pace_.value_or(*pace)) continue;
    pace_ = pace;
    ceiling_ = {std::max(held, kFloor)};
  }
  return pace_ ? pace_ : ease_off();
}

// The figures for the others' links have risen without bound meanwhile, and writers would overrun them. So
// the pace starts again from what held the writers back, and rises as such a figure does.
std::optional<double> Room::ease_off() {
  if (ceiling_.rate >= kBoundless) return std::nullopt;
  ceiling_.rise += kLinkRise;
  return ceiling_.rate *= 1 + ceiling_.rise;
}

void Room::measure_overload(Instant now, const Round& round) {
  const Duration length = std::min(now - std::exchange(round_began_, now), span_);
  overload_ = std::clamp(overload_ + (round.was_reached ? length : -length / kOverloadMemory), {}, 2 * span_);
  if (pace_ || !round.written) return;
  held_.fade(std::exp(-to_seconds(length) / to_seconds(span_)));
  held_.add(length, *round.written);
}

void Room::end_span(Instant now, Record& record, const Backlog& backlog) const {
  const auto [began, earlier, had_room, was_free] = std::exchange(record.span, {now, backlog});
  const double grown = rise(earlier.sent, backlog.sent);
  double gain = 0;
  if (backlog.basis == earlier.basis) {
    gain = -rise(earlier.owed, backlog.owed);
    const double taken = grown + gain + rise(earlier.dropped, backlog.dropped);
    record.intake = std::min(taken / to_seconds(now - began), static_cast<double>(backlog.speed));
    record.capacity = std::max(record.capacity, record.intake);
  }
  const bool has_gained = gain > kLeastGain * grown;
  if (was_free) record.load = grown / to_seconds(now - began);
  if (record.lost_spans < kSpansOutrun && record.intake > 0)
    record.lost_spans = std::max(record.lost_spans + (has_gained ? -1 : 1), 0);
  if (has_gained) {
    if (backlog.owed < record.tries.least_owed) record.tries = {backlog.owed};
  } else if (had_room) {
    // The first rest is none, since a span may go on starting a transfer.
    Duration& rest = record.tries.next_rest;
    record.tries.rests_until = now + std::exchange(rest, std::max(2 * rest, span_));
  }
}

double Room::load_on(const Laggard& laggard, const Record& record) const {
  // The room itself holds writers back, which makes an overload of any load.
  if (record.is_outrun(laggard)) return record.load;
  return is_overload() && held_.seconds() > 0 ? held_.bytes_per_second() : 0;
}

std::optional<double> Room::pace_for(double held, const Record& record, const Laggard& laggard) {
  if (held <= 0) return std::nullopt;
  const double common_capacity = held / kHeldShare;
  const double cost = 1 + need(laggard.backlog);
  // Entries load faster than writes replay, so the intake that room allows says little of that without it.
  const bool gains = !record.is_outrun(laggard) && record.intake >= (cost + kLeastGain) * held;
  if (gains || is_outlier(laggard.node, record.capacity, common_capacity)) return std::nullopt;
  cover<"flow: writers make room for a follower that does not gain">();
  return kLeastShare * std::min(record.capacity, common_capacity) / cost;
}

}  // namespace tidecast::flow
