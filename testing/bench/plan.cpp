#include "bench/plan.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.hpp"
#include "bench/zipf.hpp"

namespace tidecast::bench {
namespace {

// Long enough that the keys of one period overflow any processor's caches.
constexpr std::uint64_t kLongestPeriod = 1 << 22;

}  // namespace

Plan::Plan(const Shape& shape)
    : shape_(shape),
      width_(shape.workload == Workload::fills ? kFillLegs : 1),
      period_(std::min(std::bit_ceil(std::uint64_t{shape.keys} * 16), kLongestPeriod) / shape.lanes) {
  if (shape.workload == Workload::trading) {
    day_.emplace(shape);
    return;
  }
  if (shape.keys < shape.lanes * width_) fail("this load needs at least {} keys", shape.lanes * width_);
  const std::size_t legs = shape.lanes * period_ * width_;
  memory_ = Mapping(legs * sizeof(Leg) + shape.keys * sizeof(std::uint32_t), PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS);
  ::madvise(memory_.data(), memory_.size(), MADV_HUGEPAGE);  // Readers look things up all over it.
  legs_ = {reinterpret_cast<Leg*>(memory_.data()), legs};
  first_write_ = {reinterpret_cast<std::uint32_t*>(legs_.data() + legs), shape.keys};
  std::vector<std::uint32_t> last_write(shape.keys);
  for (std::size_t lane = 0; lane < shape.lanes; ++lane) {
    draw_keys(lane);
    link_writes(lane, last_write);
  }
}

Averages Plan::averages() const {
  constexpr double kMeanFieldBytes = 20;
  switch (shape_.workload) {
    case Workload::fields: return {1, 1, kMeanFieldBytes};
    case Workload::records: return {1, 1, kRecordBytes};
    case Workload::fills: return {kFillLegs, kFillLegs, kFillLegs * sizeof(std::int64_t)};
    case Workload::trading: break;
  }
  return day()->averages();
}

std::int64_t Plan::amount(std::uint64_t index, std::size_t leg) const {
  Random random((index - 1) & (period_ - 1));
  const std::int64_t side = random.chance(0.5) == (((index - 1) & period_) == 0) ? 1 : -1;
  const auto price = static_cast<std::int64_t>(2 + random.below(19));
  const std::int64_t amounts[kFillLegs] = {-price, price - 1, 1};  // Buyer, seller, fee.
  return side * amounts[leg];
}

std::span<Leg> Plan::legs_at(std::size_t lane, std::uint64_t index) {
  return {&legs_[(lane * period_ + index - 1) * width_], width_};
}

void Plan::draw_keys(std::size_t lane) {
  const std::uint64_t ranks = shape_.keys / shape_.lanes;
  const Zipf zipf(ranks, shape_.skew);
  Random random(Random(shape_.seed).next() + lane);
  for (std::uint64_t index = 1; index <= period_; ++index) {
    const std::span<Leg> legs = legs_at(lane, index);
    for (auto leg = legs.begin(); leg != legs.end(); ++leg) {
      do {
        const bool hot = leg == legs.begin() && random.chance(shape_.hot_share);
        leg->key = (hot ? 0 : zipf.draw(random)) * kScatter % ranks * shape_.lanes + lane;
      } while (std::ranges::find(legs.begin(), leg, leg->key, &Leg::key) != leg);
    }
  }
}

void Plan::link_writes(std::size_t lane, std::vector<std::uint32_t>& last_write) {
  // The first pass learns where each key's writes wrap round.
  for (std::uint64_t index = 1; index <= period_; ++index) {
    for (const Leg& leg : legs_at(lane, index)) {
      if (first_write_[leg.key] == 0) first_write_[leg.key] = index;
      last_write[leg.key] = index;
    }
  }
  for (std::uint64_t index = 1; index <= period_; ++index) {
    for (Leg& leg : legs_at(lane, index)) {
      const std::uint64_t previous = std::exchange(last_write[leg.key], index);
      leg.since = previous < index ? index - previous : index + period_ - previous;
      std::ranges::find(legs_at(lane, previous), leg.key, &Leg::key)->until = leg.since;
    }
  }
}

}  // namespace tidecast::bench
