#include "base/say.hpp"
#include "bulk/import.hpp"
#include "bulk/text.hpp"
#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "table/import_marker.hpp"

namespace tidecast::cli {
namespace {

constexpr int kAlreadyLoaded = 3;  // An exit status.

void report_duplicates(const bulk::RowReader& reader) {
  const bulk::Duplicates& duplicates = reader.duplicates();
  for (const auto& [line, key] : duplicates.first_few())
    say("{}:{}: duplicate key {}\n", reader.lines().name(), line, bulk::excerpt(key));
  if (duplicates.count() > 0)
    say("Rows with a duplicate key: {}. The last row of each key wins.\n", duplicates.count());
}

void report_imported(const bulk::Imported& done) try {
  if (done.resumed_after > 0) answer("Resumed after row {}.\n", done.resumed_after);
  if (done.resumed_after > 0 && done.resumed_after == done.rows) {
    answer("No row was put, since a run that stopped had loaded them all. That import is now finished.\n");
  } else {
    answer("Imported {} rows, up to write {}.\n", done.rows, done.sequence);
  }
} catch (const std::runtime_error& error) {
  fail("{}. The import is whole, with nothing to resume", error.what());
}

const Command kImport("import", "Load keys and values from a CSV or JSON Lines file", [](CLI::App& app) {
  auto* file = app.add_option("file", "The file, or - for standard input")->type_name("FILE")->required();
  const ServerOptions node(app);
  auto* server = app.get_option("--server")->required(false);
  auto* check =
      app.add_flag("--check")->description("Only check the file. With --server, also against its layouts");
  auto* restart = app.add_flag("--restart")
                      ->description(
                          "Start at the first row, even if these rows were imported before or another import "
                          "has stopped");
  auto* replace =
      app.add_option("--replace", "Start at the first row, in place of this stopped run")->type_name("RUN");
  auto* prefix =
      app.add_option("--prefix", "Every key starts with this, so others may be taken for absent meanwhile")
          ->type_name("PREFIX");
  auto* rate = app.add_option("--rate", "The most rows a second")->type_name("N");
  auto* rows =
      app.add_option("--rows",
                     "Fail unless it has exactly this many rows. All but exports need this or --bytes")
          ->type_name("N");
  auto* bytes = app.add_option("--bytes", "Fail unless it has exactly this size")->type_name("N");
  auto* spaces =
      app.add_option("--spaces",
                     "What to do with spaces around CSV cells. keep also allows invisible ones around keys")
          ->check(CLI::IsMember({"trim", "keep"}));
  auto* no_spreadsheet =
      app.add_flag("--no-spreadsheet")
          ->description("No spreadsheet has saved this CSV file, so take cells that look as if one had");
  app.callback([=] {
    if (!*check && !*server) throw CLI::RequiredError("--server or --check");
    bulk::ReadOptions reading;
    reading.prefix = prefix->as<std::string>();
    if (reading.prefix.size() > table::kMostImportPrefixBytes)
      fail("--prefix may have at most {} bytes", table::kMostImportPrefixBytes);
    reading.suspects_spreadsheet = no_spreadsheet->count() == 0;
    if (*rows) reading.rows = whole_number(*rows);
    if (*bytes) reading.bytes = whole_number(*bytes);
    if (*spaces)
      reading.spaces = spaces->as<std::string>() == "trim" ? bulk::Spaces::trim : bulk::Spaces::keep;
    bulk::Lines lines(file->as<std::string>());
    bulk::ImportOptions options{.restart = restart->count() > 0,
                                .replaces = replace->as<std::string>(),
                                .rate = *rate ? whole_number(*rate) : 0};
    if (*server) {
      node.connect();  // A wrong address fails now, and not after the wait for a primary.
      options.servers = node.servers();
      options.access = node.access();
      reading = bulk::with_rules_of(options, reading);
    }
    bulk::RowReader reader(std::move(lines), reading);
    if (*check) {
      const auto report = [](const bulk::BadRow& row) { say("{}\n", row.what()); };
      const std::uint64_t count = bulk::check_rows(reader, report);
      if (*server) bulk::check_layouts(reader, options);
      answer("{} rows can be imported.\n", count);
      return report_duplicates(reader);
    }
    try {
      bulk::import_rows(reader, options, [&](const bulk::Imported& done) {
        report_imported(done);
        report_duplicates(reader);
      });
    } catch (const bulk::AlreadyLoaded& loaded) {
      say("tidecast: {}\n", loaded.what());
      throw CLI::RuntimeError(kAlreadyLoaded);
    }
  });
});

}  // namespace
}  // namespace tidecast::cli
