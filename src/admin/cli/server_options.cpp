#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

constexpr Duration kTimeout = 10s;

}  // namespace

ServerOptions::ServerOptions(CLI::App& app)
    : server_(app.add_option("--server", "Any node's client address")->type_name("HOST:PORT")), access_(app) {
  server_->envname("TIDECAST_SERVER");
}

std::string ServerOptions::server() const {
  if (!*server_) throw CLI::RequiredError("--server");
  return server_->as<std::string>();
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
