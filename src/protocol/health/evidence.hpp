#pragma once

#include <algorithm>

namespace tidecast::health {

// Page's cumulative sum. Bad signs add to it and good signs take away, so only a fault that lasts fills it.
class Evidence {
 public:
  void add(double weight) { share_ = std::clamp(share_ + weight, 0.0, kMost); }
  bool is_enough() const { return share_ >= 1; }

 private:
  // A little over enough, so that one good sign does not clear it, and a fault that has ended soon does.
  static constexpr double kMost = 1.2;

  double share_ = 0;
};

}  // namespace tidecast::health
