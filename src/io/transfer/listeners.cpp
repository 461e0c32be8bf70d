#include "transfer/listeners.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace tidecast::transfer {

Listeners::Listeners(std::vector<Locate> networks) : networks_(std::move(networks)) {
  refresh();
  if (!sides_[0].socket && !sides_[1].socket) fail("{}", sides_[0].failure);
}

void Listeners::refresh() {
  for (std::size_t network = 0; network < networks_.size(); network++) {
    std::string& failure = sides_.at(network).failure;
    try {
      follow(network);
      failure.clear();
    } catch (const Error& error) {
      if (std::exchange(failure, error.what()) != error.what())
        spdlog::warn("no catch-up on network {}: {}", "AB"[network], failure);
    }
  }
}

void Listeners::follow(std::size_t network) {
  Side& side = sides_[network];
  const Address wanted = networks_[network]();
  if (wanted == side.asked) return;
  Fd socket = listen_on(wanted);
  if (fcntl(socket.get(), F_SETFL, O_NONBLOCK) != 0) fail_errno("cannot use the catch-up listener");
  auto addresses = std::make_shared<Addresses>(*addresses_.get());
  (*addresses)[network] = local_address(socket.get());
  side = {wanted, std::move(socket)};
  addresses_.set(std::move(addresses));
}

}  // namespace tidecast::transfer
