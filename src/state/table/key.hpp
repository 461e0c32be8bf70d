#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::table {

// Clients see only `user`. The store keeps its own replicated state (ONCE records) in `system`.
enum class Space : std::uint8_t { user, system };

[[gnu::noinline]] inline std::uint64_t hash_long_key(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

[[gnu::flatten]] inline std::uint64_t hash_key(Space space, std::string_view bytes) {
  const auto seed = static_cast<std::uint64_t>(space);
  // The same hash both ways. Told that a key is short, the compiler inlines only those few instructions.
  if (bytes.size() <= 16) return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  return hash_long_key(bytes, seed);
}

struct Key {
  Key() = default;
  Key(Space key_space, std::string_view key_bytes)
      : space(key_space), bytes(key_bytes), hash(hash_key(space, bytes)) {}
  // With a hash that the other constructor computed earlier, in any process.
  Key(Space key_space, std::string_view key_bytes, std::uint64_t key_hash)
      : space(key_space), bytes(key_bytes), hash(key_hash) {}

  Space space = Space::user;
  std::string_view bytes;
  std::uint64_t hash = 0;
};

struct Entry {
  Bytes value;
  Sequence written;
};

}  // namespace tidecast::table
