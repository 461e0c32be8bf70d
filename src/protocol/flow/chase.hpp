#pragma once

#include <optional>

#include "base/types.hpp"
#include "flow/constants.hpp"

namespace tidecast::flow {

// Whether a follower that is catching up needs writers to leave it room. It asks only once it has failed to
// gain on the log by itself, and goes on asking until it has caught up, unless that does not help either.
class Chase {
 public:
  explicit Chase(const Timing& timing) : span_(timing.patience()) {}

  struct Progress {
    Position sent;      // By the primary.
    std::int64_t owed;  // Its backlog, in bytes. Of a snapshot only the changes are known.
    // For how many more bytes of live frames it has room, if a transfer must not bring those again.
    std::optional<std::uint64_t> room;
  };
  // On every turn. Empty unless it is catching up.
  void on_turn(Instant now, const std::optional<Progress>& progress);
  bool wants_room() const { return wants_room_; }

 private:
  const Duration span_;
  std::optional<Progress> earlier_;  // As this span began.
  Instant span_ends_{}, rests_until_{};
  int vain_spans_ = 0;  // In a row.
  bool wants_room_ = false;
};

}  // namespace tidecast::flow
