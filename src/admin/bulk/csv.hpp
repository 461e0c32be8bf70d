// RFC 4180 with a header, which says how the key and the value are encoded.
#pragma once

#include "bulk/rows.hpp"

namespace tidecast::bulk {

// Throws unless `header` names one key column and one value column, or `value_int64`, or both.
std::unique_ptr<RowParser> csv_parser(std::string_view header, Lines& lines, Spaces spaces);

// The manifest is its third cell, so that every other line is still a row of two cells.
std::string csv_header(const Manifest& manifest);
// One line, with no cell that a spreadsheet would run as a formula.
void append_csv_row(std::string& to, const Row& row);

}  // namespace tidecast::bulk
