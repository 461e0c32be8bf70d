#pragma once

#include <memory>
#include <optional>

#include "frame/cipher.hpp"
#include "frame/header.hpp"

namespace tidecast::frame {

// What one incarnation's frames are sealed with.
struct Secrets {
  Secret shared;
  std::optional<Secret> voters;  // For the second tag, if both ends are voters.
};

// A frame in the clear. Its header holds its nonce, so it may be sealed twice only if no byte has changed.
struct Letter {
  std::size_t frame_size() const { return frame::frame_size(header.sender, header.body_size); }

  Header header;
  Bytes head, tail;
};

// Seals and opens frames, and chooses no nonce. So each thread may have its own, of the same secrets.
class Sealer {
 public:
  explicit Sealer(const Secrets& secrets);

  void seal(const Letter& letter, MutableBytes out);
  // `rest` follows the header in a frame that is well formed. Decrypts into `body`, and returns the tail.
  // Empty if the frame is not authentic, and then both hold rubbish.
  std::optional<Bytes> open(const Header& header, Bytes rest, std::byte* body, const Landing& landing);

 private:
  Cipher shared_;
  std::optional<Tagger> voters_;
};

}  // namespace tidecast::frame
