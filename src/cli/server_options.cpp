#include "server_options.hpp"

#include <fstream>

namespace tidecast::cli {
namespace {

constexpr Duration kTimeout = 10s;

}  // namespace

std::string read_password(const std::string& path) {
  std::ifstream file(path);
  if (!file) fail_errno("cannot read {}", path);
  std::string password;
  if (!(file >> password)) fail("{} holds no password", path);
  return password;
}

ServerOptions::ServerOptions(CLI::App& app)
    : server_(app.add_option("--server", "Any node's client address")->type_name("HOST:PORT")->required()),
      user_(app.add_option("--user", "The user to log in as")->type_name("NAME")->default_str("default")),
      password_file_(app.add_option("--password-file", "A file that holds the password")->type_name("FILE")),
      tls_ca_(app.add_option("--tls-ca", "Use TLS, and trust these certificates")->type_name("FILE")) {
  user_->needs(password_file_);
  server_->envname("TIDECAST_SERVER");
  user_->envname("TIDECAST_USER");
  password_file_->envname("TIDECAST_PASSWORD_FILE");
  tls_ca_->envname("TIDECAST_TLS_CA");
}

client::Access ServerOptions::access() const {
  return {.user = user_->as<std::string>(),
          .password = *password_file_ ? read_password(password_file_->as<std::string>()) : "",
          .tls_ca = tls_ca_->as<std::string>()};
}

client::Connection ServerOptions::connect() const { return {server(), access(), kTimeout}; }

client::Connection ServerOptions::connect_to_primary() const {
  client::Cluster cluster({server()}, access());
  cluster.connect(server());
  client::Connection connection = cluster.connect_to_primary(Clock::now() + kTimeout);
  connection.set_timeout(kTimeout);
  return connection;
}

}  // namespace tidecast::cli
