#include <fmt/format.h>

#include "cli/command.hpp"
#include "frame/keys.hpp"
#include "node/node.hpp"
#include "resp/passwords.hpp"
#include "resp/socket.hpp"

namespace tidecast::cli {
namespace {

void check_secrets(const config::Config& config) {
  const config::Clients& clients = config.clients;
  frame::Keyring::load(config.key_file);
  if (!clients.passwords_file.empty()) const resp::Passwords passwords(clients.passwords_file);
  if (!clients.tls_key.empty()) const resp::TlsContext tls(clients.tls_certificate, clients.tls_key);
}

const Command kServe("serve", "Run one node", [](CLI::App& app) {
  auto file = std::make_shared<std::string>();
  app.add_option("--config", *file, "The node's TOML file")->type_name("FILE")->required();
  auto* check =
      app.add_flag("--check")->description("Only check the settings, keys, passwords and certificate");
  app.callback([=] {
    const config::Config config = config::load(*file);
    if (*check) {
      check_secrets(config);
      fmt::print("{} and the secrets that it names are valid for node {}.\n", *file, config.node);
      return;
    }
    std::array<const char*, 5> argv{"tidecast", "serve", "--config", file->c_str(), nullptr};
    node::serve(config, const_cast<char**>(argv.data()));
  });
});

}  // namespace
}  // namespace tidecast::cli
