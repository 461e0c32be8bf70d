#include "disk/custodian.hpp"

#include "base/start_thread.hpp"
#include "disk/durability.hpp"
#include "disk/touched_file.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk {
namespace {

// Writes go on being confirmed for this long after any file but their own is removed.
// A look costs one stat() a segment.
constexpr Duration kWatchInterval = 100ms;
constexpr Duration kRetryInterval = 1s;

// A start takes a gap for a loss, so they go from one end.
template <class Order, class Predicate>
void remove_segments(const wal::Directory& folder, Order order, Predicate is_unwanted) {
  std::vector<std::string> names = folder.names();
  std::ranges::sort(names, order);
  for (const std::string& name : names) {
    if (const auto number = wal::segment_number(name); number && is_unwanted(*number)) folder.remove(name);
  }
}

// The first command of new parts demands it.
bool has_its_checkpoint(const Parts& remade) {
  return remade.log.commands_done() > 0 && !remade.checkpointer.is_demanded();
}

}  // namespace

Custodian::Custodian(const Parts::Surroundings& around, std::shared_ptr<Parts> first)
    : around_(around),
      folder_(first->folder),
      folder_id_(first->promise.manifest().folder_id),
      free_bytes_(folder_.directory().unheld_bytes()),
      current_(first) {
  thread_ = start_thread(
      "custodian", around.options.background_cores,
      [this, first = std::move(first)](const std::stop_token& stop) mutable { run(stop, std::move(first)); });
}

void Custodian::give_up(const log::Promise& promise) {
  const std::lock_guard lock(mutex_);
  current_.reset();
  promise_ = promise;
}

std::shared_ptr<Parts> Custodian::take_blank() {
  const std::lock_guard lock(mutex_);
  require(!current_, "blank parts replace those that were given up");
  return current_ = std::move(blank_);
}

std::shared_ptr<Parts> Custodian::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

std::string Custodian::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

std::string Custodian::obstacle() const {
  const std::lock_guard lock(mutex_);
  return obstacle_;
}

void Custodian::run(const std::stop_token& stop, std::shared_ptr<Parts> parts) {
  while (!stop.stop_requested()) {
    try {
      if (!parts) parts = make_blank();
      watch(stop, parts);
      if (stop.stop_requested()) return;
      parts->log.await_end();
      const wal::Catalog& catalog = parts->contents->catalog;
      successor_ = {.folder_id = folder_id_,
                    .remade_from = parts->keeper.unused_number(),
                    .old_log = {catalog.end().segment, catalog.summary().end}};
      promise_saves_ = parts->promise.saves();
      // The voter may have confirmed writes to these files, though their checkpoint has gone again.
      if (remake_ && has_its_checkpoint(*parts)) remake_.reset();
      if (!remake_) old_ = parts->contents;
      const std::string cause = parts->failure.cause();
      if (!remake_) set_trouble(cause + ": this voter confirms no write until it has made its folder again");
      parts.reset();
      is_blind_ = false;
      touched_.clear();
      if (remake_) fail("{}", cause);
    } catch (const std::exception& error) {
      set_trouble(fmt::format("this voter confirms no write, because it cannot make its folder again: {}",
                              error.what()),
                  error.what());
      pause(stop, kRetryInterval);
    }
  }
}

void Custodian::watch(const std::stop_token& stop, const std::shared_ptr<Parts>& parts) {
  for (TailWatch tail(parts->contents->catalog); !stop.stop_requested() && !parts->failure.happened();
       pause(stop, kWatchInterval)) {
    try {
      look(*parts, tail);
    } catch (const wal::Blocked& error) {
      is_blind_ = true;
      set_trouble(
          fmt::format("this voter confirms no write until it can look at its files: {}", error.what()),
          error.what());
      around_.progressed.ring();
    } catch (const std::exception& error) {
      parts->failure.record(error);
    }
  }
  while (!stop.stop_requested() && parts.use_count() > 1) pause(stop, 10ms);
}

