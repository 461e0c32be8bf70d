#pragma once

#include "resp/passwords.hpp"
#include "resp/ration.hpp"
#include "resp/socket.hpp"

namespace tidecast::resp {

constexpr std::string_view kTooManyClients = "ERR max number of clients reached";

// A client on its way from the listening socket to a server thread.
struct Arrival {
  static constexpr Duration kLoginTime = 10s;

  Ration::Share place;  // First, so that it is given back once the socket is closed.
  Socket socket;
  Role role = Role::none;  // What it may do without logging in.
  Instant accepted;
  bool is_one_too_many = false;  // It is only to be told so.
};

}  // namespace tidecast::resp
