#pragma once

#include <vector>

#include "base/feed_format.hpp"
#include "log/point.hpp"
#include "writes/changes.hpp"

namespace tidecast::feed {

// A boundary between two acknowledged records, with the last number before it. It is the same on every node.
struct Spot {
  Position position;
  Sequence sequence;
  std::int64_t unix_us = 0;  // Of the record that holds that number. Zero if it is not known.

  static Spot at(const log::Point& point) {
    return {point.position, point.sequence, point.numbered_unix_ns / 1000};
  }
  void pass(const log::RecordHeader& next) {
    *this = {position + next.size, next.last(), next.count > 0 ? next.unix_ns / 1000 : unix_us};
  }
};

// The start of a key, padded with zeros. Nearly every prefix is refuted by comparing these.
using Head = unsigned __int128;
Head head_of(std::string_view key);

inline PackedChange packed_from(const writes::Change& change) {
  return {static_cast<PackedChange::Kind>(change.kind), static_cast<std::uint16_t>(change.key.size()),
          change.offset, static_cast<std::uint32_t>(change.bytes.size())};
}
[[noreturn]] void fail_as_malformed(const log::RecordHeader& header);

// A copy of some acknowledged records in a row. It is decoded at most once, however many consumers filter it.
// One thread at a time.
class Page {
 public:
  struct Entry {
    log::Record record;
    Position position;
    std::uint32_t first_change = 0;  // Both once it is decoded.
    std::uint32_t changes_end = 0;
  };

  // Of a key. Those of clients' names are left out.
  struct Change {
    PackedChange packed;
    std::uint32_t write = 0;   // How many come before its own in the record.
    std::uint32_t key_at = 0;  // Both in the page's bytes.
    std::uint32_t bytes_at = 0;
  };

  explicit Page(Spot empty_at) : start_(empty_at), end_(empty_at) {}
  // Ignores a last record that is cut short. Throws if none is whole, or if they do not follow each other.
  Page(Position position, Buffer bytes, std::int64_t start_unix_us = 0);
  Page(Page&&) = default;
  Page& operator=(Page&&) = default;

  const Spot& start() const { return start_; }
  const Spot& end() const { return end_; }
  std::span<const Entry> entries() const { return entries_; }
  Bytes bytes() const { return bytes_; }

  // Before the next two. Throws if a record's changes are malformed.
  void decode();
  std::span<const Change> changes() const { return changes_; }
  std::span<const Head> heads() const { return heads_; }  // One for each change.

  std::size_t memory() const;

 private:
  class Indexer;

  Buffer bytes_;
  Spot start_, end_;
  std::vector<Entry> entries_;
  std::vector<Change> changes_;
  std::vector<Head> heads_;
  bool is_decoded_ = false;
};

}  // namespace tidecast::feed
