#include <fmt/format.h>

#include "cli/command.hpp"
#include "disk/inspect.hpp"

namespace tidecast::cli {
namespace {

const Command kInspect(
    "inspect", "Check and describe a voter's folder, or any of Tidecast's files", [](CLI::App& app) {
      auto* path = app.add_option(
          "path",
          "A stopped voter's folder, or a log segment, checkpoint, promise, backup, table or key file");
      path->type_name("PATH")->required();
      app.footer("Changes nothing. Exits with 1 if anything is damaged or cannot be checked.");
      app.callback([path] {
        disk::inspect(path->as<std::string>(), [](std::string_view name, const std::string& value) {
          fmt::print("{:<15} {}\n", fmt::format("{}:", name), value);
          std::fflush(stdout);
        });
      });
    });

}  // namespace
}  // namespace tidecast::cli
