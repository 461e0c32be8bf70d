// Which keys each write changes, drawn before the run so that neither writers nor readers pay for it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/mapping.hpp"

namespace tidecast::bench {

enum class Workload : std::uint8_t { fields, records, fills };

using KeyNumber = std::uint32_t;

// A lane is one connection's writes, counted from 1. Lanes share no key, so a key's history is known ahead.
constexpr std::size_t kMaxLanes = 8;
constexpr std::size_t kFillLegs = 3;

// Equal shapes give equal plans, also in different processes.
struct Shape {
  Workload workload = Workload::fields;
  KeyNumber keys = 1'000'000;
  std::size_t lanes = 1;  // A power of two.
  double skew = 0.99;
  double hot_share = 0;  // Of each lane's writes, on top of the skew, that go to one key.
  std::uint64_t seed = 1;
};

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
  std::size_t width_;
  std::uint64_t period_;
  Mapping memory_;
  std::span<Leg> legs_;
  std::span<std::uint32_t> first_write_;
};

}  // namespace tidecast::bench
