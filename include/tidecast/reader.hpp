// Reads a node's table straight from shared memory: the meaning of READ, READRANGE, LIST and FIND. A read
// that need not wait makes no system call.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "tidecast/fields.hpp"
#include "tidecast/sequence_number.hpp"

namespace tidecast {
namespace table {
struct OwnReader;
}

enum class Refusal : std::uint8_t {
  none,
  stale,      // The node cannot prove that it is within the staleness bound.
  behind,     // The node has not reached the number passed.
  discarded,  // The number passed was given up after a power cut, a promotion, a restore or a recovery.
  invalid,    // The request is wrong, as in having too many keys, an undeclared field or an outdated cursor.
  no_index,   // Only from find(): the node lacks that pattern, or has had no room for that group.
};

// The reason for a stale refusal of a missing key, or of a listing, while an import is unfinished. It comes
// at once, and every node would say the same.
inline constexpr std::string_view kImporting = "importing";
// The reason for a stale refusal of a read that is older than its reader's own limit.
inline constexpr std::string_view kMaxAge = "max_age";

// Views into the Reader that made it, valid until that Reader's next read returns. So they may be its keys.
struct Reading {
  Refusal refusal = Refusal::none;
  std::string_view reason;  // One word that says why it was refused.
  // How long before the read began the primary last proved the node current, if it ever has. A served read's
  // passes the staleness bound only while the voters vouch for the node, and that lasts 25 ms at most.
  std::uint64_t age_us = 0;
  SequenceNumber sequence{};
  // One for each key or range: the state at `sequence`.
  std::span<const std::optional<std::string_view>> values;

  explicit operator bool() const { return refusal == Refusal::none; }
};

// Part of a key's value. What lies past the value's end is left out, so the result may be short or empty.
struct Range {
  std::string_view key;
  std::uint32_t offset = 0;
  std::uint32_t size = UINT32_MAX;
};

// One read of a batch: the arguments of read_ranges_after().
struct Query {
  std::span<const Range> ranges;
  SequenceNumber after{};
};

// Where a listing goes on. Pass it back whole. A listing starts with 0, and ends with it.
struct ListCursor {
  std::uint64_t place = 0;
  std::uint64_t seal = 0;  // Ties the place to one book, and to one order and history of its keys.

  constexpr ListCursor() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): for 0.
  constexpr ListCursor(std::uint64_t at, std::uint64_t sealed = 0) : place(at), seal(sealed) {}
  explicit operator bool() const { return place != 0; }
  bool operator==(const ListCursor&) const = default;
};

// One page of a listing. Its `values` are keys, in no order, and there may be none before the last page.
struct Listing : Reading {
  ListCursor cursor{};  // For the next call, on any node. Zero after the last page.
};

// Up to 1,000 keys of a group, in order. Its `values` are theirs, and none is missing.
struct GroupPage : Reading {
  std::span<const std::string_view> keys;
  std::string_view cursor;  // For the next call, on any node. Empty after the last page.
};

// One read of a batch: the arguments of read_fields_after().
struct FieldQuery {
  std::span<const Field> fields;
  SequenceNumber after{};
};

// It has no `values`. A name that is not declared at the read's number is refused as invalid, for the reason
// "no_layout" or "no_field".
struct FieldReading : Reading {
  std::span<const FieldValue> fields;
};

// In both, each value also has a record. That of a key with no layout has no fields.
struct RecordReading : Reading {
  std::span<const Record> records;
};
struct RecordPage : GroupPage {
  std::span<const Record> records;
};

// The short forms of the reads that Reader, Client and Mirror share. With no keys, they tell whether the node
// serves, and at which number.
template <class Source>
class ReadForms {
 public:
  using Keys = std::span<const std::string_view>;
  using Ranges = std::span<const Range>;
  using Fields = std::span<const Field>;

  [[nodiscard]] FieldReading read_fields(Fields fields) { return source().read_fields_after(0, fields); }
  [[nodiscard]] FieldReading read_fields(std::initializer_list<Field> fields) {
    return read_fields_after(0, fields);
  }
  [[nodiscard]] FieldReading read_fields_after(SequenceNumber sequence, std::initializer_list<Field> fields) {
    return source().read_fields_after(sequence, Fields(fields.begin(), fields.size()));
  }

  [[nodiscard]] RecordReading read_records(Keys keys) { return source().read_records_after(0, keys); }
  [[nodiscard]] RecordReading read_records(std::initializer_list<std::string_view> keys) {
    return read_records_after(0, keys);
  }
  [[nodiscard]] RecordReading read_records_after(SequenceNumber sequence,
                                                 std::initializer_list<std::string_view> keys) {
    return source().read_records_after(sequence, Keys(keys.begin(), keys.size()));
  }

  [[nodiscard]] Reading read(Keys keys) { return source().read_after(0, keys); }
  [[nodiscard]] Reading read(std::initializer_list<std::string_view> keys) { return read_after(0, keys); }
  [[nodiscard]] Reading read_after(SequenceNumber sequence, std::initializer_list<std::string_view> keys) {
    return source().read_after(sequence, Keys(keys.begin(), keys.size()));
  }

