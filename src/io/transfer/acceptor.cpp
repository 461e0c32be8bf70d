#include "transfer/acceptor.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "base/error.hpp"

namespace tidecast::transfer {

void Acceptor::warn(std::string_view text) {
  const Instant now = Clock::now();
  if (now < quiet_until_) return;
  spdlog::warn("{}", text);
  quiet_until_ = now + 10s;
}

std::vector<Accepted> Acceptor::admit(int wake_fd) {
  listeners_.refresh();
  const std::array listeners = listeners_.fds();
  std::vector<pollfd> fds;
  fds.reserve(strangers_.size() + 1 + listeners.size());
  for (const Stranger& stranger : strangers_) fds.push_back({stranger.socket.get(), POLLIN, 0});
  fds.push_back({wake_fd, POLLIN, 0});
  for (const int listener : listeners) fds.push_back({listener, POLLIN, 0});
  poll(fds.data(), fds.size(), static_cast<int>(options_.idle_limit / 4ms) + 1);

  std::vector<Accepted> guests;
  for (std::size_t i = 0; i < strangers_.size(); ++i) {
    if (fds[i].revents == 0) continue;
    if (auto guest = hear(strangers_[i])) guests.push_back(std::move(*guest));
  }
  const Instant now = Clock::now();
  std::erase_if(strangers_, [&](const Stranger& each) { return !each.socket || each.deadline < now; });
  for (std::size_t i = 0; i < listeners.size(); ++i) {
    if (fds[fds.size() - listeners.size() + i].revents != 0) greet(listeners[i]);
  }
  return guests;
}

void Acceptor::greet(int listener) {
  Fd socket(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    // Out of descriptors or memory, the listener stays readable, and we would spin.
    if (errno != EAGAIN && errno != ECONNABORTED) std::this_thread::sleep_for(10ms);
    return;
  }
  const Hello hello = Hello::draw(options_.keys);
  if (send(socket.get(), &hello, sizeof hello, MSG_NOSIGNAL) != sizeof hello) return;
  if (strangers_.size() == kMostWaiting) strangers_.pop_front();
  strangers_.push_back({std::move(socket), Clock::now() + options_.idle_limit, hello});
}

std::optional<Accepted> Acceptor::hear(Stranger& stranger) {
  Approach& approach = stranger.approach;
  const MutableBytes missing = std::as_writable_bytes(std::span(&approach, 1)).subspan(stranger.received);
  const ssize_t received = recv(stranger.socket.get(), missing.data(), missing.size(), 0);
  if (received < 0 && errno == EAGAIN) return std::nullopt;
  stranger.received += std::max<ssize_t>(received, 0);
  if (received > 0 && stranger.received < sizeof approach) return std::nullopt;
  Fd socket = std::move(stranger.socket);
  if (received <= 0) return std::nullopt;

  try {
    const Hellos hellos{stranger.hello, approach.hello};
    Request request;
    Messages(options_.keys, hellos, Side::fetcher)
        .open(approach.header, approach.sealed, reinterpret_cast<std::byte*>(&request));
    return Accepted{std::move(socket),
                    {options_.keys, hellos, Side::donor},
                    approach.header.kind,
                    request,
                    approach.hello.is_voter != 0};
  } catch (const Error& error) {
    warn(fmt::format("refused a catch-up connection: {}", error.what()));
    return std::nullopt;
  }
}

}  // namespace tidecast::transfer
