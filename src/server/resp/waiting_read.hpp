#pragma once

#include <string>
#include <vector>

#include "groups/finder.hpp"
#include "table/lister.hpp"
#include "table/viewer.hpp"

namespace tidecast::resp {

// The most that a read copies on the thread that other clients share: about a quarter of a millisecond.
constexpr std::size_t kMostBytesInTurn = 1 << 20;

// A read on the primary, or a find on any node. If a key has a write that is not committed, it keeps its copy
// of the newest state until that is published, while its thread serves others.
class WaitingRead {
 public:
  explicit WaitingRead(const table::View& table) : table_(table), viewer_(table) {}

  // Each result is valid until the next call.
  Reading begin(Instant now, SequenceNumber after, Reader::Ranges ranges) {
    keys_.clear();
    for (const Range& range : ranges) keys_ += range.key;
    ranges_.assign(ranges.begin(), ranges.end());
    const char* next = keys_.data();
    for (Range& range : ranges_) range.key = {std::exchange(next, next + range.key.size()), range.key.size()};
    const Query query{ranges_, after};
    return viewer_.read(now, {&query, 1}).front();
  }
  bool is_for(Reader::Ranges ranges) const {
    return std::ranges::equal(ranges, ranges_, [](const Range& asked, const Range& kept) {
      return asked.key == kept.key && asked.offset == kept.offset && asked.size == kept.size;
    });
  }
  Reading retry(Instant now) { return viewer_.retry(now); }
  // The same for a page of keys, whose request names it again each time.
  Listing list(Instant now, bool has_waited, std::string_view prefix, ListCursor cursor) {
    has_listed_ = true;
    if (!has_waited) {
      const bool is_covered = !cursor && own_finder().cover(prefix, under_prefix_);
      asks_group_until_ = is_covered ? std::optional(now + kPatienceWithGroup) : std::nullopt;
    }
    if (asks_group_until_) {
      if (const std::optional<Listing> whole = list_group(now, has_waited)) return *whole;
      asks_group_until_.reset();
      has_waited = false;
    }
    return has_waited ? lister_.retry(table_, now, prefix, cursor)
                      : lister_.list(table_, now, prefix, cursor);
  }
  GroupPage find(Instant now, bool has_waited, const groups::Search& search) {
    return has_waited ? own_finder().retry(now, search) : own_finder().find(now, search);
  }
  const groups::Finder& finder() const { return *finder_; }
  std::uint64_t work() const { return viewer_.work() + (finder_ ? finder_->work() : 0); }

  std::size_t memory() const {
    return keys_.capacity() + ranges_.capacity() * sizeof(Range) + viewer_.memory() +
           (has_listed_ ? kMostPageBytes : 0) + (finder_ ? finder_->memory() : 0);
  }

 private:
  static constexpr std::size_t kMostPageBytes = 512 * 1024;
  // A group waits for its values too, which a listing does not need. This is less than any read rides out.
  static constexpr Duration kPatienceWithGroup = 500us;

  groups::Finder& own_finder() {
    if (!finder_) finder_ = std::make_unique<groups::Finder>(table_, kMostBytesInTurn);
    return *finder_;
  }

  // A cursor must hold on nodes that lack the pattern, so a group serves only a listing that needs none.
  std::optional<Listing> list_group(Instant now, bool has_waited) {
    const GroupPage page = find(now, has_waited, under_prefix_);
    if (page.reason == table::Viewer::kBusy && now < *asks_group_until_) return Listing{page};
    if (!page || !page.cursor.empty()) return std::nullopt;
    listed_.assign(page.keys.begin(), page.keys.end());
    Listing listing{page};
    listing.values = listed_;
    return listing;
  }

  table::View table_;
  table::Lister lister_;
  bool has_listed_ = false;
  groups::Search under_prefix_;
  std::optional<Instant> asks_group_until_;
  std::vector<std::optional<std::string_view>> listed_;
  table::Viewer viewer_;
  std::unique_ptr<groups::Finder> finder_;
  std::string keys_;  // The request's own may move meanwhile.
  std::vector<Range> ranges_;
};

}  // namespace tidecast::resp
