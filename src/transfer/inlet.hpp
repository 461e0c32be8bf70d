#pragma once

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

  static constexpr std::size_t kRoomBytes = kMaxMessageBytes + frame::kTagBytes;
  // Waits for the next message, and decrypts its body in place at `out`, which has kRoomBytes.
  MessageHeader receive(std::byte* out);

 private:
  Messages shake_hands(const frame::Keyring& keys, MessageKind want, const Request& request);

  Socket socket_;
  Messages replies_;
};

}  // namespace tidecast::transfer
