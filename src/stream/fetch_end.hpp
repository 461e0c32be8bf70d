#pragma once

#include <string>

#include "stream/point.hpp"

namespace tidecast::stream {

// How the transfer of a donor's log or snapshot ended.
struct FetchEnd {
  enum class Result { loaded, log_gone, failed };
  Result result{};
  Point point;        // When loaded.
  std::string cause;  // When failed.
};

}  // namespace tidecast::stream
