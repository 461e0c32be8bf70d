#include <fmt/format.h>

#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "disk/inspect.hpp"
#include "disk/survivor.hpp"

namespace tidecast::cli {
namespace {

void report(std::string_view name, const std::string& value) {
  answer("{:<15} {}\n", fmt::format("{}:", name), value);
}

void inspect(const std::vector<std::string>& paths) {
  if (paths.size() == 1) return disk::inspect(paths.front(), report);
  for (const std::string& path : paths) {
    report("path", path);
    disk::inspect(path, report);
    answer("\n");
  }
  const disk::Holding most = disk::find_fullest(paths);
  report("holds the most", fmt::format("{}, up to write {} in epoch {}", most.path.string(),
                                       most.held.sequence.value, most.held.epoch.value));
}

const Command kInspect(
    "inspect", "Check and describe a voter's folder, or any of Tidecast's files", [](CLI::App& app) {
      auto* path = app.add_option(
          "path",
          "A stopped voter's folder, or a log segment, checkpoint, promise, backup, table or key file");
      path->type_name("PATH")->expected(1, -1)->allow_extra_args()->required();
      app.footer(
          "Changes nothing. Exits with 1 if anything is damaged or cannot be checked.\n"
          "Of several folders, archives and backups, it names the one that holds the most.");
      app.callback([path] { inspect(path->results()); });
    });

}  // namespace
}  // namespace tidecast::cli
