#include "resp/server.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/start_thread.hpp"
#include "resp/handshakes.hpp"
#include "resp/local_users.hpp"
#include "resp/worker.hpp"

namespace tidecast::resp {
namespace {

// Clients past the limit of a TLS port, which can be told so only after a handshake.
constexpr std::size_t kMostTurnedAway = 32;

// Raises the limit on open files, and keeps some of it back: clients must never cost the node its log.
std::size_t files_for_clients() {
  constexpr rlim_t kKeptBack = 512;
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &files) != 0) fail_errno("cannot raise the limit on open files");
  return files.rlim_cur - std::min(kKeptBack, files.rlim_cur / 2);
}

}  // namespace

struct Server::State {
  State(const config::Config& config, Fd socket, Backend& backend)
      : services{config, backend, Replaceable(std::make_shared<const Credentials>(config.clients)),
                 Ration(files_for_clients())},
        listener(std::move(socket)) {}

  void accept_until(const std::stop_token& stop);
  Duration accept_one(const std::stop_token& stop);
  Ration::Share take_place();
  void pass_on(Arrival arrival, const std::stop_token& stop);

  Doorbell stop_bell;
  Services services;
  Fd listener;
  std::optional<LocalUsers> local_users;  // If there are no passwords.
  Ration turned_away{kMostTurnedAway};
  Handshakes handshakes;
  std::vector<std::unique_ptr<Worker>> workers;
  std::size_t admitted = 0;
  std::jthread acceptor;
};

void Server::State::accept_until(const std::stop_token& stop) {
  block_broken_pipe_signal();
  stop_bell.arm();
  const std::stop_callback wake(stop, [&] { stop_bell.ring(); });
  while (!stop.stop_requested()) {
    const Duration pause = accept_one(stop);
    if (auto arrival = handshakes.advance()) pass_on(std::move(*arrival), stop);
    if (pause > Duration{}) {
      stop_bell.wait(pause, handshakes.fd());
    } else {
      stop_bell.wait(handshakes.empty() ? Duration(1h) : 500ms, handshakes.fd(), listener.get());
    }
  }
}

// Null if the node has no room for another connection.
Ration::Share Server::State::take_place() {
  auto& connections = services.backend.client_counters.connections;
  if (connections >= services.config.clients.max_connections) return nullptr;
  Ration::Share file = services.files.take();
  if (!file) return nullptr;
  ++connections;
  return {this, [&connections, file](void*) { --connections; }};
}

// Returns how long clients must wait in the backlog, for lack of descriptors or memory.
Duration Server::State::accept_one(const std::stop_token& stop) {
  constexpr Duration kPause = 10ms;
  if (turned_away.is_spent() && !take_place()) {
    handshakes.drop_slow_extras();
    return kPause;
  }
  Fd client{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
  if (!client) return errno == EAGAIN ? Duration{} : kPause;

  const auto tls = services.credentials.get()->tls;
  Ration::Share place = take_place();
  const bool is_one_too_many = !place;
  if (is_one_too_many) ++services.backend.client_counters.connections_rejected;
  if (is_one_too_many && !tls) {
    const std::string error = fmt::format("-{}\r\n", kTooManyClients);
    send(client.get(), error.data(), error.size(), MSG_NOSIGNAL);
    return {};
  }
  const int on = 1;
  setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(client.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  const Visitor visitor = local_users ? local_users->identify(client.get()) : Visitor{};
  Arrival arrival{place ? std::move(place) : turned_away.take(), Socket(std::move(client), tls.get()),
                  visitor, Clock::now(), is_one_too_many};
  tls ? handshakes.begin(std::move(arrival)) : pass_on(std::move(arrival), stop);
  return {};
}

void Server::State::pass_on(Arrival arrival, const std::stop_token& stop) {
  while (!workers[admitted++ % workers.size()]->adopt(arrival) && !stop.stop_requested()) stop_bell.wait(1ms);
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
