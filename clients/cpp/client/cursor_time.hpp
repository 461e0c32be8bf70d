#pragma once

#include "base/types.hpp"

namespace tidecast::client {

// Tells a cursor's write from one that got its number after the voters went back to old folders. Each site
// stamps its writes itself.
struct CursorTime {
  ClusterId cluster;
  std::int64_t unix_us = 0;  // Zero if it is not known.
};

}  // namespace tidecast::client
