#pragma once

#include <atomic>
#include <span>

#include "base/bytes.hpp"

namespace tidecast::link {

// Sends frames from its user's memory. One thread only.
class Outlet {
 public:
  virtual ~Outlet() = default;

  // Takes up to kBatchFrames, and returns how many it is done with. The device has no room for the others
  // until earlier frames have left, so offer them again. One that it refuses for another cause is lost.
  virtual std::size_t send(std::span<const Bytes> frames) = 0;
  // Any thread.
  std::uint64_t drops() const { return drops_; }

 protected:
  std::atomic<std::uint64_t> drops_ = 0;
};

}  // namespace tidecast::link
