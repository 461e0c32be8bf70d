// RFC 4180 with a header, which names the fields, and says how the key and the value are encoded.
#pragma once

#include <map>

#include "bulk/rows.hpp"

namespace tidecast::bulk {

// Throws unless `header` names one key column, and otherwise only value columns and declared fields.
std::unique_ptr<RowParser> csv_parser(std::string_view header, Lines& lines, const ReadOptions& options);

// The columns of an export: a key, a raw value, a lone number, and one for each name of a field.
class CsvColumns {
 public:
  // The rows' layouts must be among these.
  explicit CsvColumns(const Layouts& layouts = {});

  // The manifest and its layouts follow the titles, so that every other line is still a row.
  std::string header(const Manifest& manifest) const;
  // One line, with no cell that a spreadsheet would run as a formula, and no number that it would round.
  void append_row(std::string& to, const Row& row) const;

 private:
  std::vector<std::string> titles_;  // After those of the key and the raw value.
  // For each layout, its field in each of those columns, or null.
  std::map<const Layout*, std::vector<const layouts::Field*>> fields_;
};

}  // namespace tidecast::bulk
