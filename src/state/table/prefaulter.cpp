#include "table/prefaulter.hpp"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/mapping.hpp"
#include "base/threads.hpp"

namespace tidecast::table {
namespace {

constexpr std::uint64_t kPieceBytes = 16 << 20;  // Each gets a thread.
constexpr std::size_t kMostThreads = 32;

}  // namespace

bool populate(MutableBytes bytes, bool gathers) {
  if (gathers) {
    // The kernel makes a huge page only around a small one.
    for (std::size_t at = 0; at < bytes.size(); at += kHugePageBytes)
      ::madvise(&bytes[at], kPageBytes, MADV_POPULATE_WRITE);
    ::madvise(bytes.data(), bytes.size(), MADV_COLLAPSE);
  }
  return ::madvise(bytes.data(), bytes.size(), MADV_POPULATE_WRITE) == 0;
}

Prefaulter::Prefaulter(MutableBytes memory, std::uint64_t start, bool gathers)
    : memory_(memory),
      gathers_(gathers),
      threads_(std::min(allowed_cores().size(), kMostThreads)),
      ready_(start) {}

// Not fallocate(), which zeroes on one thread.
bool Prefaulter::advance(std::uint64_t end) {
  // Memory that is taken and then not used stays in proportion to what is.
  const std::uint64_t horizon = std::min(memory_.size(), end + end / 4);
  while (ready_ < std::min(end, memory_.size())) {
    for (std::uint64_t at = ready_ + pieces_.size() * kPieceBytes; at < horizon && pieces_.size() < threads_;
         at += kPieceBytes) {
      pieces_.push_back(std::async(std::launch::async, populate,
                                   memory_.subspan(at, std::min(kPieceBytes, memory_.size() - at)),
                                   gathers_));
    }
    if (!pieces_.front().get()) {
      pieces_.clear();
      return false;
    }
    pieces_.pop_front();
    ready_ += kPieceBytes;
  }
  return true;
}

}  // namespace tidecast::table
