#include "bulk/save.hpp"

#include <thread>

#include "base/books.hpp"
#include "base/cluster_id.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/marker.hpp"
#include "bulk/primary.hpp"
#include "bulk/progress.hpp"
#include "bulk/row_writer.hpp"
#include "client/cluster.hpp"
#include "client/dialer.hpp"
#include "client/excerpt.hpp"
#include "client/prefixes.hpp"
#include "disk/past_state.hpp"
#include "layouts/declaring.hpp"
#include "layouts/record.hpp"
#include "snapshot/excerpt.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kTimeout = 30s;

// A node applies a write before it is on any disk, so a power cut could still take back a snapshot's end.
// `await` returns once the primary shows that this cannot happen.
void confirm(const client::Connection& source, const client::Access& access, Sequence end, auto await) try {
  client::Cluster cluster({source.server()}, access);
  cluster.bind(source);
  cluster.on_info(source);
  ask_primary(cluster, Clock::now() + kTimeout, await);
} catch (const Error& error) {
  fail("the snapshot ends at write {}, which the cluster has not acknowledged: {}", end.value, error.what());
}

// That primary is of the cluster that gave `end`.
void expect_undiscarded(client::Connection& primary, Sequence end) {
  const std::string book = needs_book(end.value) ? primary.site().book + ":" : "";
  primary.call({"READRANGEAFTER", book + std::to_string(end.value)});
}

// For a user who may not send LASTONCE.
void watch_acknowledgements(client::Connection& primary, Sequence end) {
  const client::Fields first = primary.info();
  const std::uint64_t log_end = first.number("acknowledged_bytes") + first.number("unacknowledged_bytes");
  if (first.number("acknowledged_bytes") == 0 || first.number("applied_seq") < end.value)
    fail("the primary has not reached it");
  for (const Instant limit = Clock::now() + kTimeout / 3; Clock::now() < limit;
       std::this_thread::sleep_for(1ms)) {
    const client::Fields now = primary.info();
    if (now.number("epoch") != first.number("epoch")) fail("the primary has changed");
    if (now.number("acknowledged_bytes") >= log_end) return;
  }
  fail("three voters have not synced it");
}

// A node's snapshot stream, as it arrives.
class Download {
 public:
  Download(const std::string& server, const client::Access& access,
           client::Connection::Words command = {"SNAPSHOT"})
      : connection_(client::dial(server, access, kTimeout)),
        access_(access),
        progress_(std::in_place, "Fetching", connection_.info().number("memory_used")),
        stream_(connection_, command) {}

  // After its end.
  ClusterId cluster() {
    return parse_cluster_id(connection_.info().text("cluster_id")).value_or(ClusterId{});
  }

  void read(MutableBytes to) {
    try {
      stream_.read(to);
    } catch (const client::Rejected& refusal) {
      fail("{} gives no snapshot: {}", connection_.server(), refusal.what());
    }
    progress_->show(bytes_ += to.size());
  }

  snapshot::End copy_to(OutputFile& output) {
    const Source copying = [&](MutableBytes to) {
      read(to);
      output.write(to_text(to));
    };
    snapshot::read_preamble(copying);
    return snapshot::check(copying);
  }

  void expect_end() {
    progress_.reset();
    if (!stream_.next().empty()) fail("other bytes follow the snapshot's end");
  }

  void finish(Sequence end) {
    expect_end();
    confirm(connection_, access_, end, [&](client::Connection& primary) {
      primary.call({"LASTONCE", "backup"});
      expect_undiscarded(primary, end);
    });
  }

  // A warm site discards no number, but a later epoch may have logged the same writes again.
  void finish_warm(const log::Point& end) {
    expect_end();
    confirm(connection_, access_, end.sequence, [&](client::Connection& primary) {
      watch_acknowledgements(primary, end.sequence);
      if (primary.info().number("epoch") != end.epoch.value) fail("the primary has changed");
    });
  }

  void commit(OutputFile& output) {
    output.write(to_text(bytes_of(disk::BackupTrailer{cluster()})));
    output.commit();
  }

 private:
  client::Connection connection_;
  const client::Access access_;
  std::optional<Progress> progress_;
  client::BulkStream stream_;
  std::uint64_t bytes_ = 0;
};

// The last number at which the node knows that its state was the cluster's. Zero if it knows of none.
Sequence last_compared(const std::string& server, const client::Access& access) {
  client::Connection connection = client::dial(server, access, kTimeout);
  try {
    return {connection.call({"STATEHASH"}).number_at(0)};
  } catch (const client::Rejected& refusal) {
    if (!std::string_view(refusal.what()).starts_with("STALE")) throw;
    return {};
  }
}

