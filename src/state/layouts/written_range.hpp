#pragma once

#include "layouts/layouts.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::layouts {

// It lies past any value, and gives the number of the last write to the layouts' entry. Unlike their version,
// that never returns. A node of release 0.9.0 gives no bytes for it.
constexpr Range kWrittenRange{kLayoutsKey, UINT32_MAX, sizeof(std::uint64_t)};

inline bool is_written_range(const Range& range) {
  return range.offset == kWrittenRange.offset && range.size == kWrittenRange.size && range.key == kLayoutsKey;
}

}  // namespace tidecast::layouts
