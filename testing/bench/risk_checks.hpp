#pragma once

#include <array>
#include <span>
#include <tidecast/reader.hpp>

#include "base/random.hpp"
#include "bench/record.hpp"
#include "bench/trading_check.hpp"

namespace tidecast::bench {

struct RiskCheck {
  static constexpr std::size_t kMostKeys = 16;
  static constexpr std::size_t kMostSimpleKeys = 4;  // In every workload but `trading`.

  std::array<KeyNumber, kMostKeys> numbers;
  std::size_t count;

  std::span<const KeyNumber> keys() const { return {numbers.data(), count}; }
};

// The part of a key's record that its writes change, which is all that a read by range takes.
inline Range range_of(const Plan& plan, KeyNumber key, std::string_view name) {
  if (plan.day())
    return {name, static_cast<std::uint32_t>(TradingRecord::stamp_offset(key)), TradingCheck::kRangeBytes};
  return {name, static_cast<std::uint32_t>(Field::offset_in(key)),
          static_cast<std::uint32_t>(Field::size_in(plan.shape().workload, key))};
}

// Walks the plan's writes from a random place, so reads have the writes' keys and skew at no cost.
class RiskChecks {
 public:
  RiskChecks(const Plan& plan, std::uint64_t seed)
      : plan_(plan), random_(seed), position_(random_.next() >> 24) {}

  RiskCheck next() {
    if (plan_.day()) return next_in(*plan_.day());
    RiskCheck check;
    check.count = 1 + random_.below(RiskCheck::kMostSimpleKeys);
    for (std::size_t at = 0; at < RiskCheck::kMostSimpleKeys; ++at) {
      const std::uint64_t position = position_ + at;
      check.numbers[at] = plan_.write(plan_.lane_of(position), position).front().key;
    }
    position_ += check.count;
    return check;
  }

 private:
  // Most checks are small: the mean is about four keys.
  RiskCheck next_in(const TradingDay& day) {
    RiskCheck check;
    check.count = 1 + random_.below(1 + random_.below(RiskCheck::kMostKeys));
    for (KeyNumber& key : std::span(check.numbers).first(check.count))
      key = TradingDay::stored_under(day.some_key(position_++));
    return check;
  }

  const Plan& plan_;
  Random random_;
  std::uint64_t position_;
};

}  // namespace tidecast::bench
