#include "disk/survivor.hpp"

#include "base/cluster_id.hpp"
#include "disk/archive.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/stored_log.hpp"
#include "log/lineage.hpp"

namespace tidecast::disk {

Survivor read_survivor(const std::filesystem::path& path) {
  const Folder folder(path, Folder::Access::read);
  if (!folder.is_used()) fail("{} holds no voter's files: is its disk mounted?", path.string());
  Contents contents(folder, Contents::Salvage{});
  return read_survivor(contents);
}

Survivor read_survivor(Contents& contents) {
  const log::Point& start = contents.checkpoint.end;
  Held held{start.epoch, start.sequence};
  log::Point end = start;
  // The log that `restore` makes begins with its opening.
  bool has_older_log = contents.catalog.summary().start < start.position;
  contents.for_each_record(start.position, [&](const log::Record& record) {
    end.advance(record);
    // The opening of an earlier recovery outranks every log, and adds no write.
    const log::RecordHeader& header = record.header;
    if (header.kind != log::RecordKind::opening || !log::spans_restore(held.epoch, header.epoch) ||
        contents.promise.is_member) {
      held = {header.epoch, header.last()};
      has_older_log = true;
    }
  });
  const log::Promise& promise = contents.promise;
  // A recovery saves its promise before its opening.
  const ClusterId origin =
      log::spans_restore(held.epoch, std::max(end.epoch, promise.epoch)) ? promise.origin : ClusterId{};
  return {promise.is_member ? promise.cluster : origin,
          held,
          promise.replicas,
          promise.held,
          promise.newest,
          end.site,
          promise.is_member || (has_older_log && !promise.cluster),
          contents.manifest.folder_id,
          promise.voter,
          end.history};
}

Holding read_holding(const std::filesystem::path& path) {
  if (!is_directory(path)) {
    SnapshotFile file(path);
    const log::Point end = file.check().point;
    return {path, file.cluster(), {end.epoch, end.sequence}, end.history};
  }
  if (!is_archive(path)) {
    const Survivor voter = read_survivor(path);
    return {path, voter.cluster, voter.held, voter.history};
  }
  const StoredLog log(path);
  if (log.has_damaged_end()) log.expect_no_lost_end();
  Holding most{path, log.cluster(), log.last() ? Held{log.last()->epoch, log.last()->last()} : Held{}};
  for (const std::filesystem::path& file : gap_backups(path)) {
    if (const Holding backup = read_holding(file); backup.held > most.held) most = backup;
  }
  return most;
}

void expect_comparable(const Holding& a, const Holding& b) {
  if (a.cluster && b.cluster) {
    if (a.cluster == b.cluster) return;
    fail("{} is of cluster {}, and {} of {}, so they cannot be compared", a.path.string(),
         to_string(a.cluster), b.path.string(), to_string(b.cluster));
  }
  const auto [less, more] = std::minmax(a.held, b.held);
  if (less == Held{}) return;
  if (log::spans_restore(less.epoch, more.epoch))
    fail(
        "a restore or a recovery lies between {} and {}, so they are of different clusters, and cannot be "
        "compared",
        a.path.string(), b.path.string());
  // An opening's tag is random, so no unrelated cluster has the same.
  const auto epochs = a.history.entries();
  if (std::ranges::find_first_of(epochs, b.history.entries()) != epochs.end()) return;
  fail("{} names no cluster, and shows no epoch in common with {}, so they cannot be compared",
       (a.cluster ? b : a).path.string(), (a.cluster ? a : b).path.string());
}

Holding find_fullest(const std::vector<std::string>& paths) {
  std::vector<Holding> all;
  for (const std::string& path : paths) {
    const Holding next = read_holding(path);
    for (const Holding& other : all) expect_comparable(other, next);
    all.push_back(next);
  }
  return *std::ranges::max_element(all, {}, &Holding::held);
}

}  // namespace tidecast::disk
