// Which keys each write changes, drawn before the run so that neither writers nor readers pay for it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/mapping.hpp"
#include "bench/key_text.hpp"
#include "bench/trading_day.hpp"

namespace tidecast::bench {

constexpr std::size_t kFillLegs = 3;
constexpr std::size_t kRecordBytes = 400;

// One key of one write. The distances are in writes of the lane.
struct Leg {
  KeyNumber key;
  std::uint32_t since;  // Back to the key's previous write. It reaches past the start for its first.
  std::uint32_t until;  // On to its next.
};

// Each lane repeats the same keys every period(), with new values.
class Plan {
 public:
  explicit Plan(const Shape& shape);

  const Shape& shape() const { return shape_; }
  KeyText name(KeyNumber key) const { return day_ ? KeyText::varied(key) : KeyText(key); }
  Averages averages() const;
  // Null unless the workload is `trading`. Then it holds the writes, and the calls below do not apply.
  const TradingDay* day() const { return day_ ? &*day_ : nullptr; }

  std::uint64_t period() const { return period_; }
  std::size_t lane_of(KeyNumber key) const { return key & (shape_.lanes - 1); }
  std::span<const Leg> write(std::size_t lane, std::uint64_t index) const {
    return {&legs_[(lane * period_ + ((index - 1) & (period_ - 1))) * width_], width_};
  }
  // The index of the key's first write, or 0 if it has none.
  std::uint64_t first_write(KeyNumber key) const { return first_write_[key]; }
  // Fetches write() for this key and index, or for index 0 first_write().
  [[gnu::always_inline]] void prefetch(KeyNumber key, std::uint64_t index) const {
    const void* const places[] = {&first_write_[key], write(lane_of(key), index).data()};
    __builtin_prefetch(places[index != 0]);
  }

  // What a fill moves into one of its keys. The legs sum to zero, and each period undoes the one before.
  std::int64_t amount(std::uint64_t index, std::size_t leg) const;

 private:
  std::span<Leg> legs_at(std::size_t lane, std::uint64_t index);
  void draw_keys(std::size_t lane);
  void link_writes(std::size_t lane, std::vector<std::uint32_t>& last_write);

  Shape shape_;
  std::optional<TradingDay> day_;
  std::size_t width_;
  std::uint64_t period_;
  Mapping memory_;
  std::span<Leg> legs_;
  std::span<std::uint32_t> first_write_;
};

}  // namespace tidecast::bench
