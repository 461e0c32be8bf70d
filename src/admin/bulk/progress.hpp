#pragma once

#include <cstdint>
#include <string_view>

#include "base/clock.hpp"

namespace tidecast::bulk {

// A bar on standard error, if that is a terminal. It is erased at the end.
class Progress {
 public:
  // `label` must outlive this. A `total_bytes` of 0 means that it is not known.
  Progress(std::string_view label, std::uint64_t total_bytes);
  Progress(const Progress&) = delete;
  ~Progress();

  // Cheap enough to call for every row.
  void show(std::uint64_t bytes) {
    if (bytes >= next_bytes_) draw(bytes);
  }

 private:
  void draw(std::uint64_t bytes);

  std::string_view label_;
  std::uint64_t total_;
  std::uint64_t next_bytes_;
  Instant started_ = Clock::now();
  Instant drawn_ = started_;
};

}  // namespace tidecast::bulk
