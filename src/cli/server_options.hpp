// The options of every command that talks to a running cluster.
#pragma once

#include <CLI/CLI.hpp>

#include "client/cluster.hpp"

namespace tidecast::cli {

// Adds --server, --user, --password-file and --tls-ca. Copy it into the command's callback, and use it there.
class ServerOptions {
 public:
  explicit ServerOptions(CLI::App& app);

  std::string server() const { return server_->as<std::string>(); }
  client::Access access() const;

  // To the node named.
  client::Connection connect() const;
  // Fails at once if the node named is down. Waits out an election.
  client::Connection connect_to_primary() const;

 private:
  CLI::Option* server_;
  CLI::Option* user_;
  CLI::Option* password_file_;
  CLI::Option* tls_ca_;
};

// The file's first word.
std::string read_password(const std::string& path);

}  // namespace tidecast::cli
