#include "disk/disk.hpp"

#include "disk/custodian.hpp"
#include "disk/custody.hpp"
#include "disk/durability.hpp"
#include "disk/recovery.hpp"
#include "wal/cursor.hpp"

namespace tidecast::disk {
namespace {

class LogCursor final : public Disk::Cursor {
 public:
  LogCursor(std::shared_ptr<Contents> contents, Position from)
      : contents_(std::move(contents)),
        cursor_(contents_->catalog, from, wal::File::Mode::read_shared),
        memory_(wal::aligned_memory(wal::kMaxBatchBytes)) {}

  Position position() const override { return cursor_.position(); }
  Bytes read(Position limit) override { return cursor_.read(limit, {memory_.data(), memory_.size()}); }

 private:
  std::shared_ptr<Contents> contents_;
  wal::Cursor cursor_;
  Mapping memory_;
};

Folder open_folder(const std::filesystem::path& path) {
  Folder folder(path, Folder::Access::create);
  folder.guard();
  if (!folder.is_used()) PromiseFile::create(folder, {});
  return folder;
}

}  // namespace

struct Disk::State {
  Statistics statistics_of(const Parts* shown) const;

  State(const Options& options, table::Table& table, log::Ring& ring, snapshot::Feed& feed,
        Doorbell& progressed)
      : around{options, ring, feed, progressed, totals},
        parts(recover(table, ring)),
        custody(recovered.promise),
        custodian(around, parts) {}

  std::shared_ptr<Parts> recover(table::Table& table, log::Ring& ring) {
    if (!around.options.allow_volatile) require_durable(around.options.folder);
    Folder folder = open_folder(around.options.folder);
    const std::optional<log::Kept>& kept = around.options.kept;
    auto contents =
        std::make_shared<Contents>(folder, kept ? std::optional(kept->end.position) : std::nullopt);
    recovered = replay(folder, *contents, table, ring, kept);
    totals.table_bytes = table.used();
    PromiseFile file = settle(folder, *contents);
    return std::make_shared<Parts>(around, std::move(folder), std::move(file), std::move(contents));
  }

  Totals totals;
  const Parts::Surroundings around;
  log::Recovered recovered;

  // The node's thread only.
  std::shared_ptr<Parts> parts;  // Null from the loss of a file until remake().
  Custody custody;

