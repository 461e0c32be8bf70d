// Two uses of AES-256, each under keys that come from one secret. A nonce must never be used twice with a
// secret, and a secret serves only one of the two.
//
// Each run of kNoncesPerKey nonces has its own key, so no key covers more than RFC 8446 allows. Nonces may
// come in any order. They cost least in two rising series, one with the top bit set, since each series keeps
// its newest key. Any other key takes one fixed step to make, with no allocation or lock.
#pragma once

#include <initializer_list>
#include <memory>
#include <optional>

#include "frame/keys.hpp"
#include "frame/landing.hpp"

namespace tidecast::frame {

// OCB (RFC 7253), which encrypts and authenticates in one pass. See journal/wide-cipher.md.
class Cipher {
 public:
  static constexpr std::uint64_t kNoncesPerKey = 1 << 20;
  // What one nonce may seal, for a key to seal at most 2^38 bytes.
  static constexpr std::size_t kMaxBytes = (std::uint64_t{1} << 38) / kNoncesPerKey;

  explicit Cipher(const Secret& secret);
  Cipher(Cipher&&) noexcept;
  Cipher& operator=(Cipher&&) noexcept;
  ~Cipher();

  // Writes `head` and `tail`, encrypted, and then a tag of kTagBytes to `out`.
  void seal(std::uint64_t nonce, Bytes clear, Bytes head, Bytes tail, std::byte* out);
  // `sealed` ends with its tag. False if it is not authentic, and then `out` holds rubbish and nothing
  // else has changed.
  [[nodiscard]] bool open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out);
  // The same, but what follows the first `head_size` bytes goes where `landing` says, and is returned.
  [[nodiscard]] std::optional<Bytes> open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out,
                                          std::size_t head_size, const Landing& landing);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// GMAC: a tag of bytes that stay as they are.
class Tagger {
 public:
  explicit Tagger(const Secret& secret);
  Tagger(Tagger&&) noexcept;
  Tagger& operator=(Tagger&&) noexcept;
  ~Tagger();

  void tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, std::byte* out);
  [[nodiscard]] bool has_tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, Bytes tag);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::frame
