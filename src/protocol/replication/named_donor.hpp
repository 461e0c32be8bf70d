#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/address.hpp"
#include "base/types.hpp"

namespace tidecast::replication {

// The donor that the primary last named for one kind of transfer. Each naming is good for one try,
// unless that succeeds.
class NamedDonor {
 public:
  void on_named(const Address& donor) {
    named_ = donor;
    if (!donor) return known_.clear();
    std::erase(known_, donor);
    if (known_.size() == kVoters - 1) known_.erase(known_.begin());
    known_.push_back(donor);
  }
  // After a failure, for a node that may wait long for a welcome: those that were named earlier, in turn.
  void fall_back() {
    if (known_.size() < 2) return;
    const auto last = std::ranges::find(known_, taken_);
    named_ = last == known_.begin() ? known_.back() : *std::prev(last);
  }
  // Empty if there is none, or if it is too soon after a failure.
  Address take(Instant now) {
    if (now < retry_at_) return {};
    is_awaited_ = !named_;
    if (named_) taken_ = named_;
    return std::exchange(named_, {});
  }
  // One that was named meanwhile may be the same, so it is forgotten.
  void on_failure(Instant retry_at) {
    named_ = {};
    failed_ = taken_;
    retry_at_ = retry_at;
  }
  // The try has ended well, so its donor is good for another.
  void on_success() {
    if (!named_) named_ = taken_;
  }
  void on_needless() {
    failed_ = {};
    is_awaited_ = false;
  }

  // A probe would bring one.
  bool is_awaited() const { return is_awaited_; }
  const Address& taken() const { return taken_; }
  const Address& failed() const { return failed_; }

 private:
  Address named_, taken_, failed_;
  std::vector<Address> known_;  // The last few that were named, the newest last.
  Instant retry_at_{};
  bool is_awaited_ = false;
};

}  // namespace tidecast::replication
