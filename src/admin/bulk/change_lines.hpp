// Log records as `tidecast changes` prints them: one line for each write.
#pragma once

#include <string>

#include "log/record.hpp"
#include "table/table.hpp"

namespace tidecast::bulk {

struct LineStyle {
  Sequence from, until;     // Writes outside these are left out.
  std::string_view prefix;  // If there is one, so are other keys, and writes that change no such key.
  bool as_json = false;
  const table::Table* before = nullptr;  // The state before the record. With it, changes show whole values.
};

void append_change_lines(std::string& to, const log::Record& record, const LineStyle& style);

}  // namespace tidecast::bulk
