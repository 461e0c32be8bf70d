#include "wal/held_room.hpp"

#include "wal/directory.hpp"

namespace tidecast::wal {
namespace {

// For the file system's own blocks, and for small files, which reserve nothing.
constexpr std::uint64_t kSlackBytes = 512 * 1024;
// More at once would hold up the log's syncs.
constexpr std::uint64_t kStepBytes = 64 << 20;

}  // namespace

void HeldRoom::aim_at(const Directory& folder, std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  // So that a table which grows changes the file system's metadata seldom.
  const std::uint64_t margin = std::min(bytes / 32, kStepBytes) + kSlackBytes;
  if (bytes_ > bytes + 2 * margin) shrink_to(bytes + margin);
  if (bytes_ >= bytes) return;
  const std::uint64_t free = folder.unheld_bytes();
  if (free < 2 * kSlackBytes) return;
  const std::uint64_t more = std::min({bytes + margin - bytes_, kStepBytes, free - kSlackBytes});
  if (!file_) file_ = folder.open(".", O_TMPFILE | O_RDWR);
  if (::fallocate(file_.get(), 0, static_cast<off_t>(bytes_), static_cast<off_t>(more)) == 0) {
    bytes_ += more;
  } else {
    shrink_to(bytes_);  // A reservation that fails keeps what it got.
  }
}

bool HeldRoom::release(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  return bytes_ > 0 && shrink_to(bytes_ - std::min(bytes_, bytes));
}

std::uint64_t HeldRoom::with_free_bytes(const Directory& folder) {
  const std::lock_guard lock(mutex_);
  return bytes_ + folder.unheld_bytes();
}

bool HeldRoom::shrink_to(std::uint64_t bytes) {
  if (::ftruncate(file_.get(), static_cast<off_t>(bytes)) != 0) return false;
  bytes_ = bytes;
  return true;
}

}  // namespace tidecast::wal
