#include "base/binary_frames.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidecast::binary {

[[gnu::flatten]] std::uint64_t hash_of(std::string_view clauses) {
  return XXH3_64bits(clauses.data(), clauses.size());
}

}  // namespace tidecast::binary
