#pragma once

#include <initializer_list>
#include <memory>

#include "frame/keys.hpp"

namespace tidecast::frame {

// AES-256-GCM under one key. A nonce must never be used twice with a key.
class Cipher {
 public:
  explicit Cipher(const Secret& key);
  Cipher(Cipher&&) noexcept;
  Cipher& operator=(Cipher&&) noexcept;
  ~Cipher();

  // Writes the encrypted parts, then a tag of kTagBytes, to `out`.
  void seal(std::uint64_t nonce, Bytes clear, std::initializer_list<Bytes> parts, std::byte* out) const;
  // `sealed` ends with its tag. False if it is not authentic, and then `out` holds rubbish.
  [[nodiscard]] bool open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::frame
