#include <fmt/format.h>

#include "cli/command.hpp"
#include "disk/promise_file.hpp"

namespace tidecast::cli {
namespace {

const Command kInit("init", "Create a voter's folder for a new cluster", [](CLI::App& app) {
  auto* data = app.add_option("--data", "The folder, which must not hold a voter's data")->type_name("DIR");
  data->required();
  app.footer(
      "Run it once for each of the five voters. To replace a voter, start it with an empty folder instead.");
  app.callback([data] {
    disk::found(data->as<std::string>());
    fmt::print("Created {} for a new cluster.\n", data->as<std::string>());
  });
});

}  // namespace
}  // namespace tidecast::cli
