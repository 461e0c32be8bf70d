#include "bulk/rows.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/types.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/marker.hpp"

namespace tidecast::bulk {
namespace {

void check_limits(const Row& row) {
  if (row.key.size() > kMaxKeyBytes)
    fail("the key has {} bytes; the limit is {}", row.key.size(), kMaxKeyBytes);
  if (row.value.size() > kMaxValueBytes) {
    fail("the value has {} bytes; the limit is {}", row.value.size(), kMaxValueBytes);
  }
  if (row.key == Marker::kKey) fail("the key {} is kept for the import's own progress", Marker::kKey);
}

}  // namespace

RowReader::RowReader(const std::filesystem::path& file) : lines_(file) {
  const auto first = next_filled_line();
  if (!first) fail("{} is empty", lines_.name());
  try {
    if (first->starts_with("\xff\xfe") || first->starts_with("\xfe\xff") || first->find('\0') < 4) {
      fail("this is UTF-16 or not text: save it as UTF-8");
    }
    if (first->starts_with("\x1f\x8b") || first->starts_with("PK\x03\x04")) {
      fail("this is a compressed file or a workbook: unpack it, or save it as CSV");
    }
    if (first->starts_with('[')) fail("this is a JSON array: write one object a line, as `jq -c '.[]'` does");
    if (first->size() > 2 && first->find('\r') < first->size() - 2) {
      fail("its lines end with CR alone: save it with LF or CRLF");
    }
    if (first->at(first->find_first_not_of(" \t\v\f\r")) == '{') {
      parser_ = json_parser();
      first_row_ = first;
    } else {
      parser_ = csv_parser(*first, lines_);
    }
  } catch (const Error& error) {
    fail("{}:{}: {}", lines_.name(), lines_.number(), error.what());
  }
}

std::optional<std::string_view> RowReader::next_filled_line() {
  auto line = lines_.next();
  while (line && std::ranges::all_of(*line, absl::ascii_isspace)) line = lines_.next();
  return line;
}

std::optional<Row> RowReader::next() {
  for (;;) {
    const auto line = first_row_ ? std::exchange(first_row_, std::nullopt) : next_filled_line();
    if (!line) return std::nullopt;
    const std::uint64_t number = lines_.number();
    try {
      const auto row = parser_->parse(*line, lines_);
      if (!row) continue;
      check_limits(*row);
      return row;
    } catch (const Error& error) {
      throw BadRow(lines_.name(), number, error.what());
    }
  }
}

}  // namespace tidecast::bulk
