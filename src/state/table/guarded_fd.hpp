#pragma once

#include <sys/stat.h>

#include "base/fd.hpp"

namespace tidecast::table {

// A pipe or a socket that the library keeps open in a user's program. One that becomes a daemon closes every
// descriptor, and its own files then take those numbers.
class GuardedFd {
 public:
  GuardedFd() = default;
  explicit GuardedFd(Fd fd) { reset(std::move(fd)); }
  GuardedFd(const GuardedFd&) = delete;
  ~GuardedFd() { reset(); }

  // -1 once it is lost.
  int get() const { return file_at(fd_) == file_ ? fd_.get() : -1; }
  void reset(Fd fd = {}) {
    if (get() < 0) fd_.release();
    fd_ = std::move(fd);
    file_ = file_at(fd_);
  }

 private:
  static std::pair<dev_t, ino_t> file_at(const Fd& number) {
    struct stat status{};
    ::fstat(number.get(), &status);
    return {status.st_dev, status.st_ino};
  }

  Fd fd_;
  std::pair<dev_t, ino_t> file_{};
};

}  // namespace tidecast::table
