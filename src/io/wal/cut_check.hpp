// A call that sets a file's size hides a cut that came just before it, however late the size was looked at.
// But a cut that loses anything also loses the last written byte that is not zero.
#pragma once

#include <optional>

#include "wal/file.hpp"

namespace tidecast::wal {

// Make one before such a call, and confirm it afterwards. Both throw Missing if the file was cut.
class CutCheck {
 public:
  // The file should have `size` bytes. The call must leave the whole blocks before `written` as they are.
  CutCheck(const File& file, std::uint64_t size, std::uint64_t written);
  void confirm() const;

 private:
  const File& file_;
  std::optional<std::uint64_t> witness_;  // The offset of that byte.
};

}  // namespace tidecast::wal
