// RESP's framing, for the server, the client library and the benchmark. Each function writes at `at`, and
// returns where it stopped. The caller provides room for the contents and kMostRespFraming.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/short_bytes.hpp"

namespace tidecast {

constexpr std::size_t kMostRespDigits = 20;
// The most that any value adds to its contents.
constexpr std::size_t kMostRespFraming = kMostRespDigits + 5;

inline char* put_line_end(char* at) { return std::copy_n("\r\n", 2, at); }

// The eight digits of a number under 10^8, one in each byte and the first in the lowest.
inline std::uint64_t split_digits(std::uint64_t number) {
  if (const auto few = static_cast<std::uint16_t>(number); number < 1000)  // Offsets and counts.
    return static_cast<std::uint64_t>(few / 100 | few / 10 % 10 << 8 | few % 10 << 16) << 40;
  const std::uint64_t fours = number / 10'000 | number % 10'000 << 32;
  const std::uint64_t hundreds = fours * 10'486 >> 20 & 0x0000007f'0000007f;
  const std::uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  const std::uint64_t tens = twos * 103 >> 10 & 0x000f'000f'000f'000f;
  return tens | (twos - 10 * tens) << 8;
}

// As std::to_chars, which has two loops over the digits. It may use all of kMostRespDigits.
[[gnu::always_inline]] inline char* put_decimal(char* at, std::integral auto number) {
  constexpr std::uint64_t kEight = 100'000'000, kZeros = 0x3030'3030'3030'3030;
  const bool is_negative = std::cmp_less(number, 0);
  const std::uint64_t size = (static_cast<std::uint64_t>(number) ^ -std::uint64_t{is_negative}) + is_negative;
  if (size >= kEight * kEight) return std::to_chars(at, at + kMostRespDigits, number).ptr;
  *at = '-';
  at += is_negative;
  const std::uint64_t head = split_digits(size < kEight ? size : size / kEight);
  const int zeros = std::countr_zero(head | 1ULL << 56) / 8;
  store_at(reinterpret_cast<std::byte*>(at), (head | kZeros) >> 8 * zeros);
  at += 8 - zeros;
  if (size < kEight) return at;
  store_at(reinterpret_cast<std::byte*>(at), split_digits(size % kEight) | kZeros);
  return at + 8;
}

// An integer, or the size of an array, a map or a bulk string.
inline char* put_resp_header(char* at, char type, std::integral auto number) {
  *at++ = type;
  return put_line_end(put_decimal(at, number));
}

// For a size under 100, with no branch on it.
inline char* put_short_bulk_header(char* at, unsigned size) {
  *at++ = '$';
  *at = static_cast<char>('0' + size / 10);
  at += size >= 10;
  *at++ = static_cast<char>('0' + size % 10);
  return put_line_end(at);
}

[[gnu::always_inline]] inline char* put_resp_bulk(char* at, std::string_view bytes) {
  const std::size_t size = bytes.size();
  at = size < 100 ? put_short_bulk_header(at, size) : put_resp_header(at, '$', size);
  copy_short(to_bytes(bytes), reinterpret_cast<std::byte*>(at));
  return put_line_end(at + size);
}

// A number as a word of a command. Its contents take up to kMostRespDigits.
[[gnu::always_inline]] inline char* put_resp_digits(char* at, std::int64_t number) {
  const bool is_long = number > 999'999'999 || number < -99'999'999;
  char* const start = at + 4 + is_long;
  char* const end = put_decimal(start, number);
  put_short_bulk_header(at, end - start);
  return put_line_end(end);
}

}  // namespace tidecast
