// The replicated log is one stream of bytes, addressed by Position and cut into records.
// Frames, the log on disk and catch-up connections all carry ranges of this stream.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "log/gate.hpp"
#include "log/site.hpp"

namespace tidecast::log {

enum class RecordKind : std::uint8_t {
  writes = 1,    // Body: `count` writes, as encoded by the store.
  opening = 2,   // Body: an Opening. Starts an epoch. Spans `count` numbers, all but the last discarded.
  joining = 3,   // Body: a Roster. Names a voter's new incarnation.
  capacity = 4,  // Body: 8 bytes. Raises how full the writes after it may make every table.
  mark = 5,      // No body. Its header shows that the last writes before a pause were committed.
  site = 6,      // Body: a Site. Spans `count` numbers, all but the last discarded.
  format = 7,    // Body: a Gate.
};

struct RecordHeader {
  std::uint32_t size = 0;  // With this header.
  RecordKind kind{};
  std::uint32_t checksum : 24 = 0;  // Of the rest of the record. Zero if it has none.
  Epoch epoch;
  Epoch previous_epoch;  // With `previous`, names the record that this one follows.
  Sequence previous;
  std::uint64_t count = 0;   // The numbers that it uses.
  Position committed;        // What its primary knew to be committed when writing it.
  std::int64_t unix_ns = 0;  // For people only.

  Sequence first() const { return previous.next(); }
  Sequence last() const { return previous + count; }
  bool discards() const { return kind != RecordKind::writes && count > 1; }
};

// The incarnation that holds each voter's seat.
using Roster = std::array<Incarnation, kVoters>;

struct Opening {
  std::uint64_t tag = 0;  // Random: tells apart equal epochs of unrelated clusters.
  Roster roster{};
};

constexpr std::size_t kOpeningBytes = sizeof(RecordHeader) + sizeof(Opening);
// Those of a restore, and of the elections that found its cluster, end with the first number that they
// discard.
constexpr std::size_t kLongOpeningBytes = kOpeningBytes + sizeof(Sequence);
// A restore's may then name the book that it goes on from.
constexpr std::size_t kRestoreBytes = kLongOpeningBytes + sizeof(ClusterId);
constexpr std::size_t kMaxRecordBytes = 1536 * 1024;

// A view of one whole record.
struct Record {
  RecordHeader header;
  Bytes body;
};

// Of an opening or a site record. A long opening may name an earlier one than its own first.
Sequence first_discarded(const Record& record);
// A restore also discards its own last number, which no client sees and the lost cluster may have used.
Sequence last_discarded(const Record& record);
// Whether it is the opening of a restore or a recovery, which seats no voter.
bool is_restore(const Record& record);
// The book that a restore goes on from, if it is one and names it.
ClusterId restored_book(const Record& record);

// Takes the first record off `bytes`. Empty if it is not all there. Throws if it is malformed, and
// throws LaterFormat if it is sound but of an unknown kind.
std::optional<Record> take_record(Bytes& bytes);
// The same, and throws if it has changed since it was sealed. Frames and files have checksums of their own,
// so this is for a record that enters or leaves a node's memory.
std::optional<Record> take_intact_record(Bytes& bytes);
void expect_intact(Bytes records);
// Sets the checksum of one whole record, which is then finished.
void seal(MutableBytes record);

}  // namespace tidecast::log