void Custodian::look(Parts& parts, TailWatch& tail) {
  folder_.directory().check();
  tail.check();
  touched_.merge(folder_.directory().take_touched());
  for (; !touched_.empty(); touched_.erase(touched_.begin()))
    check_touched(parts, *touched_.begin(), folder_id_);
  free_bytes_ = folder_.directory().unheld_bytes();
  if (is_blind_.exchange(false)) {
    set_trouble(remake_ ? "this voter confirms no write until it has made its folder again" : "");
    around_.options.warn(fmt::format("the files in {} are as they were", folder_.path().string()));
    around_.progressed.ring();
  }
  if (remake_ && has_its_checkpoint(parts)) finish_remaking();
  if (old_ && parts.checkpointer.room_bytes() < 0) trim_old_log();
}

std::shared_ptr<Parts> Custodian::make_blank() {
  take_folder();
  if (!around_.options.allow_volatile) require_durable(folder_.path());
  if (folder_.directory().retire_files()) {
    around_.options.warn(fmt::format("files that others have put in {} will be kept there, as foreign-*",
                                     folder_.path().string()));
  }
  folder_.remove_unfinished();
  const Manifest manifest = !remake_ || has_remake_stood() ? successor_ : *remake_;
  remake_ = successor_ = manifest;
  // Those of a try that failed, and the old spares, whose room the new ones may need.
  remove_segments(folder_.directory(), std::greater{},
                  [&](std::uint64_t number) { return number > manifest.old_log.segment; });

  std::unique_lock lock(mutex_);
  const log::Promise promise = promise_;
  lock.unlock();
  PromiseFile draft = PromiseFile::draft(folder_, promise, manifest, promise_saves_);
  wal::create_last_batch(folder_.directory());
  auto contents = std::make_shared<Contents>(folder_, manifest.remade_from);
  auto parts = std::make_shared<Parts>(around_, folder_, std::move(draft), std::move(contents));
  lock.lock();
  blank_ = parts;
  obstacle_.clear();
  around_.progressed.ring();
  return parts;
}

void Custodian::take_folder() {
  const auto refuse = [&] {
    fail("other data has been put in {}: move that elsewhere, and keep this voter running",
         folder_.path().string());
  };
  if (folder_.directory().is_at_its_path()) {
    if (has_others_promise()) refuse();
    return;
  }
  const Folder found(around_.options.folder, Folder::Access::create);
  if (found.is_used()) refuse();
  found.guard();
  folder_ = found;
}

bool Custodian::has_others_promise() const try {
  return folder_.holds(folder_.promise()) &&
         PromiseFile(folder_.promise(), wal::File::Mode::read).manifest().folder_id != folder_id_;
} catch (const wal::Blocked&) {
  throw;
} catch (const Error&) {
  return false;
}

bool Custodian::has_remake_stood() const try {
  return !remake_.value().is_remaking(read_checkpoint_label(folder_).first_segment);
} catch (const wal::Blocked&) {
  throw;
} catch (const Error&) {
  return false;
}

void Custodian::trim_old_log() {
  const auto log = old_->catalog.summary();
  Position needed = log.checkpoint;
  try {
    // With an older checkpoint, or with none, a start needs more, if the log has that much.
    const Position start = read_checkpoint_label(folder_).log_start().position;
    if (start >= log.start) needed = std::min(needed, start);
  } catch (const wal::Damage&) {  // NOLINT(bugprone-empty-catch): a start refuses this folder.
  }
  std::uint64_t first = 0;
  for (const wal::Place& place : old_->catalog.places()) {
    first = place.segment.number;
    if (place.end > needed) break;
  }
  remove_segments(folder_.directory(), std::less{}, [&](std::uint64_t number) { return number < first; });
  old_.reset();
}

void Custodian::finish_remaking() {
  const std::uint64_t first = remake_.value().remade_from;
  remove_segments(folder_.directory(), std::greater{}, [&](std::uint64_t number) { return number < first; });
  folder_.end_restore();  // Its mark may have been copied here.
  remake_.reset();
  old_.reset();
  set_trouble({});
  around_.options.warn(fmt::format("{} has been made again from memory", folder_.path().string()));
}

void Custodian::set_trouble(const std::string& trouble, const std::string& obstacle) {
  std::unique_lock lock(mutex_);
  obstacle_ = obstacle;
  has_trouble_ = !trouble.empty();
  if (std::exchange(trouble_, trouble) == trouble || trouble.empty()) return;
  lock.unlock();
  around_.options.warn(trouble);
}

void Custodian::pause(const std::stop_token& stop, Duration time) {
  std::unique_lock lock(mutex_);
  stopped_.wait_for(lock, stop, time, [] { return false; });
}

}  // namespace tidecast::disk
