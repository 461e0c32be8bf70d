// The operator's side of layouts. See docs/guide/layouts.md.
#include <fmt/ranges.h>

#include "base/say.hpp"
#include "bulk/audit.hpp"
#include "bulk/primary.hpp"
#include "bulk/save.hpp"
#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"
#include "disk/snapshot_file.hpp"

namespace tidecast::cli {
namespace {

using layouts::Layout;

constexpr int kHasMisfits = 2, kHasSuspects = 3;  // Exit statuses.
constexpr std::size_t kMostNamed = 10;

// Layouts that are given as words, or in a file.
class Declarations {
 public:
  explicit Declarations(CLI::App& app)
      : words_(app.add_option("layout", "A pattern and its fields, as in 'account:? limit INT state TEXT 8'")
                   ->type_name("WORDS")
                   ->expected(0, -1)
                   ->allow_extra_args()),
        file_(app.add_option("--file", "A file with one layout on each line, or - for standard input")
                  ->type_name("FILE")
                  ->take_all()) {}

  std::vector<Layout> read() const {
    std::vector<Layout> all;
    for (const std::string& file : file_->results())
      std::ranges::move(bulk::read_declarations(file), std::back_inserter(all));
    const CLI::results_t& words = words_->results();
    // A whole layout has a space, and a pattern has none.
    if (!words.empty() && words[0].find(' ') == std::string::npos) {
      all.push_back(bulk::parse_declaration(fmt::format("{}", fmt::join(words, " "))));
    } else {
      std::ranges::transform(words, std::back_inserter(all), bulk::parse_declaration);
    }
    return all;
  }

 private:
  CLI::Option *words_, *file_;
};

// Fails at once if the node named is down.
client::Cluster cluster_of(const ServerOptions& options) {
  client::Cluster cluster({options.server()}, options.access());
  cluster.connect(cluster.servers().front());
  return cluster;
}

void send(client::Cluster& cluster, std::string_view kind, const std::vector<std::string>& words) try {
  bulk::send_layout(cluster, words, kind);
} catch (const client::Rejected& refusal) {
  const std::string_view text = refusal.what();
  fail("{}", text.starts_with("ERR ") ? text.substr(4) : text);
} catch (const client::ConnectionLost& loss) {
  fail("{}. It is safe to run this again", loss.what());
}

void load_backup(const std::filesystem::path& path, disk::SpillingTable& table) {
  disk::SnapshotFile file(path);
  if (file.needs_log()) fail("{} is a checkpoint that needs its voter's log: take a backup", path.string());
  file.load(table, nullptr);
}

void set_up_check(CLI::App& app) {
  const Declarations declarations(app);
  const ServerOptions server(app);
  const CLI::Option* backup = app.add_option("--backup", "Read this backup, not a server")->type_name("FILE");
  const CLI::Option* all =
      app.add_flag("--all")->description("Name every key that is found, and not the first few");
  app.callback([=] {
    const std::vector<Layout> given = declarations.read();
    if (!*backup && !server.is_given()) throw CLI::RequiredError("--server or --backup");
    disk::SpillingTable table(disk::spill_folder());
    if (*backup) {
      load_backup(backup->as<std::string>(), table);
    } else {
      bulk::fetch_table(server.server(), server.access(), table);
    }
    const layouts::Layouts stored = bulk::layouts_in(table);
    const layouts::Layouts layouts = given.empty() ? stored : bulk::as_first_declared(stored, given);
    if (layouts.all().empty())
      fail("no layout is declared there, so give those to check, as words or with --file");
    bulk::Audit audit(layouts, *all ? SIZE_MAX : kMostNamed);
    bulk::for_each_row(table, "Checking", [&](const bulk::Row& row) { audit.take(row.key, row.value); });
    answer("{}", audit.report());
    if (bulk::is_half_loaded(table))
      say("warning: an import is unfinished, and its other rows are not checked.\n");
    if (audit.misfits() > 0) throw CLI::RuntimeError(kHasMisfits);
    if (audit.suspects() > 0) throw CLI::RuntimeError(kHasSuspects);
  });
}

void set_up_declare(CLI::App& app) {
  const Declarations declarations(app);
  const ServerOptions server(app);
  const CLI::Option* adopt =
      app.add_flag("--adopt")->description("Take in keys that exist, if `layout check` passes them");
  const CLI::Option* accept =
      app.add_flag("--accept-suspects")
          ->description("Also take the numbers that `layout check` suspects, as they are")
          ->needs("--adopt");
  app.callback([=] {
    const std::vector<Layout> declared = declarations.read();
    if (declared.empty()) fail("give a layout, as words or with --file");
    client::Cluster cluster = cluster_of(server);
    // If they contradict each other or the cluster's, none is sent.
    bulk::as_first_declared(bulk::ask_primary(cluster, Clock::now() + 30s, bulk::read_layouts).layouts,
                            declared);
    for (const Layout& layout : declared) {
      send(cluster, *accept ? "ACCEPT" : *adopt ? "ADOPT" : "DECLARE", layout.words());
      fmt::print("Declared {}\n", bulk::declaration_of(layout));
      std::fflush(stdout);
    }
  });
}

void set_up_drop(CLI::App& app) {
  const CLI::Option* pattern =
      app.add_option("pattern", "As it was declared")->type_name("PATTERN")->required();
  const ServerOptions server(app);
  app.callback([=] {
    client::Cluster cluster = cluster_of(server);
    const auto text = pattern->as<std::string>();
    // A drop succeeds anyway, which would hide a mistyped pattern.
    if (!bulk::ask_primary(cluster, Clock::now() + 10s, bulk::read_layouts).layouts.of_pattern(text))
      fail("no layout has the pattern {:?}: see `tidecast layout show`", text);
    send(cluster, "DROP", {text});
    fmt::print("Dropped {}\n", text);
  });
}

void set_up_show(CLI::App& app) {
  app.callback([server = ServerOptions(app)] {
    client::Cluster cluster = cluster_of(server);
    const bulk::LayoutsAt known = bulk::ask_primary(cluster, Clock::now() + 10s, bulk::read_layouts);
    std::string text;
    for (const Layout& layout : known.layouts.all()) {
      text += fmt::format("{}", fmt::join(bulk::lines_of(layout), "  # as first declared\n"));
      text += layout.is_active ? "\n" : "  # pending: declare it again\n";
    }
    answer("{}", text);
  });
}

const Command kLayout("layout", "Declare the fields of records, and audit stored values",
                      [](CLI::App& app) { app.require_subcommand(1); });
const Command kCheck(
    "layout check", "Audit values against layouts. Exits with 2 if some cannot fit, or 3 if some are suspect",
    set_up_check);
const Command kDeclare("layout declare", "Declare layouts, or add fields to them", set_up_declare);
const Command kDrop("layout drop", "Drop a layout that no key matches", set_up_drop);
const Command kShow("layout show", "Print the layouts, as `layout declare --file` takes them", set_up_show);

}  // namespace
}  // namespace tidecast::cli
