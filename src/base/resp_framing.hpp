// RESP's framing, for the server, the client library and the benchmark. Each function writes at `at`, and
// returns where it stopped. The caller provides room for the contents and kMostRespFraming.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <string_view>

#include "base/short_bytes.hpp"

namespace tidecast {

constexpr std::size_t kMostRespDigits = 20;
// The most that any value adds to its contents.
constexpr std::size_t kMostRespFraming = kMostRespDigits + 5;

inline char* put_line_end(char* at) { return std::copy_n("\r\n", 2, at); }

// An integer, or the size of an array, a map or a bulk string.
inline char* put_resp_header(char* at, char type, std::integral auto number) {
  *at++ = type;
  return put_line_end(std::to_chars(at, at + kMostRespDigits, number).ptr);
}

// Most are under 100 bytes, and those take no branch on their size.
[[gnu::always_inline]] inline char* put_resp_bulk(char* at, std::string_view bytes) {
  const std::size_t size = bytes.size();
  if (size >= 100) {
    at = put_resp_header(at, '$', size);
  } else {
    *at++ = '$';
    *at = static_cast<char>('0' + size / 10);
    at += size >= 10;
    *at++ = static_cast<char>('0' + size % 10);
    at = put_line_end(at);
  }
  copy_short(to_bytes(bytes), reinterpret_cast<std::byte*>(at));
  return put_line_end(at + size);
}

// A number as a word of a command. Its contents take up to kMostRespDigits.
inline char* put_resp_digits(char* at, std::int64_t number) {
  std::array<char, kMostRespDigits> digits;
  return put_resp_bulk(at, {digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr});
}

}  // namespace tidecast
