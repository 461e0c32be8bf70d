// The checksums that the libraries' requests and replies carry, for both ends of a connection.
//
// A request's first word is '#', a tag and a sum, of eight hex digits each. The sum is the CRC32C of the
// request's bytes after that word, xor the tag. Each reply to it is followed by a bulk string of eight hex
// digits: the CRC32C of that reply's bytes, xor the tag. A client counts its tags up, so a reply that a proxy
// has added or lost answers no other request.
#pragma once

#include <immintrin.h>

#include <optional>

#include "base/resp_framing.hpp"

namespace tidecast {

// Continued from `crc`. Most messages are too short to repay the call of a library, and clients link none.
inline std::uint32_t message_crc(std::string_view bytes, std::uint32_t crc = 0) {
  std::uint64_t state = ~crc;
  for (; bytes.size() >= 8; bytes.remove_prefix(8))
    state = _mm_crc32_u64(state, load<std::uint64_t>(to_bytes(bytes).data()));
  const std::byte* const rest = to_bytes(bytes).data();
  const std::size_t left = bytes.size();
  if ((left & 4) != 0) state = _mm_crc32_u32(state, load<std::uint32_t>(rest));
  if ((left & 2) != 0) state = _mm_crc32_u16(state, load<std::uint16_t>(rest + (left & 4)));
  if ((left & 1) != 0) state = _mm_crc32_u8(state, bytes.back());
  return ~state;
}

// Eight of them, in the order in which they are sent.
inline std::uint64_t hex_digits(std::uint32_t number) {
  const std::uint64_t nibbles = __builtin_bswap64(_pdep_u64(number, 0x0f0f'0f0f'0f0f'0f0f));
  const std::uint64_t letters = (nibbles + 0x0606'0606'0606'0606) >> 4 & 0x0101'0101'0101'0101;
  return nibbles + 0x3030'3030'3030'3030 + letters * ('a' - '9' - 1);
}

inline std::optional<std::uint32_t> from_hex_digits(const char* at) {
  const auto digits = load<std::uint64_t>(reinterpret_cast<const std::byte*>(at));
  const std::uint64_t nibbles = (digits & 0x0f0f'0f0f'0f0f'0f0f) + 9 * (digits >> 6 & 0x0101'0101'0101'0101);
  const auto number =
      static_cast<std::uint32_t>(_pext_u64(__builtin_bswap64(nibbles), 0x0f0f'0f0f'0f0f'0f0f));
  return hex_digits(number) == digits ? std::optional(number) : std::nullopt;
}

inline char* put_hex_digits(char* at, std::uint32_t number) {
  store_at(reinterpret_cast<std::byte*>(at), hex_digits(number));
  return at + 8;
}

// What a request's first word says of the rest.
struct RequestSum {
  static constexpr std::string_view kStart = "$17\r\n#";
  static constexpr std::size_t kFramedBytes = kStart.size() + 16 + 2;

  std::uint32_t tag = 0;
  std::uint32_t crc = 0;
  std::uint32_t rest_starts = 0;  // In the request.

  // From the start of a request.
  static std::optional<RequestSum> of(std::string_view request) {
    const std::size_t start = request.substr(0, kMostRespFraming).find('\n') + 1;
    const std::string_view word = request.substr(start, kFramedBytes);
    if (!request.starts_with('*') || word.size() < kFramedBytes || !word.starts_with(kStart))
      return std::nullopt;
    const auto tag = from_hex_digits(&word[kStart.size()]), sum = from_hex_digits(&word[kStart.size() + 8]);
    if (!tag || !sum) return std::nullopt;
    return RequestSum{*tag, *sum ^ *tag, static_cast<std::uint32_t>(start + kFramedBytes)};
  }

  char* put(char* at) const {
    at = std::copy(kStart.begin(), kStart.end(), at);
    return put_line_end(put_hex_digits(put_hex_digits(at, tag), crc ^ tag));
  }
};

constexpr std::size_t kReplySumBytes = 14;

inline char* put_reply_sum(char* at, std::uint32_t crc, std::uint32_t tag) {
  return put_line_end(put_hex_digits(std::copy_n("$8\r\n", 4, at), crc ^ tag));
}

// A node says this, with no sum, and closes the connection.
constexpr std::string_view kDamagedRequest = "ERR a request does not match its checksum";

}  // namespace tidecast
