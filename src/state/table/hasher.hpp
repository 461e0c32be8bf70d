#pragma once

#include <bit>

#include "table/racy.hpp"

namespace tidecast::table {

// Hashes keys with rounds of AES, under round keys that come from the cluster's secret. It lies in the
// table's header. A hash that is taken while the secret changes is of no meaning.
class Hasher {
 public:
  // The default compares a byte at a time.
  bool operator==(const Hasher& other) const { return std::memcmp(this, &other, sizeof other) == 0; }
  SlotSecret secret() const { return secret_; }
  void set_secret(SlotSecret secret) {
    secret_ = secret;
    store_at(start_.data(), encrypt(0, kRoundKeys));
    store_at(salt_.data(), encrypt(1, kRoundKeys));
  }

  // Whether its round keys still come from its secret.
  bool is_sound() const {
    const auto holds = [&](const Block& key, std::uint64_t number) {
      return std::bit_cast<std::array<std::uint64_t, 2>>(peek_block(key.data())) ==
             encrypt(number, kRoundKeys);
    };
    return holds(start_, 0) && holds(salt_, 1);
  }

  // Two rounds lie between any two inputs, the size included, so what it takes for one to cancel another
  // depends on the secret.
  [[gnu::always_inline]] std::uint64_t hash(Space space, std::string_view bytes) const {
    const __m128i salt = peek_block(salt_.data());
    const auto sizes = static_cast<int>(2 * bytes.size() + static_cast<std::size_t>(space));
    __m128i state = _mm_cvtsi32_si128(sizes) ^ peek_block(start_.data());
    if (is_usual_key(bytes.size())) [[likely]] {
      const std::array at = word_offsets(bytes.size());
      state = absorb(state, salt, block(bytes, at[0], at[1]));
      state = absorb(state, salt, block(bytes, at[2], at[3]));
      state = absorb(state, salt, block(bytes, at[4], at[5]));
    } else {
      state = absorb_unusual(state, salt, bytes);
    }
    return _mm_cvtsi128_si64(absorb(_mm_aesenc_si128(state, salt), salt, salt));
  }

  // A code that only the secret's holder can compute, and that is safe to show. `first` is below 2^63.
  std::uint64_t sign(std::uint64_t first, std::uint64_t second) const {
    return encrypt(second, first).front();
  }

 private:
  using Block = std::array<std::byte, sizeof(__m128i)>;
  static constexpr std::uint64_t kRoundKeys = 1ULL << 63;  // Keeps their inputs apart from those of sign().

  [[gnu::always_inline]] static __m128i block(std::string_view bytes, std::size_t low, std::size_t high) {
    return _mm_set_epi64x(load<std::int64_t>(to_bytes(bytes).data() + high),
                          load<std::int64_t>(to_bytes(bytes).data() + low));
  }
  [[gnu::always_inline]] static __m128i absorb(__m128i state, __m128i salt, __m128i next) {
    return _mm_aesenc_si128(_mm_aesenc_si128(state, salt), next);
  }

  [[gnu::noinline]] static __m128i absorb_unusual(__m128i state, __m128i salt, std::string_view bytes) {
    if (bytes.size() < sizeof(Word)) {
      std::int64_t word = 0;
      for (const unsigned char byte : bytes) word = word << 8 | byte;
      return absorb(state, salt, _mm_cvtsi64_si128(word));
    }
    const std::size_t last = bytes.size() - sizeof(Block);
    for (std::size_t at = 0; at < last; at += sizeof(Block))
      state = absorb(state, salt, block(bytes, at, at + sizeof(Word)));
    return absorb(state, salt, block(bytes, last, last + sizeof(Word)));
  }

  // As many rounds as AES-128 has, each under the secret and the round's number.
  std::array<std::uint64_t, 2> encrypt(std::uint64_t low, std::uint64_t high) const {
    constexpr int kRounds = 10;
    const __m128i key = peek_block(bytes_of(secret_).data());
    __m128i state = _mm_set_epi64x(static_cast<std::int64_t>(high), static_cast<std::int64_t>(low)) ^ key;
    for (int round = 1; round <= kRounds; ++round)
      state = _mm_aesenc_si128(state, key ^ _mm_cvtsi32_si128(round));
    return std::bit_cast<std::array<std::uint64_t, 2>>(state);
  }

  alignas(__m128i) SlotSecret secret_;
  Block start_{};
  Block salt_{};
};

}  // namespace tidecast::table
