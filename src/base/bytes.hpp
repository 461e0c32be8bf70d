// Views of raw bytes, and plain structs copied to and from them. Every format is little-endian.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace tidecast {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;
using Buffer = std::vector<std::byte>;

// A type without padding, whose bytes are its encoding.
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

inline Bytes to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <Plain T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <Plain T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <Plain T>
void store_at(std::byte* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

// Takes a T off the front of `bytes`. Empty if they are too few.
template <Plain T>
std::optional<T> take(Bytes& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  const T value = load<T>(bytes.data());
  bytes = bytes.subspan(sizeof(T));
  return value;
}

// `to` has room. GCC 12 makes std::ranges::copy of constant bytes a loop over single bytes.
inline void copy_bytes(Bytes from, MutableBytes to) { std::copy(from.begin(), from.end(), to.begin()); }

inline void append(Buffer& to, Bytes bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

}  // namespace tidecast
