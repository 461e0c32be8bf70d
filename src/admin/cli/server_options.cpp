#include "cli/server_options.hpp"

#include "base/say.hpp"
#include "client/choice.hpp"
#include "client/dialer.hpp"

namespace tidecast::cli {
namespace {

constexpr Duration kTimeout = 10s;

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

std::string ServerOptions::server(client::Prefer site) const {
  const std::vector<std::string> named = servers();
  if (named.size() == 1) return named.front();
  const client::Choice choice = client::choose_server(named, access(), site);
  for (const std::string& refusal : choice.refusals) say("tidecast: passing over {}\n", refusal);
  return choice.server;
}

client::Connection ServerOptions::connect() const { return client::dial(server(), access(), kTimeout); }

client::Connection ServerOptions::connect_to_primary() const {
  const std::string first = server();
  client::Cluster cluster({first}, access());
  cluster.connect(first);
  client::Connection connection = cluster.connect_to_primary(Clock::now() + kTimeout);
  connection.set_timeout(kTimeout);
  return connection;
}

}  // namespace tidecast::cli
