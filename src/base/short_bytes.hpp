// Copies and comparisons of keys and small values. Their sizes vary from one to the next, so the branches of
// memcpy and memcmp are often mispredicted. From 8 to 32 bytes these take none: they use four words, which
// overlap as much as they must.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"

namespace tidecast {

// Near enough, up to 24. GCC would turn std::min into branches.
constexpr std::size_t third_of(std::size_t size) { return (size * 11 + 11) / 32; }

// Returns the end of the copy.
[[gnu::always_inline]] inline std::byte* copy_short(Bytes from, std::byte* to) {
  const std::size_t last = from.size() - 8;
  if (last > 24) return std::copy(from.begin(), from.end(), to);
  const auto copy_word = [&](std::size_t at) { store_at(to + at, load<std::uint64_t>(from.data() + at)); };
  copy_word(0);
  copy_word(third_of(last));
  copy_word(last - third_of(last));
  copy_word(last);
  return to + from.size();
}

[[gnu::always_inline]] inline bool equal_short(std::string_view left, std::string_view right) {
  const std::size_t last = left.size() - 8;
  if (left.size() != right.size() || last > 24) return left == right;
  const auto differ = [&](std::size_t at) {
    return load<std::uint64_t>(to_bytes(left).data() + at) ^ load<std::uint64_t>(to_bytes(right).data() + at);
  };
  return (differ(0) | differ(third_of(last)) | differ(last - third_of(last)) | differ(last)) == 0;
}

}  // namespace tidecast
