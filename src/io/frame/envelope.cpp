#include "frame/envelope.hpp"

#include <limits>

#include "base/error.hpp"
#include "frame/contact.hpp"

namespace tidecast::frame {
namespace {

constexpr std::size_t kMaxBodyBytes = std::numeric_limits<decltype(Header::body_size)>::max();

Cipher cipher_of(const Secret& cluster_key, Incarnation incarnation) {
  return Cipher(derive(cluster_key, "frame", bytes_of(incarnation)));
}

// Every version keeps its EtherType and its version byte in the same place.
bool is_other_version(Bytes frame) {
  return frame.size() > offsetof(Header, version) &&
         load<std::uint16_t>(&frame[offsetof(Header, ether_type)]) == kEtherTypeBigEndian &&
         load<std::uint8_t>(&frame[offsetof(Header, version)]) != kVersion;
}

// `rest` is what follows the header.
bool is_well_formed(const Header& header, Bytes rest) {
  return header.ether_type == kEtherTypeBigEndian && header.sender < kMaxNodes &&
         (header.receiver < kMaxNodes || header.receiver == kEveryone) &&
         header.body_size + kTagBytes <= rest.size();
}

std::nullopt_t reject(std::uint64_t& count) {
  ++count;
  return std::nullopt;
}

}  // namespace

struct Envelope::State {
  struct ClusterKey {
    std::uint16_t id;
    Secret secret;
  };

  State(const Keyring& ring, NodeId node, Incarnation incarnation, Mac mac)
      : cipher(cipher_of(ring.keys.at(0), incarnation)) {
    for (const Secret& key : ring.keys) keys.push_back({key_id(key), key});
    next = {.source = mac,
            .ether_type = kEtherTypeBigEndian,
            .version = kVersion,
            .sender = node,
            .key_id = keys.front().id,
            .incarnation = incarnation};
  }

  // Decrypts into `body`, and returns the sender's session. Null, with nothing remembered, if not authentic.
  Contact::Session* authenticate(const Header& header, Bytes sealed) {
    Contact::Session* known =
        header.sender < contacts.size() ? contacts[header.sender].find(header.incarnation) : nullptr;
    if (known != nullptr) [[likely]]
      return known->cipher.open(header.counter, bytes_of(header), sealed, body.data()) ? known : nullptr;

    const auto key = std::ranges::find(keys, header.key_id, &ClusterKey::id);
    if (key == keys.end()) return nullptr;
    Cipher theirs = cipher_of(key->secret, header.incarnation);
    if (!theirs.open(header.counter, bytes_of(header), sealed, body.data())) return nullptr;
    if (header.sender >= contacts.size()) contacts.resize(header.sender + 1);
    return contacts[header.sender].add(header.incarnation, std::move(theirs));
  }

  // Whether the frame is authentic once its version byte is put right: damaged, then, and not foreign.
  bool is_ours_but_for_version(Bytes frame) {
    std::optional<Header> header = take<Header>(frame);
    if (!header || !is_well_formed(*header, frame)) return false;
    header->version = kVersion;
    return authenticate(*header, frame.first(header->body_size + kTagBytes)) != nullptr;
  }

  Header next;  // Of the next frame to seal.
  Cipher cipher;
  std::vector<ClusterKey> keys;
  std::vector<Contact> contacts;  // By node number.
  Rejections rejections;
  alignas(kCacheLine) std::array<std::byte, kMaxBodyBytes> body;
};

Envelope::Envelope(const Keyring& keys, NodeId node, Incarnation incarnation, Mac mac)
    : state_(std::make_unique<State>(keys, node, incarnation, mac)) {}

Envelope::~Envelope() = default;

std::size_t Envelope::seal(NodeId to, Kind kind, Bytes head, Bytes tail, MutableBytes out) {
  const std::size_t body_size = head.size() + tail.size();
  const std::size_t size = sizeof(Header) + body_size + kTagBytes;
  require(body_size <= kMaxBodyBytes && size <= out.size(), "a body fits its frame");

  Header header = state_->next;
  ++state_->next.counter;
  header.destination = to < state_->contacts.size() ? state_->contacts[to].destination() : kBroadcast;
  header.kind = kind;
  header.receiver = to;
  header.body_size = body_size;
  header.head_size = head.size();
  store_at(out.data(), header);
  state_->cipher.seal(header.counter, bytes_of(header), {head, tail}, out.data() + sizeof header);
  return size;
}

std::optional<Message> Envelope::open(Bytes frame) {
  State& state = *state_;
  if (is_other_version(frame)) {
    Rejections& counts = state.rejections;
    return reject(state.is_ours_but_for_version(frame) ? counts.unauthentic : counts.other_version);
  }
  const std::optional<Header> header = take<Header>(frame);
  if (!header || !is_well_formed(*header, frame)) return reject(state.rejections.malformed);
  if (header->receiver != kEveryone && header->receiver != state.next.sender) return std::nullopt;
  if (header->incarnation == state.next.incarnation) return std::nullopt;

  Contact::Session* session = state.authenticate(*header, frame.first(header->body_size + kTagBytes));
  if (session == nullptr) return reject(state.rejections.unauthentic);
  if (!session->window.admit(header->counter)) return reject(state.rejections.replayed);
  state.contacts[header->sender].heard(session, header->source);
  return Message(*header, Bytes(state.body).first(header->body_size));
}

const Rejections& Envelope::rejections() const { return state_->rejections; }

}  // namespace tidecast::frame
