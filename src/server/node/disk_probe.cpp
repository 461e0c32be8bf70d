#include "node/disk_probe.hpp"

#include <fcntl.h>

#include "base/fd.hpp"
#include "base/start_thread.hpp"

namespace tidecast::node {
namespace {

// Returns 0, or the errno.
int try_writing(const std::filesystem::path& folder) {
  const Fd file(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  return file && ::write(file.get(), "", 1) == 1 && ::fdatasync(file.get()) == 0 ? 0 : errno;
}

}  // namespace

struct DiskProbe::State {
  void sync_once(const std::filesystem::path& folder) {
    const Instant start = Clock::now();
    began = start;
    const int error = try_writing(folder);
    // Lack of room, of permission or of the folder says nothing of the disk, and has troubles of its own.
    has_failed = error == EIO || error == EROFS || error == EUCLEAN || error == EBADMSG;
    last = Clock::now() - start;
    began = Instant::max();
  }

  std::atomic<std::uint64_t> log_syncs{0};
  std::atomic<Instant> began{Instant::max()};
  std::atomic<Duration> last{};
  std::atomic<bool> has_failed{false};
};

DiskProbe::DiskProbe(std::filesystem::path folder, std::span<const int> cores)
    : state_(std::make_shared<State>()),
      thread_(start_thread("disk probe", cores,
                           [state = state_, folder = std::move(folder)](const std::stop_token& stop) {
                             for (std::uint64_t syncs = 0; sleep_unless_stopped(500ms, stop);) {
                               const std::uint64_t before = std::exchange(syncs, state->log_syncs);
                               if (syncs == before || state->has_failed) state->sync_once(folder);
                             }
                           })) {}

DiskProbe::~DiskProbe() {
  thread_.request_stop();
  if (state_->began.load() != Instant::max()) thread_.detach();
}

Duration DiskProbe::lag(Instant now, std::uint64_t log_syncs) {
  if (state_->log_syncs.exchange(log_syncs) != log_syncs) state_->last = Duration{};
  return std::max(now - std::min(now, state_->began.load()), state_->last.load());
}

bool DiskProbe::has_failed() const { return state_->has_failed; }

}  // namespace tidecast::node