// Those that an import must declare. A pending one is left out, since its keys may not fit it.
Layouts layouts_to_export(disk::SpillingTable& table, std::span<const std::string> prefixes) {
  const Layouts all = layouts_in(table);
  Layouts exported;
  for (const Layout& layout : all.all()) {
    const auto may_match = [&](std::string_view prefix) {
      return prefix.starts_with(layout.pattern().prefix()) || layout.pattern().prefix().starts_with(prefix);
    };
    if (layout.is_active && (prefixes.empty() || std::ranges::any_of(prefixes, may_match)))
      exported = exported.with(layout);
  }
  return exported;
}

std::uint64_t write_rows(disk::SpillingTable& table, Sequence end, const ExportOptions& options,
                         OutputFile& output) {
  const Layouts layouts = layouts_to_export(table, options.prefixes);
  Manifest manifest{.sequence = end.value, .is_last_known = options.last_known};
  std::uint64_t digest = 0;
  for (const Layout& layout : layouts.all())
    std::ranges::move(declarations_of(layout), std::back_inserter(manifest.layouts));
  for (const std::string& declaration : manifest.layouts) digest += digest_of_layout(declaration);
  const client::Prefixes prefixes(options.prefixes);
  const auto is_wanted = [&](const Row& row) { return options.prefixes.empty() || prefixes.cover(row.key); };
  for_each_row(table, "Summing", [&](const Row& row) {
    if (!is_wanted(row)) return;
    digest += digest_of(row);
    ++manifest.rows;
  });
  manifest.digest = digest;

  // Fields that could not make the same bytes again would lose some.
  const auto with_layout = [&](Row row) {
    const Layout* const layout = layouts.of_key(row.key);
    if (layout && layouts::why_unfit(*layout, row.value).empty()) row.layout = layout;
    return row;
  };
  const auto write_first_json = [&](const std::optional<Row>& row) {
    std::string line;
    append_first_json_row(line, manifest, row);
    output.write(line);
  };
  const CsvColumns columns(layouts);
  if (!options.as_json) output.write(columns.header(manifest));
  if (options.as_json && manifest.rows == 0 && !manifest.layouts.empty()) write_first_json(std::nullopt);
  RowWriter writer(
      [&](std::string& to, const Row& row) {
        options.as_json ? append_json_row(to, with_layout(row)) : columns.append_row(to, with_layout(row));
      },
      output);
  std::uint64_t rows = 0;
  for_each_row(table, "Writing", [&](const Row& row) {
    if (!is_wanted(row)) return;
    ++rows == 1 && options.as_json ? write_first_json(with_layout(row)) : writer.add(row);
  });
  writer.finish();
  require(rows == manifest.rows, "a scan of a table at rest meets each key once");
  return rows;
}

Sequence ask_for_excerpt(client::Connection& connection, const std::vector<std::string>& prefixes,
                         const client::OnChange& take) {
  std::vector<std::string_view> command{"EXPORT"};
  command.insert(command.end(), prefixes.begin(), prefixes.end());
  client::BulkStream stream(connection, command);
  return client::load_excerpt(stream.source(), take);
}

// The same, but the node sends its whole table, which takes the admin role.
Sequence cut_excerpt(client::Connection& connection, const std::vector<std::string>& prefixes,
                     const client::OnChange& take) {
  client::BulkStream stream(connection, {"SNAPSHOT"});
  Buffer steps, start(1024);  // That is more than the preamble, and less than any snapshot.
  std::size_t taken = 0;
  snapshot::ExcerptWriter excerpt(prefixes, [&](Bytes more) { append(steps, more); });
  stream.read(start);
  excerpt.take(start);
  const Source source = [&](MutableBytes to) {
    while (steps.size() - taken < to.size()) {
      steps.erase(steps.begin(), steps.begin() + static_cast<std::ptrdiff_t>(std::exchange(taken, 0)));
      const Bytes piece = stream.next();
      if (piece.empty()) fail("the stream from {} ended early", connection.server());
      excerpt.take(piece);
    }
    copy_bytes(Bytes(steps).subspan(std::exchange(taken, taken + to.size()), to.size()), to);
  };
  return client::load_excerpt(source, take);
}

// Mirrors that are admins, as they may be without passwords, can take every place for an EXPORT.
Sequence load_prefixes(client::Connection& connection, const std::vector<std::string>& prefixes,
                       const client::OnChange& take) try {
  return ask_for_excerpt(connection, prefixes, take);
} catch (const client::Rejected& refusal) {
  if (std::string_view(refusal.what()).find("ERR busy") == std::string_view::npos) throw;
  try {
    return cut_excerpt(connection, prefixes, take);
  } catch (const client::Rejected& second) {
    if (std::string_view(second.what()).find("NOPERM") == std::string_view::npos) throw;
  }
  throw;
}

// It shows only what a read could, so it needs no more than the read role.
Sequence fetch_excerpt(const std::string& server, const client::Access& access, const ExportOptions& options,
                       const client::OnChange& take) {
  client::Connection connection = client::dial(server, access, kTimeout);
  connection.info();  // Only this node's cluster can confirm it.
  const Sequence end = load_prefixes(connection, options.prefixes, take);
  confirm(connection, access, end, [&](client::Connection& primary) {
    watch_acknowledgements(primary, end);
    expect_undiscarded(primary, end);
  });
  return end;
}

