#pragma once

#include <memory>

#include "transfer/options.hpp"
#include "transfer/protocol.hpp"
#include "transfer/socket.hpp"

namespace tidecast::transfer {

// The fetcher's end of one connection. Its methods throw as Socket's do, on damage, and on a refusal.
class Inlet {
 public:
  // Starts to connect. `options` must outlast it.
  Inlet(const Options& options, const Address& donor, MessageKind want, const Request& request,
        const std::stop_token& stop = {});

  // If the next message has arrived, decrypts its body to `out`, which has room for kMaxMessageBytes. Never
  // blocks. The request is sent from here, once the donor has said hello.
  std::optional<MessageHeader> poll(std::byte* out);
  // Waits for it.
  MessageHeader receive(std::byte* out);

 private:
  void shake_hands();
  // Whether that many bytes are in the buffer, after reading what has arrived.
  bool has(std::size_t size);
  // Valid until the next has().
  Bytes take(std::size_t size) {
    return std::span(*buffer_).subspan(std::exchange(begin_, begin_ + size), size);
  }

  using Received = std::array<std::byte, 2 * kMaxMessageBytes>;
  std::unique_ptr<Received> buffer_ = std::make_unique_for_overwrite<Received>();
  std::size_t begin_ = 0;  // What has been received and not yet taken.
  std::size_t end_ = 0;
  const Options& options_;
  const MessageKind want_;
  const Request request_;
  Socket socket_;
  std::optional<Messages> replies_;  // After the hellos.
};

}  // namespace tidecast::transfer
