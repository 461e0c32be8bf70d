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

// The file has two, a block apart. One is written until it has been synced, and then the other. So a torn
// write leaves a whole one.
struct Slot {
  std::array<char, 8> magic{'T', 'I', 'D', 'E', 'W', 'I', 'T', 'N'};
  std::uint64_t serial = 0;  // Rises with each sync. Its last bit is the slot's place.
  log::Witness witness;
  std::uint64_t checksum = 0;

  std::uint64_t sum() const { return log::checksum(bytes_of(*this).first(offsetof(Slot, checksum))); }
};

constexpr off_t offset_of(std::uint64_t serial) { return static_cast<off_t>(serial % 2 * wal::kBlock); }

std::optional<Slot> newest_slot(const Fd& file) {
  std::optional<Slot> newest;
  for (const std::uint64_t place : {0, 1}) {
    Slot slot;
    if (::pread(file.get(), &slot, sizeof slot, offset_of(place)) != sizeof slot) continue;
    if (slot.magic == Slot{}.magic && slot.checksum == slot.sum() &&
        (!newest || slot.serial > newest->serial))
      newest = slot;
  }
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
  int write(bool syncs) try {
    Fd file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!file && errno == ENOENT) {
      is_name_synced = false;
      file = create_for_owner(path, O_WRONLY, 0644);
    }
    if (!file) return errno;
    slot.checksum = slot.sum();
    errno = ENOSPC;  // For a short write.
    if (::pwrite(file.get(), &slot, sizeof slot, offset_of(slot.serial)) != sizeof slot) return errno;
    if (!syncs) return 0;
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

  void save(bool is_last) {
    const log::Witness before = std::exchange(slot.witness, take_shown());
    const Instant now = Clock::now();
    const bool is_due = is_last || now >= next_sync;
    if (!slot.witness) return;
    is_synced &= slot.witness == before;
    if (is_due) next_sync = now + kSyncEvery;
    began = now;
    if (is_due && (!is_synced || ::access(path.c_str(), F_OK) != 0)) {
      error = write(true);
      is_synced = error == 0;
    } else if (slot.witness != before && error == 0) {
      error = write(false);
    }
    began = Instant::max();
  }

  const std::filesystem::path path;
  std::mutex lock;
  log::Witness shown;                          // Under that lock.
  std::atomic<Instant> began{Instant::max()};  // The write that is under way.
  std::atomic<int> error{0};                   // Since the last sync, or of the reading.

  // Its thread's own.
  Slot slot;
  bool is_synced = false, is_name_synced = false;
  Instant next_sync{};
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
  thread_ = start_thread("witness", config.background_cores,
                         [state = state_, ending = std::move(ending)](const std::stop_token& stop) mutable {
                           while (sleep_unless_stopped(kWriteEvery, stop)) state->save(false);
                           state->save(true);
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
  if (const int error = state_->error; error == EBADMSG) {
    return fmt::format("{} is damaged", file);
  } else if (error != 0) {
    return fmt::format("{} cannot be used: {}", file, std::system_category().message(error));
  }
  if (state_->began.load() < now - kPatience) return fmt::format("the disk of {} does not answer", file);
  return is_volatile_ ? fmt::format("{} is in memory", file) : "";
}

}  // namespace tidecast::node
