// The client port: RESP2 and RESP3 over TCP or TLS. docs/reference/commands.md describes what it answers.
#pragma once

#include <memory>

#include "base/fd.hpp"
#include "base/replaceable.hpp"
#include "config/config.hpp"
#include "resp/backend.hpp"
#include "resp/credentials.hpp"

namespace tidecast::resp {

class Server {
 public:
  // Starts clients.threads threads, each with its own Backend::channel and its own reader of config.table.
  // Throws an Error if the passwords or certificate are unusable, or if `listener` is beyond loopback without
  // them.
  Server(const config::Config& config, Fd listener, Backend& backend);
  // Briefly sends what is already answered, then stops. The node must by now have answered every batch that
  // it took, and must take no more.
  ~Server();

  // Any thread. New ones must come from the same settings, and take effect within half a second.
  Replaceable<Credentials>& credentials();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::resp
