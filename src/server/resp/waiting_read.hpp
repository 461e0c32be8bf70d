#pragma once

#include <string>
#include <vector>

#include "table/viewer.hpp"

namespace tidecast::resp {

// A read on the primary. If a key has a write that is not committed, it keeps its copy of the newest state
// until that is published, while its thread serves others.
class WaitingRead {
 public:
  explicit WaitingRead(const table::View& table) : viewer_(table) {}

  // Each result is valid until the next call.
  Reading begin(Instant now, std::uint64_t after, Reader::Ranges ranges) {
    keys_.clear();
    for (const Range& range : ranges) keys_ += range.key;
    ranges_.assign(ranges.begin(), ranges.end());
    const char* next = keys_.data();
    for (Range& range : ranges_) range.key = {std::exchange(next, next + range.key.size()), range.key.size()};
    const Query query{ranges_, after};
    return viewer_.read(now, {&query, 1}).front();
  }
  Reading retry(Instant now) { return viewer_.retry(now); }

  std::size_t memory() const {
    return keys_.capacity() + ranges_.capacity() * sizeof(Range) + viewer_.memory();
  }

 private:
  table::Viewer viewer_;
  std::string keys_;  // The request's own may move meanwhile.
  std::vector<Range> ranges_;
};

}  // namespace tidecast::resp