Exported finish_export(disk::SpillingTable& table, Sequence end, const ExportOptions& options,
                       OutputFile& output) {
  if (!options.half_loaded && is_half_loaded(table))
    fail(
        "an import is unfinished, so keys may be lacking: finish it, or give --half-loaded to export anyway");
  const std::uint64_t rows = write_rows(table, end, options, output);
  output.commit();
  return {rows, end};
}

// A restore keeps such writes, and so makes them true. An export would only claim that they were.
void expect_committed(disk::PastState& past, Sequence backed_up) {
  const Sequence end = past.point.sequence;
  if (!past.log || !past.log->voter()) return;
  const Sequence committed = std::max(backed_up, disk::last_committed(*past.log->voter()));
  if (committed >= end) return;
  fail("{0}, and does not show that the writes after {1} took effect: name an archive, or give --until {1}",
       past.log->describe_end(), committed.value);
}

}  // namespace

snapshot::End back_up(const std::string& server, const client::Access& access, OutputFile& output) {
  Download download(server, access);
  const snapshot::End end = download.copy_to(output);
  download.finish(end.point.sequence);
  download.commit(output);
  return end;
}

snapshot::End back_up_warm(const std::string& server, const client::Access& access, OutputFile& output) {
  Download download(server, access, {"SNAPSHOT", "WARM"});
  const snapshot::End end = download.copy_to(output);
  download.finish_warm(end.point);
  download.commit(output);
  return end;
}

LastKnown back_up_last_known(const std::string& server, const client::Access& access, OutputFile& output) {
  // First, so that it is of this state or an earlier one.
  const Sequence compared = last_compared(server, access);
  Download download(server, access, {"SNAPSHOT", "LASTKNOWN"});
  const snapshot::End end = download.copy_to(output);
  download.expect_end();
  const Sequence proven = std::min(compared, end.point.sequence);
  output.write(to_text(bytes_of(disk::LastKnownTrailer{.body = {download.cluster(), proven}})));
  output.commit();
  return {end, proven};
}

Sequence fetch_table(const std::string& server, const client::Access& access, disk::SpillingTable& table) {
  Download download(server, access);
  const Source source = [&](MutableBytes to) { download.read(to); };
  snapshot::read_preamble(source);
  const Sequence end = table.load(source).sequence;
  download.finish(end);
  return end;
}

bool is_half_loaded(disk::SpillingTable& table) {
  return table::is_unfinished_import(table.table_with(Marker::kKey).find({table::Space::user, Marker::kKey}));
}

void for_each_row(disk::SpillingTable& table, const char* step,
                  const std::function<void(const Row&)>& visit) {
  Progress progress(step, table.used());
  // An earlier release let a user put anything under that key.
  const bool has_layouts = layouts_in(table).version() != layouts::Version::none;
  std::uint64_t covered = 0;
  table.for_each([&](const table::BareKey& key, const table::Entry& entry) {
    if (key.space != table::Space::user || key.bytes == Marker::kKey) return;
    if (has_layouts && key.bytes == layouts::kLayoutsKey) return;
    if (layouts::is_drop_mark(key.bytes)) return;
    visit(Row{key.bytes, to_text(entry.value)});
    progress.show(covered += table::Table::cost(key.bytes.size(), entry.value.size()));
  });
}

Exported export_rows(const std::string& server, const client::Access& access, const ExportOptions& options,
                     OutputFile& output) {
  disk::SpillingTable table(output.spill_folder());
  // An excerpt has no entry's number.
  const client::OnChange take = [&](const Change& change) {
    table.change({.kind = static_cast<writes::ChangeKind>(change.kind),
                  .offset = change.offset,
                  .key = change.key,
                  .bytes = to_bytes(change.bytes)},
                 Sequence{1});
  };
  const Sequence end = options.prefixes.empty() ? fetch_table(server, access, table)
                                                : fetch_excerpt(server, access, options, take);
  return finish_export(table, end, options, output);
}

Exported export_past(const disk::PastOptions& past, const ExportOptions& options, OutputFile& output) {
  disk::PastState state(past, output.spill_folder());
  // A node's hash agrees with the primary's before the write is acknowledged, so no number in it proves that.
  if (state.backup.last_proven() && !options.last_known) {
    fail(
        "{} is one node's last known state, which may lack acknowledged writes, and may end with some that "
        "never were. Give --last-known to export it anyway",
        past.backup.string());
  }
  if (!state.backup.last_proven() && options.last_known)
    fail("{} is no last known state: leave out --last-known", past.backup.string());
  const Sequence backed_up = state.point.sequence;
  state.roll_forward();
  expect_committed(state, backed_up);
  return finish_export(state.table, state.point.sequence, options, output);
}

}  // namespace tidecast::bulk
