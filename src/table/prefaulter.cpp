#include "table/prefaulter.hpp"

#include <sched.h>
#include <sys/mman.h>

#include <algorithm>

namespace tidecast::table {
namespace {

constexpr std::uint64_t kPieceBytes = 16 << 20;
constexpr int kMostThreads = 32;

std::size_t threads_allowed() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp(CPU_COUNT(&cores), 1, kMostThreads);
}

}  // namespace

// Not fallocate(), which zeroes on one thread.
bool Prefaulter::advance(std::uint64_t end) {
  const std::size_t threads = threads_allowed();
  // Memory that is taken and then not used stays in proportion to what is.
  const std::uint64_t horizon = std::min(memory_.size(), end + end / 4);
  while (ready_ < std::min(end, memory_.size())) {
    for (std::uint64_t at = ready_ + pieces_.size() * kPieceBytes; at < horizon && pieces_.size() < threads;
         at += kPieceBytes) {
      pieces_.push_back(std::async(std::launch::async, ::madvise, &memory_[at],
                                   std::min(kPieceBytes, memory_.size() - at), MADV_POPULATE_WRITE));
    }
    if (pieces_.front().get() != 0) {
      pieces_.clear();
      return false;
    }
    pieces_.pop_front();
    ready_ += kPieceBytes;
  }
  return true;
}

}  // namespace tidecast::table
