#pragma once

#include <functional>
#include <vector>

#include "base/address.hpp"
#include "base/replaceable.hpp"

namespace tidecast::transfer {

// A donor's listening socket on each network. Each follows its address, which may come late, or change.
class Listeners {
 public:
  // Where to listen now. Throws an Error while there is nowhere.
  using Locate = std::function<Address()>;
  using Addresses = std::array<Address, 2>;  // None for a network on which it has never listened.

  // One for each network. Throws unless it can listen on one of them.
  explicit Listeners(std::vector<Locate> networks);

  // These two are for one thread.
  void refresh();
  // They never block, and some are -1.
  std::array<int, 2> fds() const { return {sides_[0].socket.get(), sides_[1].socket.get()}; }

  // Any thread.
  const Replaceable<Addresses>& addresses() const { return addresses_; }

 private:
  struct Side {
    Address asked;
    Fd socket;
    std::string failure;  // Of the last try.
  };

  void follow(std::size_t network);

  const std::vector<Locate> networks_;
  std::array<Side, 2> sides_;
  Replaceable<Addresses> addresses_{std::make_shared<Addresses>()};
};

}  // namespace tidecast::transfer
