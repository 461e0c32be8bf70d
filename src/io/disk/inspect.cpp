#include "disk/inspect.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>

#include "base/cluster_id.hpp"
#include "disk/archive.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/stored_log.hpp"
#include "frame/keys.hpp"
#include "table/mapped_table.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;

std::string to_string(const log::Point& point) {
  return fmt::format("write {} in epoch {}", point.sequence.value, point.epoch.value);
}

void report_promise(const log::Promise& promise, const Report& report) {
  report("cluster",
         promise.is_member ? tidecast::to_string(promise.cluster) : "none yet: all five voters must start");
  report("promised epoch", std::to_string(promise.epoch.value));
  const Incarnation& incarnation = promise.voted_for;
  report("voted for", incarnation == Incarnation{}
                          ? "nobody"
                          : fmt::format("incarnation {:016x}{:016x}", incarnation.high, incarnation.low));
  report("founded", promise.founded ? "yes" : "no: it started empty, and has not joined");
}

// `log` is its folder's, if it is in one.
void inspect_snapshot(const fs::path& path, wal::Catalog* log, const Report& report) {
  SnapshotFile file(path);
  report("memory", fmt::format("{} bytes", file.capacity()));
  if (file.needs_log())
    report("needs the log from", fmt::format("write {}", file.log_start().sequence.next().value));
  const snapshot::End end = file.check();
  if (file.cluster()) report("cluster", tidecast::to_string(file.cluster()));
  report("state at", to_string(end.point));
  report("state hash", fmt::format("{:016x}", end.hash));
  if (const auto proven = file.last_proven())
    report("last known",
           fmt::format("it may lack acknowledged writes, and is proven up to write {}", proven->value));
  if (file.is_proven_by_checksums()) return;
  if (file.needs_log() && !log)
    fail("{} cannot be checked without its log: inspect its folder", path.string());
  report("contents", "loading them, since its node may have saved a damaged table");
  table::Table table(file.capacity());
  SnapshotFile(path).load(table, log);
}

void report_tail(bool torn, const Report& report) {
  report("tail", torn ? "torn, as by a crash; the next start drops that batch" : "whole");
}

constexpr std::string_view kBadBlocks = "bad blocks in";

void report_bad_blocks(const std::set<std::uint64_t>& segments, const Report& report) {
  for (const std::uint64_t number : segments) report(kBadBlocks, wal::segment_name(number));
}

