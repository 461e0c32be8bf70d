#pragma once

#include <functional>
#include <stop_token>

#include "base/address.hpp"
#include "base/bytes.hpp"

namespace tidecast::transfer {

// A TCP connection whose every wait is bounded. Its methods throw when nothing has moved for `idle_limit`,
// when the peer has gone, and as soon as `stop` is requested.
class Socket {
 public:
  Socket(Fd fd, Duration idle_limit, const std::stop_token& stop);
  // Starts to connect. The first send or receive waits for that.
  Socket(const Address& peer, Duration idle_limit, const std::stop_token& stop);

  void send(Bytes bytes);
  void receive(MutableBytes bytes);
  // At least one byte. Returns how many.
  std::size_t receive_some(MutableBytes room);
  // The same without waiting, so perhaps none.
  std::size_t receive_arrived(MutableBytes room);
  void await_bytes();
  // Sleeps. For the end that only sends.
  void pause(Duration time);
  const std::stop_token& stop() const { return stop_; }
  // For a stream whose rate matters more than its delay.
  void prefer_naps() { prefers_naps_ = true; }
  // send() waits while the kernel has so many bytes that are not yet on their way.
  void limit_unsent(int bytes);

 private:
  short wait_for(short events, Duration most) const;
  void await(short event);
  void check_stop() const;

  Fd fd_;
  Duration idle_limit_;
  bool prefers_naps_ = false;
  int naps_ = 0;  // Since bytes last moved.
  Instant last_received_ = Clock::now();
  std::stop_token stop_;
  std::stop_callback<std::function<void()>> wake_on_stop_;
};

}  // namespace tidecast::transfer
