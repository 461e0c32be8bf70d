#pragma once

#include "transfer/acceptor.hpp"
#include "transfer/socket.hpp"
#include "transfer/throttle.hpp"

namespace tidecast::transfer {

// The donor's end of one connection. Its methods throw as Socket's do.
class Outlet {
 public:
  // Takes the guest's socket.
  Outlet(Accepted& guest, const Options& options, Throttle& throttle, const std::stop_token& stop);

  // Throttled. Small parts wait for more, or for flush().
  void send_bytes(Bytes bytes);
  void flush();
  // Sent at once, after any bytes that wait.
  void tell(MessageKind kind, std::string_view text = {});
  // Tells the fetcher why the transfer ends, unless the connection is what failed. Does not throw.
  void refuse(std::string_view cause);

  // How long nothing has been sent.
  Duration silence() const { return Clock::now() - last_sent_; }
  const std::stop_token& stop() const { return socket_.stop(); }
  void pause(Duration time) { socket_.pause(time); }

 private:
  void send_gathered(Bytes more);
  void send(MessageKind kind, Bytes head, Bytes tail);

  Socket socket_;
  Messages& messages_;
  Throttle& throttle_;
  const bool yields_;
  std::size_t most_per_message_;
  Buffer gathered_;  // Less than a message.
  Buffer sealed_;    // Only grows: clearing it would mean zeroing it again.
  bool is_broken_ = false;
  Instant last_sent_ = Clock::now();
};

}  // namespace tidecast::transfer
