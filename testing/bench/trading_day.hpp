// The writes of the `trading` workload, drawn before the run.
//
// The keys are divided into books of about a million. The draws cover one period of writes on one book, and
// each later period repeats them on the next book, with new values. So a small plan reaches every key.
// A book starts with accounts, which always exist, and ends with orders, which come and go.
//
// The first few accounts are very hot, and belong to no book and to every lane. Each has a key number for
// each lane, and that lane's stamp in its one record.
#pragma once

#include <span>
#include <vector>

#include "bench/shape.hpp"

namespace tidecast::bench {

// The writes that last changed a key at all, its patched field, and its whole record. 0 is the load.
struct Version {
  std::uint64_t changed = 0;
  std::uint64_t patched = 0;
  std::uint64_t put = 0;

  bool operator==(const Version&) const = default;
};

class TradingDay {
 public:
  static constexpr KeyNumber kVeryHot = 4;
  static constexpr std::uint64_t kNever = ~std::uint64_t{0};

  enum class Verb : std::uint8_t { add, rejected_add, patch, put, remove };

  // One key of one write. The distances are in writes of the lane, as if there were one book.
  struct Leg {
    static constexpr std::uint32_t kNone = ~std::uint32_t{0};

    KeyNumber key;              // In the first book.
    std::uint32_t since;        // Back to the key's previous write.
    std::uint32_t until;        // On to its next.
    std::uint32_t since_patch;  // Back to its last patch or put, which may be this write, or kNone.
    std::uint32_t since_put;
    Verb verb;
  };

  explicit TradingDay(const Shape& shape);

  static bool is_very_hot(KeyNumber key) { return key < kVeryHot * kMaxLanes; }
  // The key whose name this one goes by.
  static KeyNumber stored_under(KeyNumber key) {
    return is_very_hot(key) ? key / kMaxLanes * kMaxLanes : key;
  }
  // A fill ends with a guard on its first key.
  static bool is_fill(std::span<const Leg> legs) { return legs.back().verb <= Verb::rejected_add; }

  const Averages& averages() const { return averages_; }
  std::size_t lanes() const { return lanes_.size(); }
  std::size_t lane_of(KeyNumber key) const { return key & (lanes_.size() - 1); }

  std::span<const Leg> write(std::size_t lane, std::uint64_t index) const {
    const std::uint32_t* start = start_of(lane, index);
    return {lanes_[lane].legs.data() + start[0], start[1] - start[0]};
  }
  void prefetch(KeyNumber key, std::uint64_t index) const {
    __builtin_prefetch(start_of(lane_of(key), index));
  }
  KeyNumber key_of(const Leg& leg, std::uint64_t index) const {
    return is_very_hot(leg.key) ? leg.key : leg.key + ((index - 1) >> period_bits_) % books_ * book_keys_;
  }
  // Null unless that write changed the key.
  const Leg* find(KeyNumber key, std::uint64_t index) const;
  // Keys as often as the writes name them, for rising positions.
  KeyNumber some_key(std::uint64_t position) const;

  // For a leg of write `index`: the key's write before it, the one after it, and what it leaves.
  std::uint64_t previous(const Leg& leg, std::uint64_t index) const { return back(leg, index, leg.since); }
  std::uint64_t next(const Leg& leg, std::uint64_t index) const;
  Version version(const Leg& leg, std::uint64_t index) const;

  bool starts_present(KeyNumber key) const;
  std::uint64_t first_write(KeyNumber key) const;
  // The first number of its lane's writes, from `done` on, that leaves the key missing. It may be kNever.
  std::uint64_t next_missing(KeyNumber key, std::uint64_t done) const;
  // Each key's last write, after this many writes of each lane.
  std::vector<std::int64_t> last_writes(std::span<const std::uint64_t> writes) const;

 private:
  class Draws;
  struct Lane {
    std::vector<Leg> legs;
    std::vector<std::uint32_t> starts;  // Of each write's legs, and the end of the last.
    Averages totals;
  };
  // A key of the first book.
  struct History {
    std::uint32_t first_write = 0;
    bool ends_present = true;
  };

  std::uint64_t period() const { return std::uint64_t{1} << period_bits_; }
  std::uint64_t place(std::uint64_t index) const { return (index - 1) & (period() - 1); }
  const std::uint32_t* start_of(std::size_t lane, std::uint64_t index) const {
    return &lanes_[lane].starts[place(index)];
  }
  // What a distance grows by if it leaves the period: the periods spent on the other books.
  std::uint64_t away(const Leg& leg) const { return is_very_hot(leg.key) ? 0 : (books_ - 1) * period(); }
  std::uint64_t back(const Leg& leg, std::uint64_t index, std::uint64_t distance) const {
    distance += distance > place(index) ? away(leg) : 0;
    return distance < index ? index - distance : 0;
  }
  bool is_in_book(KeyNumber key) const { return key < books_ * book_keys_; }
  void link(std::size_t lane);

  std::size_t keys_;
  std::uint32_t books_;
  std::uint32_t book_keys_;
  int period_bits_;
  std::vector<Lane> lanes_;
  std::vector<History> histories_;
  Averages averages_;
};

}  // namespace tidecast::bench
