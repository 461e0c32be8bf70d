#include <fmt/format.h>

#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "node/check.hpp"
#include "node/node.hpp"
#include "resp/stamp.hpp"

namespace tidecast::cli {
namespace {

const Command kServe("serve", "Run one node", [](CLI::App& app) {
  auto file = std::make_shared<std::string>();
  app.add_option("--config", *file, "The node's TOML file")->type_name("FILE")->required();
  auto* check =
      app.add_flag("--check")->description("Only check the settings, secrets, folders and interface");
  app.callback([=] {
    const config::Config config = config::load(*file);
    if (*check) {
      node::check(config);
      if (!config.clients.passwords_file.empty()) resp::require_unedited(config.clients.passwords_file);
      answer("{} and all that it names are valid for node {}.\n", *file, config.node);
      return;
    }
    node::serve(config);
  });
});

}  // namespace
}  // namespace tidecast::cli
