#pragma once

#include <utility>

#include "base/clock.hpp"

namespace tidecast::flow {

// Measures a rate from steps of work. It leaves out the longest step, since one stall says nothing of a
// speed.
class Meter {
 public:
  void add(Duration time, std::uint64_t bytes) {
    Step step{to_seconds(time), static_cast<double>(bytes)};
    if (step.seconds > longest_.seconds) std::swap(step, longest_);
    sum_ = {sum_.seconds + step.seconds, sum_.bytes + step.bytes};
  }
  // Multiplies the weight of every step so far.
  void fade(double weight) {
    for (Step* step : {&sum_, &longest_}) *step = {weight * step->seconds, weight * step->bytes};
  }

  double seconds() const { return sum_.seconds; }
  double longest_seconds() const { return longest_.seconds; }
  // Requires seconds() > 0.
  double bytes_per_second() const { return sum_.bytes / sum_.seconds; }

 private:
  struct Step {
    double seconds = 0, bytes = 0;
  };
  Step sum_, longest_;
};

}  // namespace tidecast::flow
