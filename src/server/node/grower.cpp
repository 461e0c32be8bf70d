#include "node/grower.hpp"

#include <spdlog/spdlog.h>

#include "base/start_thread.hpp"

namespace tidecast::node {
namespace {

// Other programs may take the memory meanwhile, so it looks again after so many steps.
constexpr int kStepsPerLook = 16;

}  // namespace

void Grower::grow_to(std::uint64_t memory) {
  thread_ = {};
  has_failed_ = false;
  if (memory < table_.capacity())
    spdlog::warn("`memory` stays {} bytes, since only a restart lowers it", table_.capacity());
  if (memory <= table_.capacity()) return;
  try {
    if (memory > table_.ceiling())
      fail("the node started with a `memory_ceiling` of {}, and only a restart raises that",
           table_.ceiling());
    expect_room_for(memory);
  } catch (const Error& error) {
    throw Error(describe_failure(memory, error));
  }
  spdlog::info("raising `memory` from {} to {} bytes", table_.capacity(), memory);
  thread_ = start_thread("grow", cores_, [this, memory](const std::stop_token& stop) { run(memory, stop); });
}

// Linux seldom refuses a page: it kills a process instead. And a sealed table gives none back.
void Grower::expect_room_for(std::uint64_t memory) const {
  const std::uint64_t for_a_stop = table::piece_bytes(table_.view().size());
  const std::uint64_t needed = table_.lacks_for(memory) + for_a_stop, free = free_memory_();
  if (needed > free) fail("that needs {} bytes more, and only {} are free for this node", needed, free);
}

// It rests for as long as it has worked, since each step interrupts the other cores.
void Grower::run(std::uint64_t memory, const std::stop_token& stop) try {
  Instant began = Clock::now();
  for (int step = 1; !table_.grow_toward(memory); ++step, began = Clock::now()) {
    if (step % kStepsPerLook == 0) expect_room_for(memory);
    if (!sleep_unless_stopped(std::min<Duration>(Clock::now() - began, 10ms), stop)) return;
  }
  on_grown_(memory);
  spdlog::info("`memory` is now {} bytes", memory);
} catch (const std::exception& error) {
  spdlog::error("{}", describe_failure(memory, error));
  has_failed_ = true;
}

std::string Grower::describe_failure(std::uint64_t memory, const std::exception& cause) const {
  return fmt::format("`memory` stays {} bytes, and cannot rise to {}: {}", table_.capacity(), memory,
                     cause.what());
}

}  // namespace tidecast::node
