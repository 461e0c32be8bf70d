#pragma once

#include <deque>
#include <optional>

#include "base/clock.hpp"
#include "groups/pool.hpp"

namespace tidecast::groups {

// The changes that writes have left for later turns, in order. A tree with any is marked, so that its readers
// wait. Any thread may add to them, and one at a time may take from them.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the limit has its own line.
class Arrears {
 public:
  struct Change {
    std::string key;
    bool is_added = false;
    std::uint16_t patterns = 0;  // A bit for each whose tree is still to be changed.
  };
  static_assert(Pattern::kMostPatterns <= 16);

  explicit Arrears(Pool& pool) : pool_(pool) {}

  std::size_t keys() const { return keys_.load(std::memory_order_acquire); }
  // If so, later changes of that tree must come here too.
  bool has_tree(std::uint32_t root) const {
    return keys() != 0 && trees_[Marks::of_late(root)].changes.load(std::memory_order_acquire) != 0;
  }
  // `roots` has the tree of each of its patterns.
  void add(Change change, std::span<const std::uint32_t> roots, Sequence by);

  // Null if there is none, or if a thread that adds is slow to finish.
  const Change* oldest();
  // The oldest has been made for the first of its patterns, in that tree. The next oldest() strikes it off.
  void on_made(std::uint32_t root) { made_in_ = root; }

  // Whether further writes should wait. A few of the largest need not. But the limit falls while the arrears
  // last, so that they always come to an end, and it rises again only in the time between them.
  bool is_over_limit() const {
    return keys() != 0 && 2 * keys() > twice_limit_.load(std::memory_order_relaxed);
  }
  // For the thread that may take, once in each of its turns.
  void on_turn(Instant now);

  // Both while no other thread uses it.
  void clear();
  void lower_marks(Sequence applied);

 private:
  static constexpr std::size_t kHighestLimit = 4 * kMaxClauses;
  static constexpr Duration kRisePerKey = 25us;

  struct Trees {
    std::atomic<std::uint32_t> changes;
    Sequence last;  // The latest write that has left them any.
  };

  void strike_off(std::uint32_t root);

  Pool& pool_;
  std::array<Trees, Marks::kLate> trees_{};  // Those that share a mark.
  std::atomic<std::size_t> keys_ = 0;
  SpinLock lock_;
  std::deque<Change> changes_;
  // The first so many have been made. Those who add free them, since freeing can wait for a lock of the
  // thread that allocated.
  std::size_t done_ = 0;
  std::optional<std::uint32_t> made_in_;  // For the thread that takes.
  alignas(kCacheLine) std::atomic<std::size_t> twice_limit_ = 2 * kHighestLimit;
  std::optional<Instant> idle_since_;
};

}  // namespace tidecast::groups
