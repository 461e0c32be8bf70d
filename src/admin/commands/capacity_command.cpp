#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kCapacity("capacity", "Raise the capacity for good, if every node has room", [](CLI::App& app) {
  const ServerOptions server(app);
  CLI::Option* size = app.add_option("size", "The new capacity, like 26GB")->type_name("SIZE")->required();
  CLI::Option* without =
      app.add_option("--without", "Go on though these are too small or unheard. Those too small exit");
  without->type_name("NODE,...")->join(',');
  app.callback([=] {
    const std::string bytes = std::to_string(parse_size(size->as<std::string>()));
    client::Connection primary = server.connect_to_primary();
    *without ? primary.call({"CAPACITY", bytes, without->as<std::string>()})
             : primary.call({"CAPACITY", bytes});
    fmt::print("The capacity is {} bytes.\n", bytes);
  });
});

}  // namespace
}  // namespace tidecast::cli
