// One JSON object a line.
#pragma once

#include "bulk/rows.hpp"

namespace tidecast::bulk {

std::unique_ptr<RowParser> json_parser();

// "name":"text", or "name_base64":"..." if the bytes are not printable.
void append_json_field(std::string& to, std::string_view name, std::string_view bytes);
void append_json_row(std::string& to, const Row& row);

}  // namespace tidecast::bulk
