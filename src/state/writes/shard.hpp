#pragma once

#include "writes/user_keys.hpp"

namespace tidecast::writes {

// Tells every shard of a batch that is to come. `turn` is one more than the batch's number, once it is there.
struct alignas(2 * kCacheLine) Notice {
  std::atomic<std::uint64_t> turn{0};
  Draft::Keys keys;
};
using Notices = std::array<Notice, 8>;

// Reads and changes the keys of one share of the table for the sequencer, batch after batch.
//
// The sequencer evaluates one batch while the shards change the one before and read the one after. So a shard
// reads a slot early unless the batch before may change what it finds. If that is just one word, the
// sequencer knows what the batch leaves there. Any other such slot is late: given that batch's orders, the
// shard makes those for the late slots' keys first, reads the slots, and only then reports.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): each thread's members have their own lines.
class Shard {
 public:
  // From the sequencer. `turn` is as in a notice.
  struct alignas(2 * kCacheLine) Orders {
    std::atomic<std::uint64_t> turn{0};
    std::span<const Order> changes;
    std::span<const Sum> sums;  // Some of their bytes.
    Sequence applied;
  };
  // To the sequencer, with a line for each stage. Both counts are the first batch that has not passed it, or
  // else kStuck.
  struct alignas(2 * kCacheLine) Report {
    // It has met damage, or what needs the whole table.
    static constexpr std::uint64_t kStuck = UINT64_MAX;

    std::atomic<std::uint64_t> found{0};
    std::array<std::span<const Finding>, 2> findings;  // By the batch.
    alignas(kCacheLine) std::atomic<std::uint64_t> changed{0};
    // These are its store's.
    std::uint64_t hash = 0, used = 0, keys = 0;
    std::size_t undo_bytes = 0;
    std::uint64_t digest = 0;  // Of its slots, just before the last changes.
  };

  Shard(table::Table& table, const table::Shares& shares, std::size_t share, const Notices& notices);

  // Does the next piece of its work. False if that has to wait.
  bool step();
  // It will go on with this batch.
  void restart(std::uint64_t batch);
  // Once the table is gathered: makes the changes that it was ordered and has not made. False if it cannot.
  [[nodiscard]] bool finish_in(table::Store& store);

  Orders orders;
  Report report;

 private:
  static constexpr Draft::Index kLate = Draft::kNone - 1;

  // Slots by their keys' hashes.
  struct SlotChains {
    std::array<Draft::Index, 256> newest;
    std::vector<Draft::Index> older;

    Draft::Index bucket(const Draft::Slot& slot) const { return slot.hash % newest.size(); }
  };
  // Its part of a batch.
  struct Lot {
    UserKeys keys;
    std::vector<Draft::Slot> slots;
    const std::byte* bytes = nullptr;  // Its draft's.
    std::size_t early = 0, count = 0;  // The early slots come first.
    std::uint64_t late_keys = 0;       // The bit_of() each other slot.
    SlotChains changing;               // Those that are not only read.
  };

  const Notice* notice(std::uint64_t batch) const;
  bool has_orders() const { return orders.turn.load(std::memory_order_acquire) == changed_ + 1; }
  Lot& lot(std::uint64_t batch) { return lots_[batch % lots_.size()]; }
  void fetch_slots();
  void pick();
  Draft::Index find_change_before(const Draft::Slot& slot, const std::byte* bytes, const Lot& before) const;
  bool look_early();
  void take_orders();
  bool change(std::size_t end);
  bool look_late();
  bool change_rest();
  static std::uint64_t bit_of(const Draft::Slot& slot) { return std::uint64_t{1} << slot.hash % 64; }

  table::Store& store_;
  table::UndoLog& undo_;
  const table::Shares::Slots homes_;
  const Notices& notices_;
  Lookahead lookahead_;
  std::array<Lot, 4> lots_;

  // The first batch that has not passed each stage.
  std::uint64_t fetched_ = 0, picked_ = 0, begun_ = 0, found_ = 0, changed_ = 0;
  bool is_changing_ = false;    // It has taken that last one's orders,
  std::vector<Order> changes_;  // which are these, with the urgent ones first.
  std::size_t urgent_ = 0, made_ = 0;
  std::uint64_t digest_ = 0;
  bool is_stuck_ = false;
  std::vector<Draft::Index> own_;
};

}  // namespace tidecast::writes
