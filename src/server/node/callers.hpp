#pragma once

#include "base/clock.hpp"

namespace tidecast::node {

// What a voter's clients on other hosts say of its client port, while the other voters cannot reach that.
// They speak only for one that has led during the fault. Any other may be cut off beside a single reader.
class Callers {
 public:
  void on_tick(Instant now, bool was_called, bool is_primary, bool is_unreached) {
    if (was_called) called_ = now;
    if (is_unreached) unreached_ = now;
    if (is_primary || (is_unreached && has_led(now))) led_ = now;
  }

  bool is_fault_over(Instant now) const { return now > unreached_ + kSurelyOver; }
  bool has_clients(Instant now) const {
    return now < called_ + kCallLife && (is_fault_over(now) || has_led(now));
  }
  // One has just called, though the fault has lasted.
  bool vouch(Instant now) const { return called_ == now && unreached_ == now && has_led(now); }

 private:
  // A few lost beacons hide the fault for some seconds, and must not undo what was learned of it.
  static constexpr Duration kSurelyOver = 10s;
  static constexpr Duration kCallLife = 2s;

  bool has_led(Instant now) const { return now < led_ + kSurelyOver; }

  Instant called_ = Instant::min(), unreached_ = Instant::min(), led_ = Instant::min();
};

}  // namespace tidecast::node
