// What INFO and the metrics report.
#pragma once

#include "resp/backend.hpp"

namespace tidecast::resp {

// The node's fields, then the server's.
Fields gather_info(Backend& backend);
// "name:value" lines.
std::string to_lines(const Fields& fields);

}  // namespace tidecast::resp
