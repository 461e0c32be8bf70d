#include "base/feed_format.hpp"
#include "bulk/save.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"
#include "roll_options.hpp"

namespace tidecast::cli {
namespace {

bool defaults_to_json(const std::filesystem::path& file) {
  return CLI::detail::to_lower(file.extension()) != ".csv";
}

const Command kExport(
    "export", "Write every key and value, at one sequence number, to a file", [](CLI::App& app) {
      auto* file =
          app.add_option("file", "The file, or - for standard output")->type_name("FILE")->required();
      const ServerOptions node(app);
      const auto past = std::make_shared<disk::PastOptions>();
      auto* backup =
          app.add_option("--backup", past->backup, "Read this backup, not a server")->type_name("FILE");
      const RollOptions roll(app, *past);
      roll.log->needs(backup);
      roll.until->needs(backup);
      auto* format = app.add_option("--format", "By default jsonl, unless the file's name ends with .csv")
                         ->check(CLI::IsMember({"csv", "jsonl"}));
      const auto prefixes = std::make_shared<std::vector<std::string>>();
      app.add_option("--prefix", *prefixes,
                     "Only keys that start with this. It may be repeated, and needs only the read role")
          ->allow_extra_args(false);
      auto* force = app.add_flag("--force")->description("Replace the file if it exists");
      auto* half_loaded =
          app.add_flag("--half-loaded")->description("Export even if an import is unfinished");
      auto* last_known =
          app.add_flag("--last-known")
              ->description("The backup is a last known state, which may end with unacknowledged writes")
              ->needs(backup);
      app.callback([=] {
        if (prefixes->size() > kMaxPrefixes) fail("--prefix may be given at most {} times", kMaxPrefixes);
        roll.read_into(*past);
        const auto path = file->as<std::string>();
        const bulk::ExportOptions options{
            .as_json = *format ? format->as<std::string>() == "jsonl" : defaults_to_json(path),
            .prefixes = *prefixes,
            .half_loaded = half_loaded->count() > 0,
            .last_known = last_known->count() > 0};
        bulk::OutputFile output(path, force->count() > 0);
        const bulk::Exported done = *backup
                                        ? bulk::export_past(*past, options, output)
                                        : bulk::export_rows(node.server(), node.access(), options, output);
        fmt::print(path == "-" ? stderr : stdout, "Exported {} rows as of write {}{}.\n", done.rows,
                   done.sequence.value, options.last_known ? " of a last known state" : "");
      });
    });

}  // namespace
}  // namespace tidecast::cli
