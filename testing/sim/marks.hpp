// Which of the product's coverage marks have been reached.
#pragma once

#include <bitset>
#include <string_view>
#include <vector>

#include "base/coverage.hpp"

namespace tidecast::sim {

// In the order of CoverageMark::all(), which a forked worker shares.
using ReachedMarks = std::bitset<256>;

// By this process, since it started.
inline ReachedMarks reached_marks() {
  ReachedMarks reached;
  for (std::size_t index = 0; const CoverageMark* mark : CoverageMark::all())
    reached.set(index++, mark->is_reached);
  return reached;
}

inline std::vector<std::string_view> marks_missing_from(const ReachedMarks& reached) {
  std::vector<std::string_view> missing;
  for (std::size_t index = 0; const CoverageMark* mark : CoverageMark::all()) {
    if (!reached.test(index++)) missing.push_back(mark->name);
  }
  return missing;
}

}  // namespace tidecast::sim
