// One JSON object a line.
#pragma once

#include "bulk/rows.hpp"

namespace tidecast::bulk {

std::unique_ptr<RowParser> json_parser(Spaces spaces);

// "name":"text", or "name_base64":"..." if the bytes are not printable.
void append_json_field(std::string& to, std::string_view name, std::string_view bytes);
void append_json_row(std::string& to, const Row& row);
// The manifest is a field of the first row, so that every line is still a row to other programs.
void append_first_json_row(std::string& to, const Manifest& manifest, const Row& row);

}  // namespace tidecast::bulk
