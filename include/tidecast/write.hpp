// One atomic write, and what became of it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tidecast/sequence_number.hpp"

namespace tidecast {

namespace client {
class Pipeline;
}

// Clauses that run in order, all or none. It copies its arguments. The node checks the limits on size.
class Write {
 public:
  Write() = default;
  Write(const Write&) = default;
  Write& operator=(const Write&) = default;
  // These leave `other` empty, and ready to be filled again.
  Write(Write&& other) noexcept;
  Write& operator=(Write&& other) noexcept;

  Write& put(std::string_view key, std::string_view value);
  // Sets the value only if the key is missing.
  Write& put_default(std::string_view key, std::string_view value);
  Write& remove(std::string_view key);
  Write& patch(std::string_view key, std::uint32_t offset, std::string_view bytes);
  // As put(), put_default() and patch(), for the int64 that add() and the guards work on.
  Write& put_int(std::string_view key, std::int64_t value);
  Write& put_default_int(std::string_view key, std::int64_t value);
  Write& patch_int(std::string_view key, std::uint32_t offset, std::int64_t value);
  // Adds to the little-endian int64 at `offset`.
  Write& add(std::string_view key, std::uint32_t offset, std::int64_t delta);

  // Guards. Each sees what the earlier clauses left.
  Write& at_most(std::string_view key, std::uint32_t offset, std::int64_t most);
  Write& at_least(std::string_view key, std::uint32_t offset, std::int64_t least);
  // The same, against the int64 that `bound_key` holds when the write is decided.
  Write& at_most_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                     std::uint32_t bound_offset);
  Write& at_least_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                      std::uint32_t bound_offset);
  Write& equals(std::string_view key, std::uint32_t offset, std::string_view bytes);  // Up to 64 of them.
  Write& unchanged(std::string_view key, SequenceNumber sequence);
  Write& absent(std::string_view key);

  // Keeps the memory, so that a loop allocates nothing.
  Write& clear();

 private:
  friend class client::Pipeline;

  template <class... Words>
  Write& clause(Words... words);

  std::string encoded_;  // The first `size_` bytes are in use.
  std::size_t size_ = 0;
  std::size_t words_ = 0;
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

  explicit operator bool() const { return status == Status::applied; }
};

// The eight bytes that add(), at_most() and at_least() work on.
std::string encode_int64(std::int64_t number);
// Throws std::out_of_range if the value is too short, and std::invalid_argument if those eight bytes are all
// text.
std::int64_t int64_at(std::string_view value, std::size_t offset = 0);

}  // namespace tidecast
