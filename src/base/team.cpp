#include "base/team.hpp"

#include <immintrin.h>

#include "base/start_thread.hpp"

namespace tidecast {

Team::Team(const char* name, std::span<const int> cores, Idle idle, Doorbell& owner, Job job)
    : idle_(idle), owner_(owner), job_(std::move(job)), members_(cores.size()) {
  for (std::size_t member = 0; member < cores.size(); ++member) {
    threads_.push_back(start_thread(name, cores.subspan(member, cores[member] == kAnyCore ? 0 : 1),
                                    [this, member](const std::stop_token& stop) { run(member, stop); }));
  }
}

Team::~Team() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void Team::set_first_on_duty(std::size_t count) {
  const std::size_t polling = idle_ == Idle::sleep ? 0 : count;
  if (polling == polling_.load(std::memory_order_relaxed)) return;
  polling_.store(polling);
  for (std::size_t member = 0; member < polling; ++member) members_[member].bell.ring();
}

void Team::ring_members() {
  for (Member& member : members_) member.bell.ring();
}

void Team::run(std::size_t member, const std::stop_token& stop) {
  Member& own = members_[member];
  const std::stop_callback on_stop(stop, [&] { own.bell.ring(); });
  for (Instant began = Clock::now(); !stop.stop_requested();) {
    bool worked = job_(member);
    if (!worked && member < polling_.load(std::memory_order_relaxed)) {
      idle_ == Idle::spin ? _mm_pause() : std::this_thread::yield();
    } else if (!worked) {
      own.bell.arm();
      worked = job_(member);
      if (!worked && member >= polling_.load() && !stop.stop_requested()) own.bell.wait(1s);
      own.bell.disarm();
    }
    const Instant before = std::exchange(began, Clock::now());
    if (!worked) continue;
    own.duty.add(began - before);
    if (member < polling_.load(std::memory_order_relaxed)) continue;
    ring_members();
    owner_.ring();
  }
}

}  // namespace tidecast
