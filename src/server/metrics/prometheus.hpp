// The Prometheus text format.
#pragma once

#include <string>

#include "resp/backend.hpp"

namespace tidecast::metrics {

// Each number is a metric, with times in seconds. Short strings are the labels of tidecast_info.
std::string to_prometheus(const resp::Fields& fields);
std::string to_prometheus(const resp::Series& series);

}  // namespace tidecast::metrics
