#pragma once

#include "groups/pool.hpp"

namespace tidecast::groups {

// The changes to one tree that a load has put off, in the order in which they came.
class Backlog {
 public:
  void note(std::string_view item, bool is_added);
  bool is_empty() const { return notes_.empty(); }
  std::size_t bytes() const { return notes_.size(); }
  // It waits for a fixed share of the tree's size, so an item is copied a few times in all.
  bool is_due() const { return notes_.size() >= due_bytes_; }
  // A merge takes time in proportion to this.
  std::size_t due_bytes() const { return due_bytes_; }
  // False once a merge would hold its thread for over some 10 ms. It is empty then.
  bool takes_notes() const { return due_bytes_ <= kMostDueBytes; }

  // Builds the tree afresh from its leaves up, with these changes, and forgets them. As a TreeEdit does, it
  // leaves the root to the caller. False, with all other blocks freed, if the pool would use over `limit`.
  // It fills the nodes whole, unless it `leaves_room`. Throws Damage.
  [[nodiscard]] bool merge(Pool& pool, Node& root, std::uint32_t limit, std::uint32_t version,
                           bool leaves_room);

 private:
  static constexpr std::size_t kLeastDueBytes = 3072, kMostDueBytes = 512 * 1024;

  std::vector<std::byte> notes_;
  std::size_t due_bytes_ = kLeastDueBytes;
};

}  // namespace tidecast::groups
