// One atomic write, and what became of it.
#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tidecast/fields.hpp"
#include "tidecast/sequence_number.hpp"

namespace tidecast {

class Write;
namespace client {
std::string_view clauses_of(const Write& write);
}

// What a write gives one field: an integer, or else text or bytes.
struct NamedValue {
  NamedValue(std::string_view field, std::string_view text_or_bytes) : name(field), data(text_or_bytes) {}
  // No fraction is cut off, and no large unsigned number wraps round.
  template <std::integral Integer>
  NamedValue(std::string_view field, Integer integer)
      : name(field), number(integer > 0 && static_cast<std::int64_t>(integer) < 0 ? INT64_MAX : integer) {}

  std::string_view name;
  std::optional<std::int64_t> number;
  std::string_view data;
};

// Clauses that run in order, all or none. It copies its arguments. The node checks the limits on size.
class Write {
 public:
  Write() = default;
  Write(const Write&) = default;
  Write& operator=(const Write&) = default;
  // These leave `other` empty, and ready to be filled again.
  Write(Write&& other) noexcept;
  Write& operator=(Write&& other) noexcept;

  using Values = std::span<const NamedValue>;

  // For keys with a layout. put_fields() names every field, but may leave out those that were added last.
  Write& put_fields(std::string_view key, Values values);
  // Makes the record if the key is missing, and otherwise gives it only the fields that it lacks.
  Write& put_default_fields(std::string_view key, Values values);
  Write& patch_fields(std::string_view key, Values values);
  Write& put_fields(std::string_view key, std::initializer_list<NamedValue> values) {
    return put_fields(key, Values(values));
  }
  Write& put_default_fields(std::string_view key, std::initializer_list<NamedValue> values) {
    return put_default_fields(key, Values(values));
  }
  Write& patch_fields(std::string_view key, std::initializer_list<NamedValue> values) {
    return patch_fields(key, Values(values));
  }
  // For a layout that is one number, whose field is called "value".
  Write& put_int(std::string_view key, std::int64_t value);
  Write& put_default_int(std::string_view key, std::int64_t value);
  // For an INT field.
  Write& patch_int(std::string_view key, std::string_view field, std::int64_t value);
  Write& add(std::string_view key, std::string_view field, std::int64_t delta);
  // Adds what a field of `source` holds, multiplied by `times`. The second form then divides by a field of
  // `over`, and rounds towards zero.
  Write& add_key(std::string_view key, std::string_view field, std::string_view source,
                 std::string_view source_field, std::int64_t times);
  Write& add_key(std::string_view key, std::string_view field, std::string_view source,
                 std::string_view source_field, std::int64_t times, std::string_view over,
                 std::string_view over_field);

  // For keys with no layout.
  Write& put(std::string_view key, std::string_view value);
  // Sets the value only if the key is missing.
  Write& put_default(std::string_view key, std::string_view value);
  // It may also lie within a BYTES field.
  Write& patch(std::string_view key, std::uint32_t offset, std::string_view bytes);
  Write& remove(std::string_view key);

  // Guards. Each sees what the earlier clauses left.
  Write& at_most(std::string_view key, std::string_view field, std::int64_t most);
  Write& at_least(std::string_view key, std::string_view field, std::int64_t least);
  // The same, against what a field of `bound_key` holds when the write is decided.
  Write& at_most_key(std::string_view key, std::string_view field, std::string_view bound_key,
                     std::string_view bound_field);
  Write& at_least_key(std::string_view key, std::string_view field, std::string_view bound_key,
                      std::string_view bound_field);
  Write& equals(std::string_view key, std::string_view field, std::int64_t value);
  Write& equals(std::string_view key, std::string_view field, std::string_view text_or_bytes);
  Write& equals(std::string_view key, std::uint32_t offset, std::string_view bytes);  // Up to 64 of them.
  Write& unchanged(std::string_view key, SequenceNumber sequence);
  Write& absent(std::string_view key);
  Write& exists(std::string_view key);
  // The field holds microseconds since 1970, and is no older than `age` when the primary decides the write.
  Write& recent(std::string_view key, std::string_view field, std::chrono::microseconds age);

  // IF: a guard must follow. Unless that holds, the `count` changes after it are skipped, and the write goes
  // on. It counts as one clause with its guard.
  Write& only_if(std::uint32_t count);

  // An INT field's exact offset may stand for its name.
  Write& patch_int(std::string_view key, std::uint32_t offset, std::int64_t value);
  Write& add(std::string_view key, std::uint32_t offset, std::int64_t delta);
  Write& at_most(std::string_view key, std::uint32_t offset, std::int64_t most);
  Write& at_least(std::string_view key, std::uint32_t offset, std::int64_t least);
  Write& at_most_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                     std::uint32_t bound_offset);
  Write& at_least_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                      std::uint32_t bound_offset);

  // Any clauses, as the words that follow WRITE in docs/reference/commands.md.
  Write& clauses(std::span<const std::string_view> words);

  // Keeps the memory, so that a loop allocates nothing.
  Write& clear();

 private:
  friend std::string_view client::clauses_of(const Write& write);

  template <class... Words>
  Write& clause(Words... words);
  char* room(std::size_t bytes);

  std::string encoded_;  // The first `size_` bytes are in use.
  std::size_t size_ = 0;
};

// What a failed clause was looking at. Its views last as long as it does.
struct Explanation {
  std::string_view key;
  // Its name is the field, the digits of an offset, or empty. It is missing unless a comparison failed.
  FieldValue found;
  std::optional<std::string_view> bound_key;  // If the bound was a stored one, whose field is then its name.
  FieldValue bound;
};

struct Outcome {
  enum class Status : std::uint8_t {
    applied,
    guard_failed,  // This uses up the request number, like `applied`. The rest do not.
    full,          // The table has no room.
    rejected,      // `reason` is the node's error.
    skipped,       // It was pipelined behind a write that was `full` or `rejected`.
    unknown,       // Refused, but a copy sent on a lost connection may be applied, or may have been.
    fenced,        // Another client has claimed this name. Every later write of this client is fenced too.
  };

  Status status = Status::applied;
  std::uint32_t clause = 0;   // Which guard failed, counting the Write's clauses from 0.
  std::uint64_t request = 0;  // Its number among this client's writes.
  SequenceNumber sequence{};  // When applied.
  std::string reason;         // For a guard, one word such as "limit" or "missing".
  // For a guard. Null if the reply to the write's first copy was lost, since only the log then has it.
  std::shared_ptr<const Explanation> explanation;
  std::uint32_t skipped_ifs = 0;  // When applied: bit n is set if the write's nth only_if() skipped, from 0.

  explicit operator bool() const { return status == Status::applied; }
};

}  // namespace tidecast
