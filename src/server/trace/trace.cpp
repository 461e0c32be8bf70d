#include "trace/trace.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/fd.hpp"
#include "base/owner.hpp"

namespace tidecast::trace {
namespace {

Mapping map_to_write(const std::filesystem::path& file) {
  const Fd fd = create_for_owner(file, O_RDWR);
  if (!fd) fail_errno("cannot create {}", file.string());
  // Allocated now, so that a full file system is an error here and not a SIGBUS later.
  errno = ::posix_fallocate(fd.get(), 0, sizeof(Ring));
  if (errno != 0) fail_errno("cannot allocate {}", file.string());
  return {sizeof(Ring), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd.get()};
}

Mapping map_to_read(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd) fail_errno("cannot open {}", file.string());
  if (std::filesystem::file_size(file) != sizeof(Ring)) fail("{} is not a Tidecast trace", file.string());
  return {sizeof(Ring), PROT_READ, MAP_SHARED, fd.get()};
}

}  // namespace

std::filesystem::path path_beside(const std::filesystem::path& table) { return table.string() + ".trace"; }

TraceWriter::TraceWriter(const std::filesystem::path& file)
    : mapping_(map_to_write(file)), ring_(reinterpret_cast<Ring*>(mapping_.data())), notes_(ring_->notes) {}

Reader::Reader(const std::filesystem::path& file)
    : mapping_(map_to_read(file)), ring_(reinterpret_cast<Ring*>(mapping_.data())), next_(ring_->notes) {}

std::uint64_t Reader::drain(std::vector<Note>& notes) {
  const auto oldest_whole = [](std::uint64_t made) { return made - std::min(made, Ring::kSlots - 1); };
  const std::uint64_t end = ring_->notes.load(std::memory_order_acquire);
  const std::uint64_t first = std::max(next_, oldest_whole(end));
  const std::size_t held = notes.size();
  for (std::uint64_t index = first; index < end; ++index) {
    const Ring::Slot& slot = ring_->slots[index % Ring::kSlots];
    notes.push_back({Sequence{slot.last.load(std::memory_order_acquire)},
                     slot.sequenced_at.load(std::memory_order_acquire)});
  }
  // The writer may have lapped the first of them during the copy.
  const std::uint64_t whole = std::min(std::max(first, oldest_whole(ring_->notes.load())), end);
  notes.erase(notes.begin() + held, notes.begin() + held + (std::max(whole, first) - first));
  const std::uint64_t lost = whole - std::min(next_, whole);
  next_ = end;
  return lost;
}

}  // namespace tidecast::trace
