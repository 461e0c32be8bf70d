// A client's write on its way to the primary's sequencer, and what became of it.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"
#include "base/types.hpp"
#include "table/view.hpp"

namespace tidecast::writes {

enum class Verb : std::uint8_t {
  put,
  set_default,
  remove,
  patch,
  add,
  at_most,
  at_least,
  unchanged,
  absent,
  equals,
  forget,
  // A guard on two keys is two clauses, which count as one: a load, and then one of the next two.
  load,  // Reads an int64, for the next clause to compare its own with.
  at_most_loaded,
  at_least_loaded,  // Receipts hash the values up to here, so those are fixed.
  // ADDKEY is a load, perhaps a load_divisor, and an add_loaded, whose `number` is the factor.
  load_divisor,
  add_loaded,
  recent,  // Its `number` is the most age, in microseconds.
  exists,
  // It counts as part of the guard after it. Unless that holds, the write goes on after the next `number`
  // clauses, of which the guard's own are the first.
  branch,
  once,
  // Each of the rest is the only clause of its request.
  claim,    // Takes a name from claim `claim`, or from whoever holds it if that is kAnyClaim.
  release,  // Forgets a name, unless it has passed from `claim` to another.
  receipt   // Asks for the outcome of request `number`, and changes nothing.
};

constexpr bool names_client(Verb verb) { return verb == Verb::forget || verb >= Verb::once; }
// These two are of users' keys.
constexpr bool names_key(Verb verb) { return verb != Verb::forget && verb < Verb::branch; }
constexpr bool may_change(Verb verb) { return verb <= Verb::add || verb == Verb::add_loaded; }
constexpr bool reads_number(Verb verb) {
  return (verb >= Verb::add && verb <= Verb::at_least) || (verb >= Verb::load && verb <= Verb::recent);
}
// To the client, it is part of the clause after it.
constexpr bool is_prefix(Verb verb) {
  return verb == Verb::load || verb == Verb::load_divisor || verb == Verb::branch;
}

// A receipt has a bit for each, so that a copy of the request learns what was skipped.
constexpr std::size_t kMaxBranches = 10;
// How far a stored time may be ahead of the primary's date, and that date from another voter's.
constexpr std::int64_t kDateToleranceUs = 100'000;

// A claim is the sequence number of the write that took a name, so it is never used again. 0 is none.
constexpr std::uint64_t kAnyClaim = ~0ULL;
// In the claim of a once, if that or a guard's number needs a book and has none. No claim has this bit, so
// the write is never applied.
constexpr std::uint64_t kLacksBook = 1ULL << 63;
// For a claim that does not say when its name was free.
constexpr std::uint64_t kAnyTime = ~0ULL;
// The offset of a claim whose `since` named no book, as none did before version 6. Its first copy and a
// forget may both be from then, when forgets left no marks.
constexpr std::uint32_t kBareSince = 1;

// The `number` of a patch that is part of the same clause, to the client, as the patch before it.
constexpr std::int64_t kFurtherField = 1;

// EQUALS is for flags, states and tags. It reads eight bytes at a time on the thread that decides every
// write.
constexpr std::size_t kMaxEqualsBytes = 64;
constexpr std::size_t kMostComparedBytes = kMaxEqualsBytes + 1;  // With the zero that ends a text.

struct Clause {
  Verb verb{};
  std::string_view key;      // Or the client's name.
  std::string_view bytes;    // put, set_default, patch, equals.
  std::uint32_t offset = 0;  // patch, equals, and those that read an int64.
  // The delta, the limit, the sequence number, the request number or a token. A set_default gives a value
  // that is shorter than this the rest of its bytes.
  std::int64_t number = 0;
  std::uint64_t claim = 0;  // once, claim, release.
  // A claim from none is refused if the name may have been forgotten after this write.
  std::uint64_t since = kAnyTime;
};

// A client's name, hashed. Two names can be made to have the same.
struct ClientId {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  bool operator==(const ClientId&) const = default;
};
ClientId client_id(std::string_view name);

// Appends one write to `requests`. The caller has checked the limits of base/types.hpp (kMaxWriteBytes counts
// keys and bytes), that once comes only first, that add comes only with it, that forget names another
// client, that each prefix has its clause, and that a branch skips only changes. Any thread.
void encode_write(std::span<const Clause> clauses, Buffer& requests);
// Begins a batch of requests with the user whom the log should name for them.
void encode_user(std::string_view name, Buffer& requests);
// Appends a question that changes nothing: the client's last request number.
void encode_last_once(std::string_view client, Buffer& requests);

enum class Status : std::uint8_t {
  done,          // `number` is the write's sequence number, or the answer to a question.
  guard,         // `clause` (from 0, once included) failed for `reason`.
  out_of_order,  // `number` is the request number expected.
  full,
  different_body,  // The request number was used for another write.
  too_old,         // The request number was used, but its outcome has left the window.
  not_primary,
  unknown,
  fenced,             // The name is held by claim `number`, or by none. No copy of this request was applied.
  fenced_in_doubt,    // The same, but the record does not say whether an earlier copy was applied.
  outdated,           // A claim's `since` has not been given out. The name has no holder at write `number`.
  outdated_in_doubt,  // It is too old instead, so an earlier copy may have been applied and forgotten.
  needs_book,
  layout_changed,  // One of its keys no longer has the layout that the write was built with.
  // These answer a batch that asks about its layouts, or declares new ones. No client sees them.
  confirmed,  // They are in force at write `number`.
  // Its basis is not in force, so nothing was done. With the reason `changed` it is, but its declarer's
  // pattern has been dropped too lately.
  other_layouts,
};

constexpr bool is_internal(Status status) { return status >= Status::confirmed; }

enum class GuardReason : std::uint8_t {
  none,
  missing,
  exists,
  range,  // Past the value's end.
  overflow,
  limit,
  changed,
  discarded,  // UNCHANGED named a number that a recovery discarded,
  future,     // or one that has not been given out yet. Or RECENT found a time that is yet to come.
  text,       // The int64 is eight bytes of text, or the sum would be.
  differs,    // EQUALS.
  importing,  // The key is missing, and an import is unfinished.
  dropped,    // Of the once clause, and only in a receipt: the write was left out as a misfit.
  too_old,    // UNCHANGED named a number so old that the table no longer knows whether it was discarded.
  zero_divisor,
  clock,  // RECENT, while the primary cannot trust its date.
};
std::string_view name(GuardReason reason);

struct Outcome {
  Status status{};
  GuardReason reason{};
  std::uint16_t clause = 0;
  std::uint16_t skipped = 0;  // If it is done: a bit for each of its branches, in order, that skipped.
  bool is_explained = false;  // By the next of its batch's explanations.
  std::uint64_t number = 0;

  bool operator==(const Outcome& other) const {
    return status == other.status && reason == other.reason && clause == other.clause &&
           skipped == other.skipped && number == other.number;
  }
};

}  // namespace tidecast::writes
