#include "resp/server.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/start_thread.hpp"
#include "resp/local_users.hpp"
#include "resp/worker.hpp"

namespace tidecast::resp {
namespace {

// Raises the limit on open files, and keeps some of it back: clients must never cost the node its log.
std::size_t room_for_connections(std::size_t wanted) {
  constexpr rlim_t kKeptBack = 512;
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &files) != 0) fail_errno("cannot raise the limit on open files");
  return std::min<rlim_t>(wanted, files.rlim_cur - std::min(kKeptBack, files.rlim_cur / 2));
}

}  // namespace

struct Server::State {
  State(const config::Config& config, Fd socket, Backend& backend)
      : services{config, backend, Replaceable(std::make_shared<const Credentials>(config.clients))},
        listener(std::move(socket)),
        most_connections(room_for_connections(config.clients.max_connections)) {}

  void accept_until(const std::stop_token& stop);
  void admit(Fd client, const std::stop_token& stop);

  Doorbell stop_bell;
  Services services;
  Fd listener;
  std::optional<LocalUsers> local_users;  // If there are no passwords.
  std::size_t most_connections;
  std::vector<std::unique_ptr<Worker>> workers;
  std::size_t admitted = 0;
  std::jthread acceptor;
};

void Server::State::accept_until(const std::stop_token& stop) {
  stop_bell.arm();
  const std::stop_callback wake(stop, [&] { stop_bell.ring(); });
  while (!stop.stop_requested()) {
    if (Fd client{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      admit(std::move(client), stop);
    } else if (errno == EAGAIN) {
      stop_bell.wait(1h, listener.get());
    } else {
      stop_bell.wait(10ms);  // Out of descriptors or memory: the client waits in the backlog.
    }
  }
}

void Server::State::admit(Fd client, const std::stop_token& stop) {
  ClientCounters& counters = services.backend.client_counters;
  if (counters.connections >= most_connections) {
    ++counters.connections_rejected;
    constexpr std::string_view kFull = "-ERR max number of clients reached\r\n";
    if (services.config.clients.tls_key.empty()) send(client.get(), kFull.data(), kFull.size(), MSG_NOSIGNAL);
    return;
  }
  const int on = 1;
  setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(client.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  ++counters.connections;
  const Role role = local_users ? local_users->role_of(client.get()) : Role::none;
  while (!workers[admitted++ % workers.size()]->adopt(client, role) && !stop.stop_requested())
    stop_bell.wait(1ms);
}

Server::Server(const config::Config& config, Fd listener, Backend& backend)
    : state_(std::make_unique<State>(config, std::move(listener), backend)) {
  const config::Clients& clients = config.clients;
  Services& services = state_->services;
  const auto credentials = services.credentials.get();
  const Address address = local_address(state_->listener.get());
  if (!address.is_loopback() && !(credentials->passwords && credentials->tls)) {
    fail("listening on {}, beyond loopback, needs passwords_file, tls_certificate and tls_key in [clients]",
         address.to_string());
  }
  if (!credentials->passwords) state_->local_users.emplace(config, state_->listener.get());
  if (fcntl(state_->listener.get(), F_SETFL, O_NONBLOCK) != 0) fail_errno("cannot use the client port");

  for (std::size_t index = 0; index < clients.threads; ++index) {
    state_->workers.push_back(std::make_unique<Worker>(services, index));
  }
  state_->acceptor = start_thread("accept", config.background_cores,
                                  [this](const std::stop_token& stop) { state_->accept_until(stop); });
}

Replaceable<Credentials>& Server::credentials() { return state_->services.credentials; }

Server::~Server() {
  state_->acceptor = {};
  for (const auto& worker : state_->workers) worker->request_stop();
}

}  // namespace tidecast::resp
