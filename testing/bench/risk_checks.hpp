#pragma once

#include <array>
#include <span>
#include <tidecast/reader.hpp>
#include <utility>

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
    RiskCheck check;
    check.count = next_count();
    next_keys(std::span(check.numbers).first(check.count));
    return check;
  }

  // The same in two parts, for many checks at once. Most of trading's are small: the mean is about four keys.
  std::size_t next_count() {
    return 1 +
           random_.below(plan_.day() ? 1 + random_.below(RiskCheck::kMostKeys) : RiskCheck::kMostSimpleKeys);
  }
  void next_keys(std::span<KeyNumber> keys) {
    std::uint64_t position = std::exchange(position_, position_ + keys.size());
    if (const TradingDay* day = plan_.day()) {
      for (KeyNumber& key : keys) key = TradingDay::stored_under(day->some_key(position++));
      return;
    }
    for (KeyNumber& key : keys) {
      key = plan_.write(plan_.lane_of(position), position).front().key;
      ++position;
    }
  }

 private:
  const Plan& plan_;
  Random random_;
  std::uint64_t position_;
};

}  // namespace tidecast::bench
