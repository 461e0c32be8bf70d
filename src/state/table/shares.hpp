#pragma once

#include "base/error.hpp"
#include "table/view.hpp"

namespace tidecast::table {

// A division of a table's keys among threads. Each share is a stretch of the index, and has the keys whose
// homes lie there. Nothing in the table records it, so each node may divide its own as it likes.
class Shares {
 public:
  static constexpr std::size_t kMost = 8;
  struct Slots {
    std::uint64_t first = 0, end = 0;
  };

  Shares(const View& view, std::size_t count)
      : view_(view), count_(count), slots_each_(round_up(view.slots() / count + 1, View::kStripeSlots)) {
    require(count <= kMost, "a table has a list of holes for each share");
  }

  std::size_t count() const { return count_; }
  std::size_t of(std::uint64_t key_hash) const { return view_.home(key_hash) / slots_each_; }
  Slots slots(std::size_t share) const {
    return {share * slots_each_, std::min((share + 1) * slots_each_, view_.slots())};
  }

 private:
  View view_;
  std::size_t count_;
  std::uint64_t slots_each_;
};

}  // namespace tidecast::table
