#include "link/death_notice.hpp"

#include <sys/socket.h>

#include "frame/envelope.hpp"

namespace tidecast::link {

// With protocol 0, the socket receives nothing.
DeathNotice::DeathNotice(std::vector<Options> sides)
    : sides_(std::move(sides)), socket_(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {}

void DeathNotice::seal(const frame::Keyring& keys, const Sender& sender) {
  auto copies = std::make_shared<std::vector<Copy>>();
  for (std::size_t side = 0; side < sides_.size(); side++) {
    const std::optional<Interface> interface = Interface::look_up(sides_[side].interface);
    if (!interface) continue;
    frame::Envelope envelope(keys, sender.node, sender.incarnation, interface->mac);
    envelope.set_affiliation(sender.affiliation);
    if (const auto& group = sides_[side].multicast) envelope.set_group(mac_of_group(*group));
    copies->push_back({{AF_PACKET, frame::kEtherTypeBigEndian, interface->index},
                       Buffer(frame::frame_size(sender.node, 0))});
    envelope.seal(envelope.address(kEveryone, frame::Kind::death, {}, {})[side], copies->back().frame);
  }
  copies_.set(std::move(copies));
}

void DeathNotice::send() const {
  const auto copies = copies_.get();
  for (const auto& [address, frame] : *copies) {
    ::sendto(socket_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
  }
}

}  // namespace tidecast::link
