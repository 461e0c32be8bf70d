#pragma once

#include <memory>

#include "transfer/options.hpp"
#include "transfer/protocol.hpp"
#include "transfer/socket.hpp"

namespace tidecast::transfer {

// The fetcher's end of one connection. Its methods throw as Socket's do, on damage, and on a refusal.
class Inlet {
 public:
  // Connects, and asks.
  Inlet(const Options& options, const Address& donor, MessageKind want, const Request& request,
        const std::stop_token& stop);

  // Waits for the next message, and decrypts its body to `out`, which has room for kMaxMessageBytes.
  MessageHeader receive(std::byte* out);

 private:
  Messages shake_hands(const frame::Keyring& keys, MessageKind want, const Request& request);
  // The connection's next bytes, valid until the next call.
  Bytes take(std::size_t size);

  using Received = std::array<std::byte, 2 * kMaxMessageBytes>;
  std::unique_ptr<Received> buffer_ = std::make_unique_for_overwrite<Received>();
  std::size_t begin_ = 0;  // What has been received and not yet taken.
  std::size_t end_ = 0;
  Socket socket_;
  Messages replies_;
};

}  // namespace tidecast::transfer
