// The formats of frames, logs and files that this release runs. See docs/design/formats.md.
#pragma once

#include <cstdint>

#include "base/error.hpp"

namespace tidecast {

using Format = std::uint16_t;

// A release runs its own and the one before. These are no constants, so that raising one rebuilds little.
extern const Format kOldestFormat, kNewestFormat;

// The bytes are sound, and a later release reads them. So nothing may mend, skip or replace them.
class LaterFormat : public Error {
 public:
  LaterFormat(std::string_view what, std::uint32_t format, std::uint32_t newest = kNewestFormat);
  // For bytes that do not name their format.
  explicit LaterFormat(std::string_view what);
};

}  // namespace tidecast
