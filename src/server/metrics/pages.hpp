// What the endpoint answers.
#pragma once

#include <string>

#include "resp/backend.hpp"

namespace tidecast::metrics {

// The whole HTTP response to the request that starts with this line.
std::string respond(std::string_view request_line, resp::Backend& backend);

}  // namespace tidecast::metrics
