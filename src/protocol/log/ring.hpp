#pragma once

#include "base/bytes.hpp"
#include "base/mapping.hpp"
#include "base/types.hpp"

namespace tidecast::log {

// Memory for a window of the log: the retransmit buffer on a primary, the staging area elsewhere.
//
// It is mapped twice in a row, so any range of up to size() bytes is contiguous. Its user tracks which
// positions it holds.
class Ring {
 public:
  // `size` is rounded up to whole pages.
  explicit Ring(std::size_t size);

  std::size_t size() const { return memory_.size() / 2; }
  MutableBytes range(Position from, Position to) const {
    return {memory_.data() + from.value % size(), to - from};
  }

 private:
  Mapping memory_;
};

}  // namespace tidecast::log
