#include "transfer/socket.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.hpp"
#include "transfer/nap.hpp"

namespace tidecast::transfer {

// Shutting the reading side ends any poll for POLLRDHUP, and sends nothing from the thread that stops us.
Socket::Socket(Fd fd, Duration idle_limit, const std::stop_token& stop)
    : fd_(std::move(fd)),
      idle_limit_(idle_limit),
      stop_(stop),
      wake_on_stop_(stop, [this] { shutdown(fd_.get(), SHUT_RD); }) {}

// Waiting here would let a donor that has vanished hold up a cancellation.
Socket::Socket(const Address& peer, Duration idle_limit, const std::stop_token& stop)
    : Socket(start_connecting(peer), idle_limit, stop) {}

void Socket::send(Bytes bytes) {
  while (!bytes.empty()) {
    check_stop();
    const ssize_t sent = ::send(fd_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent >= 0) {
      bytes = bytes.subspan(sent);
      naps_ = 0;
    } else if (errno == EAGAIN) {
      await(POLLOUT);
    } else {
      fail_errno("cannot send");
    }
  }
}

void Socket::receive(MutableBytes bytes) {
  while (!bytes.empty()) bytes = bytes.subspan(receive_some(bytes));
}

std::size_t Socket::receive_some(MutableBytes room) {
  for (;; await_bytes()) {
    if (const std::size_t received = receive_arrived(room)) return received;
  }
}

// It asks first, which takes no lock. A node that polled with recv() would keep the socket's lock from the
// kernel's delivery.
std::size_t Socket::receive_arrived(MutableBytes room) {
  const bool is_readable = wait_for(POLLIN, {}) != 0;
  const ssize_t received = is_readable ? recv(fd_.get(), room.data(), room.size(), MSG_DONTWAIT) : -1;
  check_stop();
  if (received == 0) fail("the peer closed the connection");
  if (is_readable && received < 0 && errno != EAGAIN) fail_errno("cannot receive");
  if (received > 0) last_received_ = Clock::now();
  if (Clock::now() - last_received_ > idle_limit_) fail("nothing moved for {} ms", idle_limit_ / 1ms);
  return std::max<ssize_t>(received, 0);
}

void Socket::limit_unsent(int bytes) {
  setsockopt(fd_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

void Socket::await_bytes() { await(POLLIN); }

void Socket::pause(Duration time) {
  if (wait_for(0, time) != 0) fail("the peer closed the connection");
}

void Socket::await(short event) {
  if (prefers_naps_ && naps_++ < kMostNaps) return nap();
  const short happened = wait_for(event, idle_limit_);
  if (happened == 0) fail("nothing moved for {} ms", idle_limit_ / 1ms);
  if (happened == POLLRDHUP) fail("the peer closed the connection");
}

short Socket::wait_for(short events, Duration most) const {
  const short happened = await_events(fd_.get(), static_cast<short>(events | POLLRDHUP), most);
  check_stop();
  return happened;
}

void Socket::check_stop() const {
  if (stop_.stop_requested()) fail("the transfer was stopped");
}

}  // namespace tidecast::transfer
