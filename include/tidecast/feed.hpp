// The acknowledged writes to some prefixes, and copies of those keys that follow them. A Client opens these,
// and they may outlive it. Like it, they belong to one process.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "tidecast/reader.hpp"

namespace tidecast {

class Client;
namespace client {
struct Origin;
}

struct ChangeOptions {
  // Up to 16. None means every key.
  std::vector<std::string> prefixes;
  // What an earlier feed's cursor() gave. Empty: from now.
  std::string cursor;
};

struct MirrorOptions {
  // Up to 16. None means every key.
  std::vector<std::string> prefixes;
  // Where the mirror is saved. It starts from that file if it exists, and otherwise from a snapshot.
  std::filesystem::path file;
  // Only for Client::follow(): what cursor() gave after the last write that the program has dealt with. The
  // saved mirror is brought up to it silently. Empty: from wherever the mirror starts.
  std::string cursor;
  // A read is refused unless the mirror has all that a read on a node would have seen this long before.
  std::chrono::milliseconds staleness{100};
};

// The feed cannot go on from that cursor or file, now or later.
class FeedBroken : public std::runtime_error {
 public:
  FeedBroken(const char* reason, const std::string& text) : std::runtime_error(text), reason_(reason) {}

  // One word: gone, discarded, other_book, misfit, bad_cursor or bad_file.
  std::string_view reason() const { return reason_; }

 private:
  const char* reason_;
};

// One step of a write. Apply them in order, since several may name one key.
struct Change {
  enum class Kind : std::uint8_t { put, patch, remove };

  Kind kind = Kind::put;
  std::uint32_t offset = 0;  // Of a patch, in the value.
  std::string_view key;
  std::string_view bytes;  // The value of a put, or the bytes of a patch.
};

// All that a write did to one key. A value is nothing if the key does not exist.
struct Update {
  std::string_view key;
  std::optional<std::string_view> before, after;
};

// One acknowledged write, as far as it concerns the prefixes. Its views are valid until the feed's next
// write.
template <class Item>
struct Event {
  SequenceNumber sequence{};
  std::int64_t unix_us = 0;  // By the primary's clock, so it can go back.
  std::span<const Item> changes;
};

// A copy of some prefixes in this process, which holds only acknowledged writes. Threads may share it, and
// results last as those of a Client do.
//
// Beyond its staleness bound, a read is refused as stale. A key outside its prefixes is refused as invalid,
// for the reason "not_mirrored". A reading's `age_us` is how long before it began the mirror was last known
// to have all that its node served.
class Mirror : public ReadForms<Mirror> {
 public:
  Mirror(Mirror&&) noexcept;
  Mirror& operator=(Mirror&&) noexcept;
  ~Mirror();

  // The same mirror, with results that belong to the session and not to a thread. It may outlive this object.
  Mirror session();

  // State no older than `sequence`, for which it waits up to the staleness bound.
  [[nodiscard]] Reading read_after(SequenceNumber sequence, Keys keys);
  [[nodiscard]] Reading read_ranges_after(SequenceNumber sequence, Ranges ranges);
  [[nodiscard]] FieldReading read_fields_after(SequenceNumber sequence, Fields fields);
  [[nodiscard]] RecordReading read_records_after(SequenceNumber sequence, Keys keys);
  using ReadForms::read_after;
  using ReadForms::read_fields_after;
  using ReadForms::read_ranges_after;
  using ReadForms::read_records_after;

  // As a Client's, with the same limit. Each reading has its own number or refusal, and all share one wait.
  [[nodiscard]] std::span<const Reading> read_batch(std::span<const Query> queries);
  [[nodiscard]] std::span<const FieldReading> read_fields_batch(std::span<const FieldQuery> queries);

  // As Reader::list(), but a cursor holds only for this mirror, and until that starts again from a
  // snapshot. An empty prefix gives all the keys that it has.
  [[nodiscard]] Listing list(std::string_view prefix, ListCursor cursor);

  // Replaces the file with the present state, atomically and durably. Reads and the feed go on meanwhile.
  void save();

  // What keeps its own threads from following or saving. Empty if nothing does.
  std::string trouble() const;

 private:
  friend Client;
  friend class ValueFeed;
  struct State;
  Mirror(const client::Origin& origin, const MirrorOptions& options);
  explicit Mirror(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

// Gives each acknowledged write once, whole and in order. One thread at a time may use it.
class ChangeFeed {
 public:
  ChangeFeed(ChangeFeed&&) noexcept;
  ChangeFeed& operator=(ChangeFeed&&) noexcept;
  ~ChangeFeed();

  // The next write, or nothing if none comes in time. Throws FeedBroken. Throws Unavailable once it has
  // waited for the client's `timeout` with no node answering, after which it may be called again.
  [[nodiscard]] std::optional<Event<Change>> next(
      std::chrono::microseconds timeout = std::chrono::microseconds::max());

  // The fields that a change of the last write sets. Its key has no layout if the write is older than that.
  // The first call asks a node for the layouts, and may throw Unavailable, or FeedBroken if the write is
  // lost. Valid as long as the write.
  [[nodiscard]] Record record(const Change& change);

  // For going on after all that next() has given. It also moves while next() gives nothing.
  std::string cursor() const;
  // The number in that cursor.
  SequenceNumber sequence() const;

 private:
  friend Client;
  struct State;
  ChangeFeed(const client::Origin& origin, const ChangeOptions& options);
  std::shared_ptr<State> state_;
};

// One page of what a ValueFeed holds. Its `values` are keys and their values, in turns.
struct Contents : Reading {
  std::uint64_t cursor = 0;
};

// The same with whole values, which come from a mirror that each next() moves on by one write.
class ValueFeed {
 public:
  ValueFeed(ValueFeed&&) noexcept;
  ValueFeed& operator=(ValueFeed&&) noexcept;
  ~ValueFeed();

  [[nodiscard]] std::optional<Event<Update>> next(
      std::chrono::microseconds timeout = std::chrono::microseconds::max());
  std::string cursor() const;
  SequenceNumber sequence() const;

  // The state at cursor(), however old that is: what a new consumer starts from. It is never refused. Start
  // with `page` 0, and go on with the result's `cursor` until that is 0. Valid until the feed's next call.
  [[nodiscard]] Contents contents(std::uint64_t page);

  // The fields of a value from the last write or from contents(), by the layouts at cursor(). Valid until the
  // feed's next write.
  [[nodiscard]] Record record(std::string_view key, std::optional<std::string_view> value);

  // Other threads may read it. Save it only when the program has stored a cursor after the last write.
  Mirror& mirror();

 private:
  friend Client;
  struct State;
  ValueFeed(const client::Origin& origin, const MirrorOptions& options);
  std::shared_ptr<State> state_;
};

}  // namespace tidecast
