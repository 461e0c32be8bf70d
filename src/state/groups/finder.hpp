#pragma once

#include "groups/members.hpp"
#include "table/viewer.hpp"

namespace tidecast::groups {

// Reads a page of a group's keys, and their values, at one number. As a Viewer, it makes one try at a time,
// and is for one thread.
class Finder {
 public:
  static constexpr std::size_t kMostKeys = Members::kMostKeys;
  static constexpr std::size_t kMostBytes = kMaxReadKeys * kMaxValueBytes;  // As in any read.

  // A page ends before its values pass `most_bytes`.
  explicit Finder(const table::View& view, std::size_t most_bytes = kMostBytes)
      : view_(view), viewer_(view, kMostKeys), most_bytes_(most_bytes) {}

  bool cover(std::string_view prefix, Search& search) { return members_.cover(view_, prefix, search); }
  // `now` was read before this call. The result is valid until the next call.
  GroupPage find(Instant now, const Search& search);
  // Another try at the same search, which keeps what has not changed.
  GroupPage retry(Instant now, const Search& search);
  // Goes on in another table.
  void move_to(const table::View& view);

  // Of the values that the last page had no room for.
  std::size_t bytes_left_out() const { return bytes_left_out_; }
  // At most.
  std::size_t memory() const;
  std::uint64_t work() const { return viewer_.work() + members_.work(); }

 private:
  Reading read_members(Instant now, const Search& search);
  std::optional<Range> fit_page();
  Reading prove_page_full(Instant now, Reading reading);
  bool is_cut(const Reading& reading) const;
  Reading confirm(Instant now, const Reading& reading);
  Reading vouch(Instant now, std::uint64_t sequence) const;

  table::View view_;
  table::Viewer viewer_;
  Members members_;
  std::vector<Range> ranges_;
  std::size_t most_bytes_, most_keys_ = 0, bytes_left_out_ = 0;
  bool has_long_values_ = false;              // Until one is met, each is cut to its share of `most_bytes_`.
  std::optional<std::uint64_t> gathered_in_;  // The table's generation.
  std::optional<std::uint64_t> proven_at_;    // A number, not yet published, at which the members hold.
};

}  // namespace tidecast::groups
