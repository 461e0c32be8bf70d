#include "node/witness_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/owner.hpp"
#include "base/start_thread.hpp"
#include "disk/durability.hpp"
#include "log/checksum.hpp"
#include "wal/file.hpp"

namespace tidecast::node {
namespace {

// The file has three, a block apart. The first two are written and synced in turn, so a torn write leaves a
// whole one. The third waits for no sync, so a crash of the process finds it up to date.
struct Slot {
  std::array<char, 8> magic{'T', 'I', 'D', 'E', 'W', 'I', 'T', 'N'};
  std::uint64_t serial = 0;  // Rises with each sync. Its last bit is the slot's place.
  log::Witness witness;
  std::uint64_t checksum = 0;

  std::uint64_t sum() const { return log::checksum(bytes_of(*this).first(offsetof(Slot, checksum))); }
};

constexpr off_t offset_of(std::uint64_t serial) { return static_cast<off_t>(serial % 2 * wal::kBlock); }

constexpr off_t kUnsyncedOffset = 2 * wal::kBlock;

std::optional<Slot> read_slot(const Fd& file, off_t offset) {
  Slot slot;
  const bool is_sound = ::pread(file.get(), &slot, sizeof slot, offset) == sizeof slot &&
                        slot.magic == Slot{}.magic && slot.checksum == slot.sum();
  return is_sound ? std::optional(slot) : std::nullopt;
}

// Returns 0, or the errno.
int write_slot(const Fd& file, Slot slot, off_t offset) {
  slot.checksum = slot.sum();
  errno = ENOSPC;  // For a short write.
  return ::pwrite(file.get(), &slot, sizeof slot, offset) == sizeof slot ? 0 : errno;
}

std::optional<Slot> newest_slot(const Fd& file) {
  std::optional<Slot> newest;
  for (const std::uint64_t place : {0, 1}) {
    const std::optional<Slot> slot = read_slot(file, offset_of(place));
    if (slot && (!newest || slot->serial > newest->serial)) newest = slot;
  }
  const std::optional<Slot> unsynced = read_slot(file, kUnsyncedOffset);
  if (!newest) return unsynced;
  log::Witness& witness = newest->witness;
  if (unsynced && unsynced->witness.cluster == witness.cluster &&
      unsynced->witness.is_beyond(witness.opening.epoch, witness.acknowledged))
    witness = unsynced->witness;
  return newest;
}

bool is_in_memory(const std::filesystem::path& file) try {
  return disk::is_volatile(file);
} catch (const std::exception&) {
  return false;  // Writing it will fail too.
}

}  // namespace

struct WitnessFile::State {
  // It is opened each time, so that a file which was removed is made again. Returns 0, or the errno.
  int write_and_sync() try {
    Fd file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!file && errno == ENOENT) {
      is_name_synced = false;
      file = create_for_owner(path, O_WRONLY, 0644);
    }
    if (!file) return errno;
    if (const int failure = write_slot(file, slot, offset_of(slot.serial))) return failure;
    if (::fdatasync(file.get()) != 0) return errno;
    if (!is_name_synced) {
      const Fd folder(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!folder || ::fsync(folder.get()) != 0) return errno;
      is_name_synced = true;
    }
    slot.serial++;
    return 0;
  } catch (const std::exception&) {
    return EIO;
  }

  log::Witness take_shown() {
    const std::scoped_lock held(lock);
    return shown;
  }

  void save() {
    const log::Witness before = std::exchange(slot.witness, take_shown());
    if (!slot.witness) return;
    is_synced &= slot.witness == before;
    began = Clock::now();
    if (!is_synced || ::access(path.c_str(), F_OK) != 0) {
      error = write_and_sync();
      is_synced = error == 0;
    }
    began = Instant::max();
  }

  // Only save() makes the file, and tells why it cannot be opened.
  void note() {
    const log::Witness witness = take_shown();
    if (!witness || witness == noted) return;
    const Fd file(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    note_error = file ? write_slot(file, {.witness = witness}, kUnsyncedOffset) : 0;
    if (file && note_error == 0) noted = witness;
  }

  const std::filesystem::path path;
  std::mutex lock;
  log::Witness shown;                          // Under that lock.
  std::atomic<Instant> began{Instant::max()};  // The write that is under way.
  std::atomic<int> error{0};                   // Since the last sync, or of the reading.
  std::atomic<int> note_error{0};

  log::Witness noted;  // Only note() uses it, and only save() the rest.
  Slot slot;
  bool is_synced = false, is_name_synced = false;
};

WitnessFile::WitnessFile(const config::Config& config)
    : state_(std::make_shared<State>(std::filesystem::absolute(path_of(config)))),
      is_volatile_(!config.storage.allow_volatile && is_in_memory(config.cluster_file)) {
  const Fd file(::open(state_->path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (!file) {
    state_->error = errno == ENOENT ? 0 : errno;
  } else if (const std::optional<Slot> slot = newest_slot(file)) {
    found_ = slot->witness;
    state_->slot.serial = slot->serial;  // It may not have been synced.
  } else {
    state_->error = EBADMSG;
  }
  std::promise<void> ending;
  ended_ = ending.get_future();
  thread_ = start_thread("witness-sync", config.background_cores,
                         [state = state_, cores = config.background_cores,
                          ending = std::move(ending)](const std::stop_token& stop) mutable {
                           std::jthread writer =
                               start_thread("witness", cores, [state](const std::stop_token& own) {
                                 while (sleep_unless_stopped(kWriteEvery, own)) state->note();
                               });
                           // The first mark makes the file, so it waits no longer than for a write.
                           while (sleep_unless_stopped(state->slot.witness ? kSyncEvery : kWriteEvery, stop))
                             state->save();
                           state->save();
                           writer = {};
                           ending.set_value();
                         });
}

WitnessFile::~WitnessFile() {
  {
    const std::scoped_lock held(state_->lock);
    state_->shown = latest_;
  }
  thread_.request_stop();
  if (ended_.wait_for(kPatience) != std::future_status::ready) thread_.detach();
}

void WitnessFile::show(const log::Witness& witness) {
  if (witness == given_) return;
  latest_ = witness;
  if (const std::unique_lock held(state_->lock, std::try_to_lock); held) state_->shown = given_ = witness;
}

std::string WitnessFile::trouble(Instant now) const {
  const std::string& file = state_->path.native();
  if (const int error = state_->error != 0 ? state_->error.load() : state_->note_error.load();
      error == EBADMSG) {
    return fmt::format("{} is damaged", file);
  } else if (error != 0) {
    return fmt::format("{} cannot be used: {}", file, std::system_category().message(error));
  }
  if (state_->began.load() < now - kPatience) return fmt::format("the disk of {} does not answer", file);
  return is_volatile_ ? fmt::format("{} is in memory", file) : "";
}

}  // namespace tidecast::node
