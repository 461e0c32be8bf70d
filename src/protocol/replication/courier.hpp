#pragma once

#include <bitset>

#include "base/types.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// When a voter stands although a stalled thread has its table (docs/design/table.md#a-thread-that-stalls).
//
// It votes for no shorter log, and nothing can give it a table. So if it keeps the others from electing, it
// wins an epoch that it never opens, only to give its log to those that it refused.
class Courier {
 public:
  using Heirs = std::bitset<kVoters>;

  explicit Courier(const Timers& timers) : timers_(timers) {}

  bool is_due(Instant now) const {
    return heirs_.any() && now >= std::max(refused_ + timers_.fruitless_elections(), rests_until_);
  }
  Heirs heirs() const { return heirs_; }

  // That candidate's log is less complete than this voter's.
  void on_refused(Instant now, NodeId candidate) {
    if (heirs_.none()) refused_ = now;
    heirs_[candidate] = true;
  }
  void on_primary() { heirs_ = {}; }
  void on_elected(Instant now) { rests_until_ = now + timers_.courier_rest(); }

 private:
  const Timers& timers_;
  Heirs heirs_;        // Refused since the last primary,
  Instant refused_{};  // and the first of them then.
  Instant rests_until_ = Instant::min();
};

}  // namespace tidecast::replication
