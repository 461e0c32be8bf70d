#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tidecast::table {

// Takes a value off the front of what Table::bookkeeping() gave.
template <Plain T>
T take_saved(Bytes& saved) {
  const std::optional<T> value = take<T>(saved);
  require(value.has_value(), "bookkeeping is read as it was written");
  return *value;
}

}  // namespace tidecast::table
