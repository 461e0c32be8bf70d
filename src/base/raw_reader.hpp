#pragma once

#include "base/address.hpp"
#include "base/formats.hpp"

namespace tidecast {

// An archiver, a warm site or a tool that takes whole log records from a voter. All zero if there is none.
struct RawReader {
  Format format = 0;  // The newest that it takes.
  Address address;

  bool lacks(Format needed) const { return format != 0 && format < needed; }
};

}  // namespace tidecast
