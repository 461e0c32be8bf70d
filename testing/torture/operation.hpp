// What a history is made of. All times are the recorder's own.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "torture/keys.hpp"

namespace tidecast::torture {

enum class Verb : std::uint32_t {
  put,
  put_default,
  remove,
  patch,
  add,
  at_most,
  at_least,
  unchanged,
  absent,
  equals,
  // These compare with the int64 of the key `number`, at the offset `size`.
  at_most_key,
  at_least_key,
  // For these, `size` is a set of fields, and `number` is the seed of them all.
  put_fields,
  default_fields,
  patch_fields,
  equals_field,
};

const char* name_of(Verb verb);

struct Clause {
  Verb verb{};
  Key key = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;   // Of the value, the patch or the bytes compared.
  std::int64_t number = 0;  // The seed of those bytes, or the delta, the bound or the sequence number.
};

// The bytes of a value that a read asks for.
struct Part {
  static constexpr std::uint32_t kAll = UINT32_MAX;

  Key key = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = kAll;

  bool is_whole() const { return offset == 0 && length == kAll; }
  auto operator<=>(const Part&) const = default;
};

// A digest of what came back for a part.
struct Sighting : Part {
  static constexpr std::int32_t kMissing = -1;

  std::int32_t size = kMissing;
  std::int64_t leading = 0;  // The first eight bytes.
  std::uint64_t hash = 0;

  static Sighting of(const Part& part, std::optional<std::string_view> bytes);
  bool operator==(const Sighting&) const = default;
};

enum class Promise : std::uint32_t {
  durable,
  replay,
  atomic,
  fresh,
  read_after,
  linearizable,
  unique_numbers,
  quorum,
  once,
  epochs,
  protocol,
  recovers,
  survives,
  useful,
  fenced,
  listing,
  one_cluster,
  feed,
  confirmed,
  one_site,
  promotion,
};

const char* text_of(Promise promise);

enum class Kind : std::uint32_t {
  begin,         // `detail` is the staleness bound in microseconds.
  acknowledged,  // A write.
  guarded,       // A write that was refused, because clause number `detail` failed.
  unknown,       // A session's write that got no answer.
  read,
  final_read,
  refusals,   // `detail` reads were refused.
  fault,      // `text` says which.
  remark,     // `text` helps to follow the faults.
  no_quorum,  // From `sent` to `done`, no primary had two standbys.
  outage,     // Between `sent` and `done`, three voters may have been lost at once.
  complaint,  // A client saw for itself that the Promise `detail` was broken, as `text` says.
  horizon,    // Everything sent before `sent` is earlier in the history.
  end,
  claim,    // The rivals' name was taken, and `sequence` is the claim.
  listing,  // Of the keys whose numbers begin with the digits of `detail`. `sequence` is its pages' highest.
  // These two are of a consumer of the keys that is_fed() by `detail`.
  feed_start,  // Its snapshot.
  delivery,    // The values that the write `sequence` left. With none, it only marks progress.
  mirror_read,
};

struct Facts {
  static constexpr std::uint32_t kGroupPage = 1;  // The `detail` of a read that was a find.

  Kind kind{};
  std::uint16_t node = 0;
  std::uint16_t local = 0;  // 1 for a read through the local reader.
  std::uint32_t client = 0;
  std::uint32_t detail = 0;
  std::uint64_t request = 0;
  std::uint64_t sequence = 0;  // The number returned.
  std::uint64_t after = 0;     // The number that a read passed, or the claim that a write was sent under.
  Instant sent;                // For a write: before the first try that may have been applied.
  Instant done;
};

struct Operation : Facts {
  std::vector<Clause> clauses;
  std::vector<Sighting> sightings;
  std::string text;
};

Operation complaint(Promise promise, std::string text);

// One line each, with times in seconds.
std::string describe(const Facts& facts);
std::string describe(const Operation& operation);
std::string describe(const Sighting& sighting);

// A broken promise, with the operations that show it.
struct Violation {
  Promise promise;
  std::vector<std::string> evidence;
};

}  // namespace tidecast::torture
