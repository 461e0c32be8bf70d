// The options of every command that talks to a running cluster.
#pragma once

#include "cli/access_options.hpp"
#include "client/choice.hpp"
#include "client/cluster.hpp"

namespace tidecast::cli {

// Adds --server and the AccessOptions. Copy it into the command's callback, and use it there.
class ServerOptions {
 public:
  explicit ServerOptions(CLI::App& app);

  bool is_given() const { return !server_->empty(); }
  // Throws if none was given.
  std::vector<std::string> servers() const;
  // Of several, it is one that serves now, or at least answers.
  std::string server(client::Prefer site = client::Prefer::live) const;
  client::Access access() const { return access_.access(); }

  // To the node named.
  client::Connection connect() const;
  // Fails at once if the node named is down. Waits out an election.
  client::Connection connect_to_primary() const;

 private:
  CLI::Option* server_;
  AccessOptions access_;
};

}  // namespace tidecast::cli
