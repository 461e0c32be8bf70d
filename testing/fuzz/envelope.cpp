// Each piece is a frame in the clear. It is offered as it is, and then sealed as its own header says.
#include "frame/envelope.hpp"

#include <algorithm>

#include "frame/cipher.hpp"
#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

using frame::Header;

const frame::Secret kKey{std::byte{1}};

bool run(Bytes input) {
  frame::Envelope receiver({{kKey}}, 1, Incarnation{1, 1}, {});
  bool opened = false;
  for (const Buffer& piece : pieces_of(input)) {
    require(!receiver.open(piece), "a frame without a tag is rejected");
    Bytes body = piece;
    const auto header = take<Header>(body);
    if (!header) continue;
    Buffer sealed(frame::frame_size(header->sender, body.size()));
    store_at(sealed.data(), *header);
    const auto secret = [&](const frame::Secret& key) {
      return frame::derive(key, "frame", bytes_of(header->incarnation));
    };
    frame::Cipher(secret(frame::replica_key(kKey)))
        .seal(header->counter, bytes_of(*header), {}, body, &sealed[sizeof(Header)]);
    if (const std::size_t end = sealed.size() - frame::kTagBytes; header->sender < kVoters)
      frame::Tagger(secret(kKey)).tag(header->counter, {Bytes(sealed).first(end)}, &sealed[end]);
    if (const auto message = receiver.open(sealed)) {
      const std::size_t head = message->head_bytes.size();
      require(head <= body.size() && std::ranges::equal(message->head_bytes, body.first(head)) &&
                  std::ranges::equal(message->tail(), body.subspan(head)),
              "a body comes out as it went in");
      require(!receiver.open(sealed), "a frame opens only once");
      // The cipher is assembly, whose reads the address sanitizer does not see.
      const std::uint64_t malformed = receiver.rejections().malformed;
      receiver.open(Bytes(sealed).first(sealed.size() - 1));
      require(receiver.rejections().malformed > malformed, "a short frame does not reach the cipher");
      opened = true;
    }
  }
  return opened;
}

Seeds seeds() {
  Buffer input;
  for (std::uint64_t count = 0; count < 8; count++) {
    const Header header{.ether_type = frame::kEtherTypeBigEndian,
                        .version = static_cast<std::uint8_t>(kOldestFormat),
                        .receiver = kEveryone,
                        .body_size = 4,
                        .key_id = frame::key_id(kKey),
                        .incarnation = {2, count % 6},
                        .counter = count};
    add_piece(input, {bytes_of(header), to_bytes("body")});
  }
  return {input};
}

}  // namespace

const Target kEnvelope{"envelope", run, seeds};

}  // namespace tidecast::fuzz
