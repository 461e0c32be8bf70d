// One JSON object a line.
#pragma once

#include "bulk/piece.hpp"
#include "bulk/rows.hpp"

namespace tidecast::bulk {

std::unique_ptr<RowParser> json_parser(const ReadOptions& options);

// "name":"text", or "name_base64":"..." if the bytes are not printable.
void append_json_field(std::string& to, std::string_view name, std::string_view bytes);
// "name":{"limit":5,...}, with each field that the piece wholly holds.
void append_json_fields(std::string& to, std::string_view name, const Layout& layout, const Piece& piece);
void append_json_row(std::string& to, const Row& row);
// The manifest is a field of the first row, so that every line is still a row to other programs. An
// export of layouts alone has no row.
void append_first_json_row(std::string& to, const Manifest& manifest, const std::optional<Row>& row);

}  // namespace tidecast::bulk
