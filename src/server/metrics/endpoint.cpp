#include "metrics/endpoint.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <deque>

#include "base/error.hpp"
#include "base/start_thread.hpp"

namespace tidecast::metrics {
namespace {

constexpr std::size_t kMaxRequestBytes = 8192;
constexpr std::size_t kMostVisitors = 64;  // Beyond that the oldest is dropped, so silent ones block nobody.

struct Visitor {
  Fd socket;
  std::string request;
};

// True once there is no more to do for this visitor.
bool attend(Visitor& visitor, const Pages& pages) {
  std::array<char, kMaxRequestBytes> bytes{};
  const ssize_t got = recv(visitor.socket.get(), bytes.data(), bytes.size() - visitor.request.size(), 0);
  if (got <= 0) return got == 0 || errno != EAGAIN;
  std::string& request = visitor.request;
  request.append(bytes.data(), got);
  if (request.find("\r\n\r\n") == std::string::npos) return request.size() == kMaxRequestBytes;
  // So that the whole page fits, and send() need not wait.
  const int room = 128 * 1024;
  setsockopt(visitor.socket.get(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  const std::string response = respond(request.substr(0, request.find('\r')), pages);
  send(visitor.socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
  return true;
}

// Not cpp-httplib: Debian's build uses select(), and so fails on a node that has a thousand clients.
void serve(int listener, const Pages& pages, const std::stop_token& stop) {
  Doorbell stop_bell;
  stop_bell.arm();
  const std::stop_callback wake(stop, [&] { stop_bell.ring(); });
  std::deque<Visitor> visitors;
  while (!stop.stop_requested()) {
    std::vector<pollfd> fds{{stop_bell.fd(), POLLIN}, {listener, POLLIN}};
    for (const Visitor& visitor : visitors) fds.push_back({visitor.socket.get(), POLLIN});
    poll(fds.data(), fds.size(), -1);
    if (Fd socket{accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      visitors.push_back({std::move(socket)});
    } else if (errno != EAGAIN) {
      stop_bell.wait(10ms);
    }
    std::erase_if(visitors, [&](Visitor& visitor) { return attend(visitor, pages); });
    if (visitors.size() > kMostVisitors) visitors.pop_front();
  }
}

Fd listener_for(const config::Config& config) {
  const config::Metrics& metrics = config.metrics;
  if (!metrics.listen_fd && !metrics.listen) return {};
  return start_listening(take_port(config, metrics.listen, metrics.listen_fd));
}

}  // namespace

Endpoint::Endpoint(const config::Config& config, resp::Backend& backend)
    : Endpoint(listener_for(config), config.background_cores,
               [&backend](std::string_view path) { return page_at(path, backend); }) {}

Endpoint::Endpoint(Fd listener, std::span<const int> cores, Pages pages) : listener_(std::move(listener)) {
  if (!listener_) return;
  fcntl(listener_.get(), F_SETFL, O_NONBLOCK);
  thread_ = start_thread("metrics", cores, [this, pages = std::move(pages)](const std::stop_token& stop) {
    serve(listener_.get(), pages, stop);
  });
}

}  // namespace tidecast::metrics
