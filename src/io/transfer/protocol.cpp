#include "transfer/protocol.hpp"

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'X', 'F', 'E', 'R'};
constexpr std::uint16_t kVersion = 4;

// Both hellos go into the key, so neither end accepts a recording of an earlier connection.
frame::Secret key_of(const frame::Keyring& keys, const Hellos& hellos, Side sender) {
  const Hello& hello = sender == Side::donor ? hellos.donor : hellos.fetcher;
  if (hello.magic != kMagic) fail("the peer does not speak Tidecast's catch-up protocol");
  if (hello.version != kVersion) {
    fail("the peer speaks catch-up version {}, and this node version {}", hello.version, kVersion);
  }
  const frame::Secret* key = keys.find(hello.key_id);
  if (!key) fail("the peer uses a cluster key that is not in this node's key file");
  return frame::derive(*key, sender == Side::donor ? "transfer donor" : "transfer fetcher", bytes_of(hellos));
}

}  // namespace

Hello Hello::draw(const frame::Keyring& keys) {
  Hello hello{kMagic, kVersion, frame::key_id(keys.keys.at(0))};
  fill_unpredictably(hello.random);
  return hello;
}

Messages::Messages(const frame::Keyring& keys, const Hellos& hellos, Side sender)
    : cipher_(key_of(keys, hellos, sender)) {}

void Messages::seal(MessageKind kind, Bytes head, Bytes tail, std::byte* out) {
  const MessageHeader header{kind, static_cast<std::uint32_t>(head.size() + tail.size())};
  store_at(out, header);
  cipher_.seal(count_++, bytes_of(header), {head, tail}, out + sizeof header);
}

void Messages::open(const MessageHeader& header, Bytes sealed, std::byte* out) {
  if (!cipher_.open(count_++, bytes_of(header), sealed, out)) {
    fail("a message is not authentic: it was damaged on the way, or comes from another cluster");
  }
}

}  // namespace tidecast::transfer
