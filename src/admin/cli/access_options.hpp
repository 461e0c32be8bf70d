// The options of every command that logs in to a node.
#pragma once

#include <CLI/CLI.hpp>

#include "client/connection.hpp"

namespace tidecast::cli {

// Adds --user, --password-file and --tls-ca. Copy it into the command's callback, and use it there.
class AccessOptions {
 public:
  explicit AccessOptions(CLI::App& app);

  client::Access access() const;
  // Those that were given, as arguments for another command.
  std::vector<std::string> arguments() const;

 private:
  CLI::Option* user_;
  CLI::Option* password_file_;
  CLI::Option* tls_ca_;
};

}  // namespace tidecast::cli
