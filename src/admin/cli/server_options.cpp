#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

constexpr Duration kTimeout = 10s;
constexpr Duration kSilence = 2s;

// The first that serves, or else the first that answers.
std::string choose(const std::vector<std::string>& servers, const client::Access& access) {
  std::string chosen;
  std::string trouble;
  for (const std::string& server : servers) {
    try {
      if (client::Connection(server, access, kSilence).info().number("serving") != 0) return server;
      if (chosen.empty()) chosen = server;
    } catch (const client::ConnectionLost& error) {
      trouble = error.what();
    }
  }
  if (chosen.empty()) throw client::ConnectionLost(fmt::format("no server answers: {}", trouble));
  return chosen;
}

}  // namespace

ServerOptions::ServerOptions(CLI::App& app)
    : server_(app.add_option("--server", "Any node's client address, or several with commas")
                  ->type_name("HOST:PORT")),
      access_(app) {
  server_->envname("TIDECAST_SERVER");
}

std::vector<std::string> ServerOptions::servers() const {
  if (!*server_) throw CLI::RequiredError("--server");
  return CLI::detail::split(server_->as<std::string>(), ',');
}

std::string ServerOptions::server() const {
  const std::vector<std::string> named = servers();
  return named.size() > 1 ? choose(named, access()) : named.front();
}

client::Connection ServerOptions::connect() const { return {server(), access(), kTimeout}; }

client::Connection ServerOptions::connect_to_primary() const {
  const std::string first = server();
  client::Cluster cluster({first}, access());
  cluster.connect(first);
  client::Connection connection = cluster.connect_to_primary(Clock::now() + kTimeout);
  connection.set_timeout(kTimeout);
  return connection;
}

}  // namespace tidecast::cli
