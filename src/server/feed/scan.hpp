// What a consumer gets of a page, and where that leaves it. No I/O.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "base/error.hpp"
#include "feed/page.hpp"

namespace tidecast::feed {

// A cursor's number, and what a node has found out about it.
struct Place {
  Sequence after;
  std::optional<Spot> spot;  // Where to read on. Only records that the consumer has lie before it.
  bool is_sure = false;      // The log has shown that `after` is acknowledged, and not discarded.
  // Of the record that holds `after`, or zero. Until the place is sure, it is the consumer's word.
  std::int64_t unix_us = 0;

  void move_to(Sequence number, std::int64_t time) {
    if (std::exchange(after, number) != number || time != 0) unix_us = time;
  }
};

[[noreturn]] inline void fail_as_gone(Sequence oldest) {
  fail("GONE {} is the oldest write that this node can give", oldest.value);
}

// What a consumer wants of the log.
class Filter {
 public:
  static constexpr std::size_t kMostWatched = kMaxPrefixes + 2;

  // Whole records.
  static Filter raw() { return {}; }
  // The changes to keys with these prefixes, or to any key if there are none. With `imports`, also the
  // layouts, and enough of the import's marker to tell whether keys may be lacking.
  Filter(std::vector<std::string> prefixes, bool imports);

  bool is_raw() const { return patterns_.empty(); }
  // It leaves some keys out, and so needs the index of each page.
  bool selects() const { return !is_raw() && !is_open_; }
  // If it selects, each wanted key starts with one of these.
  std::vector<std::string_view> watched() const;
  // The index of the first head that may be a wanted key's, from `from` on. Otherwise the size of `heads`.
  std::size_t find(std::span<const Head> heads, std::size_t from) const;
  // For a change that find() has found, or that is watched. It may shorten it.
  bool admits(std::string_view key, PackedChange& change) const { return is_open_ || judge(key, change); }

  bool operator==(const Filter&) const = default;

 private:
  struct Pattern {
    Head mask, head;
    bool operator==(const Pattern&) const = default;
  };

  Filter() = default;
  bool judge(std::string_view key, PackedChange& change) const;

  std::vector<std::string> prefixes_;
  std::vector<Pattern> patterns_;
  bool imports_ = false;
  bool is_open_ = false;
};

// Packed writes or raw records, for one reply. Its memory only grows, so that it is never zeroed again.
class Output {
 public:
  // It is full at `most` bytes, but takes whole writes.
  void reset(std::size_t most) {
    size_ = 0;
    most_ = most;
  }

  Bytes bytes() const { return {memory_.data(), size_}; }
  std::size_t most() const { return most_; }
  bool is_full() const { return size_ >= most_; }

  // Both are valid until the next extend().
  std::byte* at(std::size_t offset) { return memory_.data() + offset; }
  std::byte* extend(std::size_t bytes) {
    if (size_ + bytes > memory_.size()) memory_.resize(size_ + std::max(size_, bytes));
    return at(std::exchange(size_, size_ + bytes));
  }

 private:
  Buffer memory_;
  std::size_t size_ = 0, most_ = 0;
};

// Moves `place` through a page that starts at or before it, until `output` is full. Throws DISCARDED
// or OTHERHISTORY.
void scan(Page& page, const std::set<Sequence>& left_out, const Filter& filter, Place& place, Output& output);

}  // namespace tidecast::feed
