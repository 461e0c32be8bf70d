#pragma once

#include "base/clock.hpp"
#include "election/messages.hpp"

namespace tidecast::replication {

// With three old copies of folders, all five voters can lack an acknowledged record. So a candidate that
// needs all five first gives every running node time to object
// (docs/design/elections.md#old-copies-of-folders).
class LastCall {
 public:
  explicit LastCall(Duration length) : length_(length) {}

  // For each request of a campaign that has all five votes. Returns whether it is to carry the call.
  bool make(Instant now, const log::Point& end) {
    if (is_refused(end)) return false;
    ends_ = std::min(ends_, now + length_);
    return true;
  }
  void on_objection(const election::Objection& objection) { objection_ = std::max(objection_, objection); }
  // More may be acknowledged from now on.
  void on_primary() { ends_ = Instant::max(); }

  // It stays so if the node that objected is lost.
  bool is_refused(const log::Point& end) const {
    return objection_ > election::Objection{end.epoch, end.position};
  }
  bool has_passed(Instant now, const log::Point& end) const { return now >= ends_ && !is_refused(end); }

 private:
  Duration length_;
  Instant ends_ = Instant::max();
  election::Objection objection_;
};

}  // namespace tidecast::replication