void report_last_record(std::int64_t unix_ns, const Report& report) {
  report("last record", fmt::format("{:%F %T} UTC", fmt::gmtime(unix_ns / 1'000'000'000)));
}

void inspect_segment(const fs::path& path, const Report& report) {
  wal::SegmentReader reader(path);
  report("number", std::to_string(reader.label().number));
  const wal::Extent extent = wal::check_segment(reader);
  report("batches", fmt::format("{}, in {} of {} bytes", extent.batches, extent.used, reader.label().size));
  if (extent.batches > 0) report("positions", fmt::format("{} to {}", extent.start.value, extent.end.value));
  if (extent.damaged) throw wal::damaged_last_batch(path, extent.used);
  report_tail(extent.torn, report);
  if (!extent.mendable.empty()) report_bad_blocks({reader.label().number}, report);
}

void inspect_folder(const fs::path& path, const Report& report) {
  const Folder folder(path, Folder::Access::read);
  Contents contents(folder, Contents::Salvage{});
  report_promise(contents.promise, report);
  report("checkpoint", contents.has_checkpoint() ? "yes" : "none");
  if (contents.has_checkpoint()) inspect_snapshot(folder.checkpoint(), &contents.catalog, report);

  const auto log = contents.catalog.summary();
  report("log", fmt::format("{} segments, {} bytes", contents.log.segments.size(), log.file_bytes));
  // A recovery needs no older segment, so damage to one must not hide this survivor's end.
  const log::Point end = contents.find_end();
  if (log.first <= end.sequence) report("log starts at", fmt::format("write {}", log.first.value));
  report("log ends at", fmt::format("{}, position {}", to_string(end), end.position.value));
  std::optional<std::int64_t> last_unix_ns;
  contents.for_each_record(log.start,
                           [&](const log::Record& record) { last_unix_ns = record.header.unix_ns; });
  if (last_unix_ns) report_last_record(*last_unix_ns, report);
  contents.expect_sure_end(folder);
  report_tail(contents.log.torn, report);
  report_bad_blocks(contents.catalog.with_bad_blocks(), report);
  if (contents.old_damage) throw wal::Damage(*contents.old_damage);
}

void inspect_archive(const fs::path& path, const Report& report) {
  StoredLog log(path);
  report("cluster", tidecast::to_string(log.cluster()));
  if (!log.last()) return report("log", "empty");
  const auto report_gap = [&](Sequence first, const log::RecordHeader& next) {
    report("gap", fmt::format("writes {} to {}", first.value, next.previous.value));
    return true;
  };
  log.for_each_record(log.first(), [](const log::Record&) { return true; }, report_gap);
  report("log starts at", fmt::format("write {}", log.first().value));
  report("log ends at",
         fmt::format("write {} in epoch {}", log.last()->last().value, log.last()->epoch.value));
  report_last_record(log.last()->unix_ns, report);
  log.expect_no_lost_end();
  report_tail(log.is_torn(), report);
  report_bad_blocks(log.with_bad_blocks(), report);
}

void inspect_gap_backups(const fs::path& archive, const Report& report) {
  for (const fs::path& backup : gap_backups(archive)) {
    const log::Point end = SnapshotFile(backup).check().point;
    report("backup", fmt::format("{}, of {}", backup.filename().string(), to_string(end)));
  }
}

void inspect_table(const fs::path& path, const Report& report) {
  const auto mapped = table::MappedTable::open(path);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto kept = std::make_unique<table::Header>();
  const bool is_kept =
      mapped->has_let_go() && ::pread(file.get(), kept.get(), sizeof *kept, 0) == sizeof *kept;
  if (is_kept && fs::file_size(path) != mapped->view().size()) throw wal::Damage(path, "it is truncated");
  const table::Header& header = is_kept ? *kept : mapped->view().header();
  const bool is_fresh = mapped->shares_our_clock() && mapped->view().is_fresh(Clock::now());
  report("size", fmt::format("{} bytes", mapped->view().size()));
  const std::uint64_t applied = header.applied;
  if (!table::Mark::is_intact(applied)) throw wal::Damage(path, "its header is damaged");
  if (is_kept || !mapped->has_let_go()) report("state at", fmt::format("write {}", applied));
  report("serving", is_fresh ? "yes" : fmt::format("no: {}", table::name(header.condition)));
  report("entries", "not checked here: a running node checks them all the time");
  if (header.condition == table::Condition::damaged) throw wal::Damage(path, "its node found it so");
}

void inspect_keys(const fs::path& path, const Report& report) {
  const frame::Keyring ring = frame::Keyring::load(path);
  if (ring.is_replicas) report("for", "plain replicas");
  const std::vector<std::uint16_t> ids = ring.ids();
  for (const std::uint16_t id : ids)
    report("key id", fmt::format("0x{:04x}{}", id, id == ids.front() ? " (seals)" : ""));
}

bool starts_like_key_file(std::string_view start) {
  start = start.substr(0, start.find('#'));
  return start.starts_with("replica ") ||
         start.find_first_not_of("0123456789abcdefABCDEF \t\r\n") == std::string_view::npos;
}

// A power cut may leave it empty or torn, so that is no damage.
void inspect_last_batch(const fs::path& path, const Report& report) {
  report("kind", "copy of a log's last batch header");
  const auto synced = wal::read_last_batch(fs::absolute(path).parent_path());
  report("batch", synced ? fmt::format("follows write {}", synced->previous.value) : "it names no batch");
}

void inspect_file(const fs::path& path, const Report& report) {
  const std::string magic = read_magic(path);
  if (path.filename() == wal::kLastBatchFile && fs::file_size(path) <= sizeof(wal::BatchHeader))
    return inspect_last_batch(path, report);
  if (magic.empty()) fail("{} is empty", path.string());
  if (magic == wal::kSegmentMagic) {
    report("kind", "log segment");
    inspect_segment(path, report);
  } else if (magic == kCheckpointMagic || magic == kBackupMagic) {
    report("kind", magic == kBackupMagic ? "backup" : "checkpoint");
    inspect_snapshot(path, nullptr, report);
  } else if (magic == kPromiseMagic || path.filename() == "promise") {  // Its magic may be damaged.
    report("kind", "promise");
    report_promise(PromiseFile(path, wal::File::Mode::read).promise(), report);
  } else if (magic == kArchiveMagic) {
    report("kind", "archive's label");
    const auto label =
        wal::read_first_label<ArchiveLabel>(wal::File(path, wal::File::Mode::read), kArchiveMagic);
    report("cluster", tidecast::to_string(label.cluster));
  } else if (std::ranges::equal(magic, table::Identity::kMagic)) {
    report("kind", "table");
    inspect_table(path, report);
  } else if (starts_like_key_file(magic)) {
    report("kind", "key file");
    inspect_keys(path, report);
  } else {
    fail("{} is not one of Tidecast's files, or its start is damaged", path.string());
  }
}

void inspect_any(const fs::path& path, const Report& report) {
  if (fs::is_directory(path) && is_archive(path)) {
    report("kind", "archive");
    inspect_archive(path, report);
    inspect_gap_backups(path, report);
  } else if (fs::is_directory(path)) {
    report("kind", "voter's folder");
    inspect_folder(path, report);
  } else {
    inspect_file(path, report);
  }
}

}  // namespace

void inspect(const fs::path& path, const Report& report) {
  bool has_bad_blocks = false;
  inspect_any(path, [&](std::string_view name, const std::string& value) {
    has_bad_blocks |= name == kBadBlocks;
    report(name, value);
  });
  report("result", has_bad_blocks ? "parity makes up for each bad block" : "no damage found");
}

}  // namespace tidecast::disk
