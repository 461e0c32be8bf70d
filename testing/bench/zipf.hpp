#pragma once

#include <algorithm>
#include <cmath>

#include "base/random.hpp"

namespace tidecast::bench {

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

}  // namespace tidecast::bench
