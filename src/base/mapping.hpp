#pragma once

#include <sys/mman.h>

#include <utility>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tidecast {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kHugePageBytes = 2 << 20;

// Owns a range of mapped memory.
class Mapping {
 public:
  Mapping() = default;
  // The arguments are those of mmap(2).
  Mapping(std::size_t size, int protection, int flags, int fd = -1) {
    void* start = ::mmap(nullptr, size, protection, flags, fd, 0);
    if (start == MAP_FAILED) fail_errno("cannot map {} bytes of memory", size);
    bytes_ = {static_cast<std::byte*>(start), size};
  }
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping() {
    if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
  }

  std::byte* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }

 private:
  MutableBytes bytes_;
};

}  // namespace tidecast
