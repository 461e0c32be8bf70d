#include "lab/egress.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "frame/header.hpp"

namespace tidecast::lab {

Egress::Egress(Path path) : socket_(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)) {
  if (!socket_) fail_errno("cannot open a packet socket");
  const int bypass = path == Path::direct;
  setsockopt(socket_.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &bypass, sizeof bypass);
  // Only a trunk keeps frames waiting, and only root has trunks.
  const int buffer_bytes = 16 << 20;
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
}

void Egress::queue(int interface_index, Bytes frame) {
  addresses_[queued_] = {AF_PACKET, frame::kEtherTypeBigEndian, interface_index};
  frames_[queued_] = {const_cast<std::byte*>(frame.data()), frame.size()};
  messages_[queued_].msg_hdr = {&addresses_[queued_], sizeof(sockaddr_ll), &frames_[queued_], 1};
  if (++queued_ == kBatch) flush();
}

void Egress::flush() {
  for (std::size_t done = 0; done < queued_;) {
    // A batch stops at its first refusal, and a refusal that comes first is an error.
    done += std::max(1, sendmmsg(socket_.get(), &messages_[done], queued_ - done, MSG_DONTWAIT));
  }
  queued_ = 0;
}

}  // namespace tidecast::lab
