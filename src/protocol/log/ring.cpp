#include "log/ring.hpp"

#include <linux/mman.h>

#include "base/numbers.hpp"

namespace tidecast::log {
namespace {

// A collapse first waits for every core, which takes milliseconds where they poll.
constexpr std::size_t kStep = 16 * kHugePageBytes;

// Small steps keep others from waiting long for the address space.
void map_pages(MutableBytes range) {
  constexpr std::size_t kAtOnce = 256 * 1024;
  for (std::size_t at = 0; at < range.size(); at += kAtOnce)
    madvise(&range[at], std::min(kAtOnce, range.size() - at), MADV_POPULATE_WRITE);
}

// Huge pages are taken ten times as fast, and a stop frees them forty times as fast. Most systems give shared
// memory none by themselves, but collapse a range that has a page already.
void take_memory(MutableBytes range) {
  for (std::size_t at = 0; at < range.size(); at += kHugePageBytes)
    madvise(&range[at], kPageBytes, MADV_POPULATE_WRITE);
  if (range.size() >= kHugePageBytes) madvise(range.data(), range.size(), MADV_COLLAPSE);
  map_pages(range);
}

}  // namespace

Ring::Ring(std::size_t size, std::size_t history)
    : size_(round_up(size, kPageBytes)),
      capacity_(round_up(std::max(size, history), kPageBytes)),
      file_(memfd_create("tidecast-ring", MFD_CLOEXEC)) {
  if (!file_ || ftruncate(file_.get(), capacity_) != 0)
    fail_errno("cannot create a buffer of {} bytes", capacity_);
  // Linux aligns a mapping to huge pages if it is a whole number of them.
  memory_ = Mapping(round_up(capacity_ + size_, kHugePageBytes), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  const int flags = MAP_SHARED | MAP_FIXED;
  for (const auto& [offset, bytes] : {std::pair{std::size_t{0}, capacity_}, std::pair{capacity_, size_}}) {
    if (mmap(memory_.data() + offset, bytes, PROT_READ | PROT_WRITE, flags, file_.get(), 0) == MAP_FAILED)
      fail_errno("cannot map a buffer of {} bytes", capacity_);
  }
  if (capacity_ == size_) populate({}, {});
}

void Ring::populate(Position from, const std::stop_token& stop) const {
  const std::size_t first = from.value % capacity_ / kStep * kStep;
  const std::size_t all = round_up(capacity_, kStep);
  for (std::size_t done = 0; done < all && !stop.stop_requested(); done += kStep) {
    const std::size_t offset = (first + done) % all;
    take_memory({memory_.data() + offset, std::min(kStep, capacity_ - offset)});
  }
  if (!stop.stop_requested()) map_pages({memory_.data() + capacity_, size_});
}

// The kernel makes the copy, so the writer's stores race with no load of this program's.
bool Ring::copy(Position from, MutableBytes to) const {
  for (Position at = from; !to.empty() && from >= oldest_.load();) {
    const ssize_t size = pread(file_.get(), to.data(), to.size(), static_cast<off_t>(at.value % capacity_));
    if (size <= 0) fail_errno("cannot read the log from memory");
    to = to.subspan(size);
    at = at + size;
  }
  return from >= oldest_.load();
}

}  // namespace tidecast::log
