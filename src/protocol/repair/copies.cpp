#include "repair/copies.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "repair/constants.hpp"

namespace tidecast::repair {

void Copies::on_repair(NodeId node) {
  repairs_++;
  askers_[node] = true;
}

void Copies::on_frame(std::size_t few) {
  if (++frames_ < kCopyWindow) return;
  const bool is_busy = repairs_ >= frames_ && askers_.count() > few;
  if ((std::exchange(was_busy_, is_busy) || count_ > 0) && is_busy) {
    cover<"repair: new frames are sent more than once">();
    count_ = kMostCopies;
    quiet_windows_ = 0;
  } else if (count_ > 0 && ++quiet_windows_ == kCopyMemory) {
    count_--;
    quiet_windows_ = 0;
  }
  askers_.reset();
  frames_ = repairs_ = 0;
}

}  // namespace tidecast::repair
