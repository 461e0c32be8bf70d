#pragma once

#include "base/clock.hpp"
#include "election/messages.hpp"

namespace tidecast::replication {

// With three old copies of folders, all five voters can lack an acknowledged record. So a candidate that
// needs all five first gives every witness time to object (docs/design/elections.md#old-copies-of-folders).
//
// An objection proves no loss, since it may answer a call that arrived late. Five votes that were all given
// after it do.
class LastCall {
 public:
  explicit LastCall(Duration length) : length_(length) {}

  // For each of this voter's requests.
  election::Call make(Instant now, const election::VoteRequest& request, bool has_all_five) {
    round_ = request.round;
    if (!has_all_five) return election::Call::none;
    if (!is_refused({request.last_epoch, request.end})) {
      ends_ = std::min(ends_, now + length_);
      return election::Call::last;
    }
    if (round_ <= objected_in_) return election::Call::none;
    upheld_ = objection_;
    return election::Call::refused;
  }
  void on_objection(const election::Objection& objection) {
    if (objection <= objection_) return;
    objection_ = objection;
    objected_in_ = round_;
  }
  // More may be acknowledged from now on.
  void on_primary() { ends_ = Instant::max(); }

  // It stays so if the node that objected is lost.
  bool has_found_loss(const log::Point& end) const {
    return upheld_ > election::Objection{end.epoch, end.position};
  }
  bool has_passed(Instant now, const log::Point& end) const {
    return now >= ends_ && !is_refused({end.epoch, end.position});
  }

 private:
  bool is_refused(const election::Objection& end) const { return objection_ > end; }

  Duration length_;
  Instant ends_ = Instant::max();
  election::Objection objection_, upheld_;
  std::uint32_t round_ = 0, objected_in_ = 0;
};

}  // namespace tidecast::replication
