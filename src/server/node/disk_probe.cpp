#include "node/disk_probe.hpp"

#include <fcntl.h>

#include "base/fd.hpp"
#include "base/start_thread.hpp"

namespace tidecast::node {

struct DiskProbe::State {
  // A failure is for the log to find, and to judge.
  void sync_once(const std::filesystem::path& folder) {
    const Instant start = Clock::now();
    began = start;
    if (const Fd file(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)); file) {
      if (::write(file.get(), "", 1) == 1) ::fdatasync(file.get());
    }
    last = Clock::now() - start;
    began = Instant::max();
  }

  std::atomic<std::uint64_t> log_syncs{0};
  std::atomic<Instant> began{Instant::max()};
  std::atomic<Duration> last{};
};

DiskProbe::DiskProbe(std::filesystem::path folder, std::span<const int> cores)
    : state_(std::make_shared<State>()),
      thread_(start_thread("disk probe", cores,
                           [state = state_, folder = std::move(folder)](const std::stop_token& stop) {
                             for (std::uint64_t syncs = 0; sleep_unless_stopped(500ms, stop);) {
                               const std::uint64_t before = std::exchange(syncs, state->log_syncs);
                               if (syncs == before) state->sync_once(folder);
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

}  // namespace tidecast::node