  std::atomic<bool> is_snapshot_saved{false};  // The one received last.
  Custodian custodian;
};

Disk::Disk(const Options& options, table::Table& table, log::Ring& ring, snapshot::Feed& feed,
           Doorbell& progressed) {
  try {
    state_ = std::make_unique<State>(options, table, ring, feed, progressed);
  } catch (const wal::Damage& damage) {
    fail(
        "{}. Keep {}: it may hold the last copy of a write. Only if the cluster takes writes without this "
        "voter, or all are stopped and three others still have their own folders, which `tidecast inspect` "
        "passes, move that aside and start this voter with an empty folder, which it fills from its peers",
        damage.what(), options.folder.string());
  }
}

Disk::~Disk() = default;

const log::Recovered& Disk::recovered() const { return state_->recovered; }

void Disk::write_to(Position end) {
  if (state_->parts) state_->parts->log.write_to(end);
}

void Disk::save(const log::Promise& promise) {
  state_->custody.on_save(promise);
  if (state_->parts) state_->parts->log.save(promise);
}

void Disk::truncate(Position end) {
  state_->custody.on_truncate();
  if (state_->parts) state_->parts->log.truncate(end);
}

void Disk::install(const log::Point& end, Position shared) {
  set_acknowledged({});  // It was a position in the old log.
  state_->custody.on_install();
  if (!state_->parts) return;
  if (state_->is_snapshot_saved) return state_->parts->log.install(end, shared);
  state_->parts->failure.record(wal::Missing("a snapshot arrived while the folder was gone"));
}

void Disk::pause() {
  state_->custody.on_pause();
  if (state_->parts) state_->parts->log.pause();
}

void Disk::resume(Position shared) {
  state_->custody.on_install();
  state_->parts->log.resume(shared);
}

bool Disk::is_paused() const { return state_->custody.is_paused(); }

void Disk::set_electing(bool is_electing) {
  if (state_->parts) state_->parts->checkpointer.log_limit().set_lifted(is_electing);
}

void Disk::set_stranded(bool is_stranded) {
  if (state_->parts) state_->parts->checkpointer.set_stranded(is_stranded);
}

void Disk::set_acknowledged(Position acknowledged) {
  if (state_->parts) state_->parts->checkpointer.set_acknowledged(acknowledged);
}

void Disk::set_table_bytes(std::uint64_t used) {
  state_->totals.table_bytes.store(used, std::memory_order_relaxed);
}

void Disk::set_applied(Position applied) { state_->totals.applied.store(applied, std::memory_order_relaxed); }

void Disk::set_loaded_bytes(std::uint64_t used) { state_->totals.loaded_bytes = used; }

bool Disk::is_snapshot_blocked() const {
  return state_->parts && state_->parts->checkpointer.is_snapshot_blocked();
}

log::DiskProgress Disk::progress() {
  State& state = *state_;
  if (state.parts && state.parts->failure.happened()) [[unlikely]] {
    if (!state.parts->failure.is_mendable() && !state.custody.outlives_errors()) state.parts->failure.check();
    state.parts->contents->catalog.close();
    state.parts.reset();
    state.custody.on_lost();
    state.custodian.give_up(state.custody.promise());
  }
  if (state.parts) {
    const log::DiskProgress own =
        state.parts->log.progress();  // First: a remake that is done has made its demand.
    state.custody.on_progress(own, state.parts->checkpointer.is_demanded());
  }
  log::DiskProgress progress = state.custody.progress();
  progress.is_lost |= state.custodian.is_blind();
  return progress;
}

bool Disk::could_start() {
  State& state = *state_;
  if (state.parts && state.custody.state() == Custody::State::whole) {
    try {
      state.parts->folder.directory().check();
      if (!state.parts->failure.happened()) return true;
    } catch (const wal::Missing& loss) {
      state.parts->failure.record(loss);
    }
  }
  if (const std::string obstacle = state.custodian.obstacle(); !obstacle.empty()) fail("{}", obstacle);
  return false;
}

void Disk::remake(const log::Point& applied, Position end) {
  State& state = *state_;
  if (state.parts) return;
  state.parts = state.custodian.take_blank();
  if (!state.parts) return;
  state.custody.on_remake();
  state.parts->log.remake(state.custody.promise(), applied, state.around.ring.range(applied.position, end));
  if (state.custody.is_paused()) state.parts->log.pause();
}

void Disk::reload(table::Table& table, Position to) {
  if (!state_->parts) fail("a file of its folder has gone");
  state_->parts->checkpointer.reload(table, to);
}

log::Point Disk::fold(table::Table& table, Position to) {
  require(state_->parts != nullptr, "only files ask for a fold");
  return state_->parts->checkpointer.fold(table, to);
}

void Disk::receive_snapshot(const std::function<void(const Sink&)>& receive, const std::stop_token& stop) {
  state_->is_snapshot_saved = false;
  // If it is not saved, remake() will save it from the table.
  if (const auto parts = state_->custodian.current()) {
    state_->is_snapshot_saved = parts->checkpointer.receive(receive, stop);
  } else {
    receive([](Bytes) {});
  }
}

std::unique_ptr<Disk::Cursor> Disk::read_from(Position from) {
  const auto parts = state_->custodian.current();
  if (!parts) return nullptr;
  auto cursor = std::make_unique<LogCursor>(parts->contents, from);  // Pins before looking.
  const auto log = parts->contents->catalog.summary();
  if (from < log.start || (from < log.checkpoint && log.end - from > parts->keeper.longest_catch_up()))
    return nullptr;
  return cursor;
}

std::unique_ptr<Disk::Cursor> Disk::read_from(Sequence from) {
  const auto parts = state_->custodian.current();
  if (!parts) return nullptr;
  const wal::Cursor pin(parts->contents->catalog, {});
  const auto position = wal::find_position(parts->contents->catalog, from);
  return position ? std::make_unique<LogCursor>(parts->contents, *position) : nullptr;
}

std::unique_ptr<Disk::Cursor> Disk::read_from(const log::IsEarly& is_early, Position end) {
  const auto parts = state_->custodian.current();
  if (!parts) return nullptr;
  const wal::Cursor pin(parts->contents->catalog, {});
  return std::make_unique<LogCursor>(parts->contents,
                                     wal::find_position(parts->contents->catalog, is_early, end));
}

Disk::Statistics Disk::statistics() const { return state_->statistics_of(state_->custodian.current().get()); }

Disk::Statistics Disk::glance() const { return state_->statistics_of(state_->parts.get()); }

Disk::Statistics Disk::State::statistics_of(const Parts* shown) const {
  if (!shown) return {.syncs = totals.syncs, .checkpoints = totals.checkpoints};
  const wal::Catalog& log = shown->contents->catalog;
  return {.syncs = totals.syncs,
          .checkpoints = totals.checkpoints,
          .log_bytes = log.shown_file_bytes() + shown->keeper.spare_bytes(),
          .log_bound_bytes = shown->keeper.bound_bytes(),
          .free_bytes = custodian.free_bytes(),
          .needed_bytes = shown->keeper.needed_bytes(),
          .oldest = log.shown_first(),
          .log_lasts = shown->keeper.log_lasts()};
}

std::uint64_t Disk::growth_bytes_beside(const std::filesystem::path& folder) const {
  const auto own = wal::identify(AT_FDCWD, state_->around.options.folder);
  const auto other = wal::identify(AT_FDCWD, folder);
  if (own && other && own->birth.device != other->birth.device) return 0;
  const auto parts = state_->custodian.current();
  return parts ? parts->keeper.growth_bytes() : UINT64_MAX / 2;
}

std::string Disk::trouble() const { return state_->custodian.trouble(); }

bool Disk::has_trouble() const { return state_->custodian.has_trouble(); }

}  // namespace tidecast::disk
