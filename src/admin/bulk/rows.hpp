// The keys and values in a CSV or JSON Lines file, as docs/guide/import-export.md describes them.
#pragma once

#include <memory>

#include "bulk/lines.hpp"

namespace tidecast::bulk {

struct Row {
  std::string_view key;
  std::string_view value;
};

class RowParser {
 public:
  virtual ~RowParser() = default;
  // Takes the row that starts on `line`, and any more lines that it needs. Empty if it holds no row.
  // Throws an Error that names the cause, but not the place.
  virtual std::optional<Row> parse(std::string_view line, Lines& lines) = 0;
};

// Tells the format from the first line that is not blank.
class RowReader {
 public:
  // Throws if there is no such line, or if it is neither a JSON object nor a CSV header.
  explicit RowReader(const std::filesystem::path& file);

  // Empty at the end. Valid until the next call. Throws BadRow.
  std::optional<Row> next();
  const Lines& lines() const { return lines_; }

 private:
  std::optional<std::string_view> next_filled_line();

  Lines lines_;
  std::unique_ptr<RowParser> parser_;
  std::optional<std::string_view> first_row_;
};

}  // namespace tidecast::bulk
