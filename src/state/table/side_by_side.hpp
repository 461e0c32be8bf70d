#pragma once

#include <functional>
#include <span>

namespace tidecast::table {

// Does each task below `count` once, beginning them in order, with a thread for each of `cores`. Where one
// thread is enough, that is the caller's. If a task throws, no more are begun, and the caller gets that.
void side_by_side(std::span<const int> cores, std::size_t count,
                  const std::function<void(std::size_t)>& task);

}  // namespace tidecast::table
