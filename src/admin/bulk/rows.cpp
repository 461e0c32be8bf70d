#include "bulk/rows.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/types.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/marker.hpp"
#include "bulk/progress.hpp"
#include "bulk/text.hpp"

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

std::uint64_t digest_of(const Row& row) {
  Marker marker;
  marker.count(row);
  marker.count({});  // Mixes the two, or a sum would not tell which key has which value.
  return marker.digest;
}

void RowParser::on_manifest(std::uint64_t version, std::uint64_t rows,
                            std::optional<std::string_view> digest) {
  if (version != Manifest::kVersion)
    fail("this is an export of version {}, which needs a later Tidecast", version);
  std::uint64_t number = 0;
  if (digest && !absl::SimpleHexAtoi({digest->data(), digest->size()}, &number))
    fail("the export's digest {} is not a hexadecimal number", excerpt(*digest));
  const bool has_each_one = digest && (stated_digest_ || !stated_rows_);
  stated_digest_ = has_each_one ? std::optional(stated_digest_.value_or(0) + number) : std::nullopt;
  stated_rows_ = stated_rows_.value_or(0) + rows;
}

RowReader::RowReader(Lines lines, const ReadOptions& options) : options_(options), lines_(std::move(lines)) {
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
    if (first->at(first->find_first_not_of(" \t\v\f\r")) == '{') {
      parser_ = json_parser(options.spaces);
      first_row_ = first;
    } else {
      parser_ = csv_parser(*first, lines_, options.spaces);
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
  while (!has_ended_) {
    const auto line = first_row_ ? std::exchange(first_row_, std::nullopt) : next_filled_line();
    if (!line) {
      has_ended_ = true;
      duplicates_.finish();
      check_count();
      check_digest();
      break;
    }
    const std::uint64_t number = lines_.number();
    try {
      const auto row = parse(*line);
      if (!row) continue;
      ++rows_;
      digest_ += digest_of(*row);
      duplicates_.add(row->key, number);
      return row;
    } catch (const Error& error) {
      ++rows_;
      has_bad_row_ = true;
      has_ended_ = is_cut_short();
      throw BadRow(lines_.name(), number, has_ended_ ? cut_short() : error.what());
    }
  }
  return std::nullopt;
}

void RowReader::verify_export() const {
  if (!parser_->stated_digest() || options_.rows || !lines_.is_file()) return;
  RowReader ahead(lines_.again(), options_);
  for (Progress progress("Checking", lines_.size()); ahead.next();) progress.show(ahead.lines().offset());
}

std::optional<Row> RowReader::parse(std::string_view line) {
  const auto row = parser_->parse(line, lines_);
  if (!row) return std::nullopt;
  check_limits(*row);
  if (!lines_.is_unterminated() || !parser_->takes_part_of_a_row()) return row;
  // Every row of an export has its line end. The last row of another file need not.
  if (parser_->stated_rows() || rows_ + 1 < options_.rows.value_or(0)) fail("{}", cut_short());
  return row;
}

std::optional<std::uint64_t> RowReader::expected_rows() const {
  return options_.rows ? options_.rows : parser_->stated_rows();
}

bool RowReader::is_cut_short() const {
  return lines_.is_unterminated() && (parser_->stated_rows() || rows_ < options_.rows.value_or(0));
}

std::string RowReader::cut_short() const {
  return fmt::format("the file is cut short: it should have {} rows, and it ends inside this one",
                     expected_rows().value_or(0));
}

void RowReader::check_count() const {
  const std::uint64_t expected = expected_rows().value_or(rows_);
  if (rows_ == expected) return;
  throw BadRow(lines_.name(), lines_.number(),
               fmt::format("the file {}: it should have {} rows, and it has {}{}",
                           rows_ < expected ? "is cut short" : "is too long", expected, rows_,
                           options_.rows ? "" : ". If this export was edited on purpose, give --rows"));
}

void RowReader::check_digest() const {
  if (options_.rows || has_bad_row_ || parser_->stated_digest().value_or(digest_) == digest_) return;
  fail(
      "{} does not hold the rows that were exported: it is damaged. If it was edited on purpose, give --rows",
      lines_.name());
}

}  // namespace tidecast::bulk
