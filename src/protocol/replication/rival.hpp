#pragma once

#include <optional>

#include "base/clock.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// A primary that this node does not follow, because its epoch or its tenure is over. Either it has yet to
// learn so, or old copies of folders have elected it (docs/design/elections.md#old-copies-of-folders). Only
// in the second case can standbys still confirm it after a record that it lacks was acknowledged.
class Rival {
 public:
  Rival(Instant now, Incarnation incarnation, Epoch epoch, const log::Witness& witness)
      : incarnation_(incarnation), epoch_(epoch), outline_(epoch), met_(now), witness_(witness) {}

  bool is(Incarnation incarnation, Epoch epoch) const {
    return incarnation == incarnation_ && epoch == epoch_;
  }
  // For this node's next probe.
  Epoch question() const { return outline_.question(); }

  // Its answer to a probe of this node's.
  void on_answer(const Welcome& welcome, const log::Excerpt& excerpt) {
    if (lacked_at_ || Instant(Duration(welcome.nonce.asked_ns)) <= met_) return;
    outline_.add(excerpt);
    if (witness_.judge(outline_, welcome.eras()) == log::Witness::Finding::lacks) lacked_at_ = welcome.stamp;
  }
  bool leads_without_acknowledged(const Marks& marks) const {
    return lacked_at_ && marks.vouched > *lacked_at_;
  }

 private:
  Incarnation incarnation_;
  Epoch epoch_;
  log::Outline outline_;
  Instant met_;
  log::Witness witness_;  // By then.
  std::optional<freshness::Stamp> lacked_at_;
};

}  // namespace tidecast::replication
