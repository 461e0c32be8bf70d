// Log records as `tidecast changes` prints them: one line for each write.
#pragma once

#include <string>

#include "log/record.hpp"

namespace tidecast::bulk {

// Leaves out what is numbered before `from` or after `until`.
void append_change_lines(std::string& to, const log::Record& record, Sequence from, Sequence until,
                         bool as_json);

}  // namespace tidecast::bulk
