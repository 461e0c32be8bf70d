#include "table/prefaulter.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "base/threads.hpp"

namespace tidecast::table {
namespace {

// Each piece gets a thread, which costs more than mapping 16 MiB that are there already.
constexpr std::uint64_t kFreshPieceBytes = 16 << 20, kPresentPieceBytes = 256 << 20;
constexpr std::size_t kMostThreads = 32;

}  // namespace

Prefaulter::Prefaulter(MutableBytes memory, std::uint64_t start, int advice)
    : memory_(memory),
      advice_(advice),
      threads_(std::min(allowed_cores().size(), kMostThreads)),
      ready_(start) {}

// Not fallocate(), which zeroes on one thread.
bool Prefaulter::advance(std::uint64_t end) {
  const std::uint64_t piece = advice_ == MADV_POPULATE_READ ? kPresentPieceBytes : kFreshPieceBytes;
  // Memory that is taken and then not used stays in proportion to what is.
  const std::uint64_t horizon = std::min(memory_.size(), end + end / 4);
  while (ready_ < std::min(end, memory_.size())) {
    for (std::uint64_t at = ready_ + pieces_.size() * piece; at < horizon && pieces_.size() < threads_;
         at += piece) {
      pieces_.push_back(std::async(std::launch::async, ::madvise, &memory_[at],
                                   std::min(piece, memory_.size() - at), advice_));
    }
    if (pieces_.front().get() != 0) {
      pieces_.clear();
      return false;
    }
    pieces_.pop_front();
    ready_ += piece;
  }
  return true;
}

}  // namespace tidecast::table
