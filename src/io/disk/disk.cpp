#include "disk/disk.hpp"

#include "disk/log_thread.hpp"
#include "disk/recovery.hpp"
#include "wal/cursor.hpp"

namespace tidecast::disk {
namespace {

class LogCursor final : public Disk::Cursor {
 public:
  LogCursor(wal::Catalog& catalog, Position from)
      : cursor_(catalog, from, wal::File::Mode::read_shared),
        memory_(wal::aligned_memory(wal::kMaxBatchBytes)) {}

  Position position() const override { return cursor_.position(); }
  Bytes read(Position limit) override { return cursor_.read(limit, {memory_.data(), memory_.size()}); }

 private:
  wal::Cursor cursor_;
  Mapping memory_;
};

Folder open_folder(const std::filesystem::path& path) {
  Folder folder(path, Folder::Access::create);
  if (!folder.is_used()) PromiseFile::create(folder, {});
  return folder;
}

log::Recovered recover(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring) {
  const log::Recovered recovered = replay(folder, contents, table, ring);
  settle(folder, contents);
  return recovered;
}

}  // namespace

// In the order of their dependencies, so that each thread stops before what it uses.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the order is not free.
struct Disk::Parts {
  Parts(Options given, table::Table& table, log::Ring& ring, snapshot::Feed& feed, Doorbell& progressed)
      : options(std::move(given)),
        folder(open_folder(options.folder)),
        contents(folder),
        recovered(recover(folder, contents, table, ring)),
        promise(folder.promise(), wal::File::Mode::update),
        failure(progressed),
        checkpointer(options, folder, contents, feed, failure),
        keeper(options, contents, checkpointer, failure),
        log({options, ring, contents.catalog, promise, checkpointer, keeper, failure, progressed}) {}

  const Options options;
  const Folder folder;
  Contents contents;
  const log::Recovered recovered;
  PromiseFile promise;
  Failure failure;
  Checkpointer checkpointer;
  SegmentKeeper keeper;
  LogThread log;
};

Disk::Disk(const Options& options, table::Table& table, log::Ring& ring, snapshot::Feed& feed,
           Doorbell& progressed) {
  try {
    parts_ = std::make_unique<Parts>(options, table, ring, feed, progressed);
  } catch (const wal::Damage& damage) {
    fail(
        "{}. Move {} away and start this voter with an empty folder: it will fetch everything from its peers",
        damage.what(), options.folder.string());
  }
}

Disk::~Disk() = default;

const log::Recovered& Disk::recovered() const { return parts_->recovered; }
void Disk::write_to(Position end) { parts_->log.write_to(end); }
void Disk::save(const log::Promise& promise) { parts_->log.save(promise); }
void Disk::truncate(Position end) { parts_->log.truncate(end); }
void Disk::set_acknowledged(Position acknowledged) { parts_->checkpointer.set_acknowledged(acknowledged); }
void Disk::set_table_bytes(std::uint64_t used) { parts_->checkpointer.set_table_bytes(used); }
log::DiskProgress Disk::progress() { return parts_->log.progress(); }

void Disk::install(const log::Point& end) {
  set_acknowledged({});  // It was a position in the old log.
  parts_->log.install(end);
}

void Disk::receive_snapshot(const std::function<void(const Sink&)>& receive) {
  parts_->checkpointer.receive(receive);
}

std::unique_ptr<Disk::Cursor> Disk::read_from(Position from) {
  auto cursor = std::make_unique<LogCursor>(parts_->contents.catalog, from);  // Pins before looking.
  if (from < parts_->contents.catalog.summary().start) return nullptr;
  return cursor;
}

std::unique_ptr<Disk::Cursor> Disk::read_from(Sequence from) {
  const wal::Cursor pin(parts_->contents.catalog, {});
  const auto position = wal::find_position(parts_->contents.catalog, from);
  return position ? read_from(*position) : nullptr;
}

Disk::Statistics Disk::statistics() const {
  const auto log = parts_->contents.catalog.summary();
  return {.syncs = parts_->log.syncs(),
          .checkpoints = parts_->checkpointer.taken(),
          .log_bytes = log.file_bytes + parts_->keeper.spare_bytes(),
          .oldest = log.first};
}

}  // namespace tidecast::disk
