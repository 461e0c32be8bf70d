#include "transfer/protocol.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'X', 'F', 'E', 'R'};
constexpr std::uint16_t kVersion = 7;

frame::Secret key_of(const frame::Keyring& keys, const Hello& hello) {
  if (hello.magic != kMagic) fail("the peer does not speak Tidecast's catch-up protocol");
  if (hello.version != kVersion) {
    fail("the peer speaks catch-up version {}, and this node version {}", hello.version, kVersion);
  }
  const frame::Secret* key = keys.find(hello.key_id);
  if (!key) fail("the peer uses a cluster key that is not in this node's key file");
  return *key;
}

frame::Secret secret_of(const frame::Keyring& keys, const frame::Secret& key, const Hellos& hellos,
                        Side sender) {
  const bool is_for_voter = hellos.fetcher.is_voter != 0;
  if (is_for_voter && keys.is_replicas) fail("a voter catches up only from another voter");
  return frame::derive(is_for_voter || keys.is_replicas ? key : frame::replica_key(key),
                       sender == Side::donor ? "transfer donor" : "transfer fetcher", bytes_of(hellos));
}

}  // namespace

Hello Hello::draw(const frame::Keyring& keys) {
  Hello hello{kMagic, kVersion, keys.ids().at(0), !keys.is_replicas};
  fill_unpredictably(hello.random);
  return hello;
}

// Both hellos go into the cipher's key, so neither end accepts a recording of an earlier connection.
Messages::Messages(const frame::SharedKeyring& keys, const Hellos& hellos, Side sender)
    : keys_(keys),
      checked_(keys.shared().get()),
      donors_key_(key_of(*checked_, hellos.donor)),
      fetchers_key_(key_of(*checked_, hellos.fetcher)),
      cipher_(secret_of(*checked_, sender == Side::donor ? donors_key_ : fetchers_key_, hellos, sender)) {}

void Messages::require_keys() {
  keys_.shared().renew(checked_);
  for (const frame::Secret& key : {donors_key_, fetchers_key_}) {
    if (std::ranges::count(checked_->keys, key) == 0)
      fail("the connection was opened with a cluster key that has since been removed");
  }
}

void Messages::seal(MessageKind kind, Bytes head, Bytes tail, std::byte* out) {
  require_keys();
  const MessageHeader header{kind, static_cast<std::uint32_t>(head.size() + tail.size())};
  store_at(out, header);
  cipher_.seal(count_++, bytes_of(header), head, tail, out + sizeof header);
}

void Messages::open(const MessageHeader& header, Bytes sealed, std::byte* out) {
  require_keys();
  if (!cipher_.open(count_++, bytes_of(header), sealed, out)) {
    fail("a message is not authentic: it was damaged on the way, or comes from another cluster");
  }
}

}  // namespace tidecast::transfer
