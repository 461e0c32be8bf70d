#include "bench/plan.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::bench {
namespace {

// Long enough that the keys of one period overflow any processor's caches.
constexpr std::uint64_t kLongestPeriod = 1 << 22;
// A prime above any key count, so that multiplying by it scatters the hot keys without collisions.
constexpr std::uint64_t kScatter = 2654435761;

// Ranks from 0, by rejection from the continuous curve (Hörmann and Derflinger).
class Zipf {
 public:
  Zipf(std::uint64_t ranks, double skew)
      : ranks_(static_cast<double>(ranks)), rise_(1 - skew), low_(area(0.5)), high_(area(ranks_ + 0.5)) {}

  std::uint64_t draw(Random& random) const {
    constexpr double kCurveFitsFrom = 64;  // To one part in 10,000.
    for (;;) {
      const double point = low_ + random.fraction() * (high_ - low_);
      const double rank = std::clamp(std::round(std::pow(point * rise_, 1 / rise_)), 1.0, ranks_);
      if (rank >= kCurveFitsFrom || point >= area(rank + 0.5) - std::pow(rank, rise_ - 1))
        return static_cast<std::uint64_t>(rank) - 1;
    }
  }

 private:
  double area(double up_to) const { return std::pow(up_to, rise_) / rise_; }

  double ranks_, rise_, low_, high_;
};

}  // namespace

Plan::Plan(const Shape& shape)
    : shape_(shape),
      width_(shape.workload == Workload::fills ? kFillLegs : 1),
      period_(std::min(std::bit_ceil(std::uint64_t{shape.keys} * 16), kLongestPeriod) / shape.lanes) {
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

std::int64_t Plan::amount(std::uint64_t index, std::size_t leg) const {
  Random random((index - 1) & (period_ - 1));
  const std::int64_t side = random.chance(0.5) == (((index - 1) & period_) == 0) ? 1 : -1;
  const auto price = static_cast<std::int64_t>(2 + random.below(99));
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
