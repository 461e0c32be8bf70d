#pragma once

#include <string>

#include "log/point.hpp"

namespace tidecast::log {

// How the transfer of a donor's log or snapshot ended.
struct FetchEnd {
  enum class Result { loaded, log_gone, failed };
  Result result{};
  Point point;        // When loaded.
  std::string cause;  // When failed.
};

}  // namespace tidecast::log
