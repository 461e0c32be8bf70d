#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"

namespace tidecast {

// Writes a new file from start to end, and can tell whether another program has cut it meanwhile.
class Appender {
 public:
  Appender() = default;
  // A file must be open with O_APPEND. Otherwise the next write would hide a cut behind a hole.
  Appender(Fd fd, std::string name) : fd_(std::move(fd)), name_(std::move(name)) {}

  int fd() const { return fd_.get(); }
  std::uint64_t size() const { return size_; }

  void append(Bytes bytes) {
    size_ += bytes.size();
    while (!bytes.empty()) {
      const ssize_t done = TEMP_FAILURE_RETRY(::write(fd(), bytes.data(), bytes.size()));
      if (done < 0) fail_errno("cannot write {}", name_);
      bytes = bytes.subspan(done);
    }
  }

  // Syncs the file, which is now called `draft`, and has `rename` give it its lasting name only if it is
  // whole.
  void publish(const std::filesystem::path& draft, auto rename) const {
    if (::fsync(fd()) != 0) fail_errno("cannot sync {}", name_);
    std::error_code error;
    if (std::filesystem::file_size(draft, error) != size_) fail_as_changed(draft);
    rename();
    if (::lseek(fd(), 0, SEEK_END) != static_cast<off_t>(size_)) fail_as_changed(name_);
  }

 private:
  [[noreturn]] static void fail_as_changed(const std::string& name) {
    fail("another program cut or removed {} while it was being written", name);
  }

  Fd fd_;
  std::string name_;
  std::uint64_t size_ = 0;
};

}  // namespace tidecast