  [[nodiscard]] Reading read_ranges(Ranges ranges) { return source().read_ranges_after(0, ranges); }
  [[nodiscard]] Reading read_ranges(std::initializer_list<Range> ranges) {
    return read_ranges_after(0, ranges);
  }
  [[nodiscard]] Reading read_ranges_after(SequenceNumber sequence, std::initializer_list<Range> ranges) {
    return source().read_ranges_after(sequence, Ranges(ranges.begin(), ranges.size()));
  }

 private:
  friend Source;
  ReadForms() = default;

  Source& source() { return static_cast<Source&>(*this); }
};

// One for each thread. It follows its node through restarts and reloads.
class Reader : public ReadForms<Reader> {
 public:
  // Needs only read permission. Throws std::runtime_error if the file is not a Tidecast table.
  static Reader open(const std::filesystem::path& table);
  Reader(Reader&&) noexcept;
  Reader& operator=(Reader&&) noexcept;
  ~Reader();

  // One more, with the default settings, for another thread, which may call this at any time. It needs
  // neither the table's file nor its node.
  Reader session() const;

  // State no older than `sequence`.
  [[nodiscard]] Reading read_after(SequenceNumber sequence, Keys keys);
  // The same, but it copies only the bytes asked for. A key may have several ranges.
  [[nodiscard]] Reading read_ranges_after(SequenceNumber sequence, Ranges ranges);
  // The same for fields, by the layouts of the number that is read. It copies only those.
  [[nodiscard]] FieldReading read_fields_after(SequenceNumber sequence, Fields fields);
  // The same for all the fields of these keys.
  [[nodiscard]] RecordReading read_records_after(SequenceNumber sequence, Keys keys);
  using ReadForms::read_after;
  using ReadForms::read_fields_after;
  using ReadForms::read_ranges_after;
  using ReadForms::read_records_after;

  // Makes many reads, with their cache misses overlapped, and returns one Reading for each. Each has its own
  // number or refusal. They all begin when the call does, and share one patience.
  [[nodiscard]] std::span<const Reading> read_batch(std::span<const Query> queries);
  [[nodiscard]] std::span<const FieldReading> read_fields_batch(std::span<const FieldQuery> queries);

  // A page of the keys that start with `prefix`. Start with cursor 0, and go on until it is 0 again. A key
  // that exists throughout is listed exactly once.
  [[nodiscard]] Listing list(std::string_view prefix, ListCursor cursor);

  // The keys that match one of the node's patterns, such as "pos:?:*", with `parts` in place of each `?`. A
  // group of up to 1,000 keys comes whole, as it is at one number no lower than `after`. A larger one comes
  // in pages.
  [[nodiscard]] GroupPage find(std::string_view pattern, Keys parts, std::string_view cursor = {},
                               SequenceNumber after = 0);
  [[nodiscard]] GroupPage find(std::string_view pattern, std::initializer_list<std::string_view> parts,
                               std::string_view cursor = {}, SequenceNumber after = 0) {
    return find(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }
  // The same with their fields.
  [[nodiscard]] RecordPage find_records(std::string_view pattern, Keys parts, std::string_view cursor = {},
                                        SequenceNumber after = 0);
  [[nodiscard]] RecordPage find_records(std::string_view pattern,
                                        std::initializer_list<std::string_view> parts,
                                        std::string_view cursor = {}, SequenceNumber after = 0) {
    return find_records(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }

  // Sleeps until one of `keys` does not have its value in `values`, or their read is refused, and returns
  // that read. Nothing if neither happens in time. It looks about every 60 µs, so it can miss a change that
  // is undone at once. The arguments may be views of the last read.
  using Values = std::span<const std::optional<std::string_view>>;
  [[nodiscard]] std::optional<Reading> wait(
      Keys keys, Values values, std::chrono::microseconds timeout = std::chrono::microseconds::max());
  // The same for one key. A `value` of std::nullopt waits for it to exist.
  [[nodiscard]] std::optional<Reading> wait(
      std::string_view key, std::optional<std::string_view> value,
      std::chrono::microseconds timeout = std::chrono::microseconds::max()) {
    return wait(Keys(&key, 1), Values(&value, 1), timeout);
  }

  // Starts fetching the node's deadline and these keys into the cache, in two steps: the next call takes the
  // second. Call it for every read, about four reads ahead, to overlap their misses.
  void prefetch(Keys keys);
  void prefetch_ranges(Ranges ranges);

  // How long a read may spin for freshness, or for its number, before it is refused. The default is 1 ms.
  // Even with none, a read waits up to 1 ms for a write that is being applied to its keys.
  void set_patience(std::chrono::microseconds patience);
  // A read whose Reading::age_us would be greater counts as stale. The default is zero, which sets no limit,
  // since a limit refuses reads while the primary is silent. Set one if a check must rather be refused than
  // miss a write that waits for that primary. See journal/voters-word.md.
  void set_max_age(std::chrono::microseconds age);

 private:
  friend table::OwnReader;
  struct State;
  explicit Reader(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tidecast
