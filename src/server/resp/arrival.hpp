#pragma once

#include "base/types.hpp"
#include "resp/passwords.hpp"
#include "resp/ration.hpp"
#include "resp/socket.hpp"

namespace tidecast::resp {

constexpr std::string_view kTooManyClients = "ERR max number of clients reached";

// What a client may do without logging in, and who the log then says that it is.
struct Visitor {
  Role role = Role::none;
  std::string user;
};

// A client on its way from the listening socket to a server thread.
struct Arrival {
  static constexpr Duration kLoginTime = 10s;

  Ration::Share place;  // First, so that it is given back once the socket is closed.
  Socket socket;
  Visitor visitor;
  Instant accepted;
  bool is_one_too_many = false;  // It is only to be told so.
};

}  // namespace tidecast::resp
