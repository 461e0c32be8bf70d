#include "bulk/rows.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/grant.hpp"
#include "base/types.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/marker.hpp"
#include "bulk/text.hpp"
#include "layouts/declaring.hpp"
#include "legacy/exports.hpp"

namespace tidecast::bulk {
namespace {

void check_limits(const Row& row, const ReadOptions& options) {
  if (row.key.size() > kMaxKeyBytes)
    fail("the key has {} bytes; the limit is {}", row.key.size(), kMaxKeyBytes);
  if (row.value.size() > kMaxValueBytes) {
    fail("the value has {} bytes; the limit is {}", row.value.size(), kMaxValueBytes);
  }
  if (row.key == Marker::kKey) fail("the key {} is kept for the import's own progress", Marker::kKey);
  if (layouts::is_reserved(row.key) && !layouts::is_drop_mark(row.key))
    fail("the key {} is kept for the cluster's layouts", excerpt(row.key));
  if (!row.key.starts_with(options.prefix))
    fail("the key {} does not start with the --prefix {}", excerpt(row.key), excerpt(options.prefix));
  if (!options.grants.empty() && !grants_one(options.grants, row.key))
    fail("this user may not change {}", excerpt(row.key));
}

}  // namespace

std::uint64_t digest_of(const Row& row, std::uint64_t seed) {
  Tally tally{.digest = seed};
  tally.count(row);
  tally.count({});  // Mixes the two, or a sum would not tell which key has which value.
  return tally.digest;
}

std::uint64_t digest_of_layout(std::string_view declaration) {
  return digest_of({layouts::kLayoutsKey, declaration});
}

void RowParser::on_layout(std::string_view declaration) {
  maker_.declare(declaration);
  if (stated_digest_) *stated_digest_ -= digest_of_layout(declaration);
}

void RowParser::on_manifest(std::uint64_t version, std::uint64_t rows,
                            std::optional<std::string_view> digest) {
  if (version == Manifest::kVersionWithLayouts) version = Manifest::kVersion;
  if (version != Manifest::kVersion && version != legacy::kExportVersion)
    fail("this is an export of version {}, which needs a later Tidecast", version);
  if (manifests_++ > 0 && version != version_)
    fail("an export of version {} is joined to one of version {}: import one at a time", version, version_);
  version_ = version;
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
      parser_ = json_parser(options);
      first_row_ = first;
    } else {
      parser_ = csv_parser(*first, lines_, options);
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
      check_size();
      check_digest();
      check_all();
      break;
    }
    const std::uint64_t number = lines_.number();
    try {
      const auto row = parse(*line);
      if (!row) continue;
      ++rows_;
      if (parser_->version() != legacy::kExportVersion) digest_ += digest_of(*row);
      if (parser_->version() != Manifest::kVersion) older_digest_ += digest_of(*row, legacy::kExportSeed);
      duplicates_.add(row->key, number);
      return row;
    } catch (const Error& error) {
      ++rows_;
      has_bad_row_ = true;
      const auto cut = sign_of_cut(rows_);
      has_ended_ = cut.has_value();
      throw BadRow(lines_.name(), number, cut.value_or(error.what()));
    }
  }
  return std::nullopt;
}

void RowReader::require_stated_length() const {
  if (expected_rows() || options_.bytes) return;
  if (!has_ended_) {
    fail(
        "a pipe does not show whether it has ended early: give its producer's number of rows with --rows, or "
        "its size with --bytes");
  }
  const bool needs_size = lines_.is_unterminated() && parser_->takes_part_of_a_row();
  fail(
      "{0} does not show whether it was cut short. Check with its producer that it should have {1} {2}, and "
      "then add --{2} {1}",
      lines_.name(), needs_size ? lines_.offset() : rows_, needs_size ? "bytes" : "rows");
}

std::optional<Row> RowReader::parse(std::string_view line) {
  if (lines_.is_unterminated() && line.ends_with('\0'))
    fail("this looks cut short: it ends in zero bytes, as a file does whose end was never written");
  const std::uint64_t first_line = lines_.number();
  const auto row = parser_->parse(line, lines_);
  if (!row) return std::nullopt;
  if (lines_.number() != first_line) check_quotes(first_line);
  check_limits(*row, options_);
  if (const auto cut = parser_->takes_part_of_a_row() ? sign_of_cut(rows_ + 1) : std::nullopt)
    fail("{}", *cut);
  return row;
}

// Two stray quotes make a valid cell too. A count of rows settles the doubt, but that of a pipe only once the
// row has been stored.
void RowReader::check_quotes(std::uint64_t first_line) {
  if (!stray_quote_.empty()) return;
  const std::string doubt = fmt::format("the quotes on lines {} and {} make one cell of all between them",
                                        first_line, lines_.number());
  if (!options_.rows || !lines_.is_file()) {
    fail("{}. If they are text, double each and quote its cell. If it is one cell, {}give --rows", doubt,
         lines_.is_file() ? "" : "save this as a file, and ");
  }
  stray_quote_ = doubt;
}

std::optional<std::uint64_t> RowReader::expected_rows() const {
  return options_.rows ? options_.rows : parser_->stated_rows();
}

// Every row of an export has its line end. The last row of a typed file need not, but then no count of rows
// shows that it is whole.
std::optional<std::string> RowReader::sign_of_cut(std::uint64_t row) const {
  if (!lines_.is_unterminated()) return std::nullopt;
  if (options_.bytes) return wrong_size();
  if (parser_->stated_rows() || row < options_.rows.value_or(0)) {
    return fmt::format("{}: it should have {} rows, and it ends inside this one", why_short(),
                       expected_rows().value_or(0));
  }
  if (!options_.rows || !parser_->takes_part_of_a_row()) return std::nullopt;
  return fmt::format(
      "the last row has no line end, so it may be cut short. Check with its producer that the input should "
      "have {0} bytes, and then add --bytes {0}",
      lines_.offset());
}

std::optional<std::string> RowReader::wrong_size() const {
  const std::uint64_t size = lines_.offset();
  const std::uint64_t expected = options_.bytes.value_or(size);
  if (size == expected) return std::nullopt;
  return fmt::format("the file is {}: it should have {} bytes, and it has {}",
                     size > expected ? "too long" : "cut short", expected, size);
}

void RowReader::check_size() const {
  if (const auto wrong = wrong_size()) throw BadRow(lines_.name(), lines_.number(), *wrong);
}

void RowReader::check_all() const try { parser_->check_all(); } catch (const Error& error) {
  throw BadRow(lines_.name(), lines_.number(), error.what());
}

std::string RowReader::why_short() const {
  return stray_quote_.empty() ? "the file is cut short" : stray_quote_ + ", or else the file is cut short";
}

void RowReader::check_count() const {
  if (parser_->is_joined() && !options_.rows) {
    throw BadRow(lines_.name(), lines_.number(),
                 "joined exports do not show whether one more is missing: give the rows of all with --rows");
  }
  const std::uint64_t expected = expected_rows().value_or(rows_);
  if (rows_ == expected) return;
  const std::string cause = rows_ > expected ? "the file is too long" : why_short();
  throw BadRow(lines_.name(), lines_.number(),
               fmt::format("{}: it should have {} rows, and it has {}{}", cause, expected, rows_,
                           options_.rows ? "" : ". If this export was edited on purpose, give --rows"));
}

void RowReader::check_digest() const {
  // Joined exports need a count anyway, so theirs says that they were edited only if it differs.
  const bool is_edited = options_.rows && (!parser_->is_joined() || options_.rows != parser_->stated_rows());
  const std::uint64_t digest = parser_->version() == legacy::kExportVersion ? older_digest_ : digest_;
  if (is_edited || has_bad_row_ || parser_->stated_digest().value_or(digest) == digest) return;
  fail(
      "{} does not hold the rows that were exported: it is damaged, as it can be by a spreadsheet that has "
      "saved it. If it was edited on purpose, {}",
      lines_.name(), options_.rows ? "remove its \"export\" fields" : "give --rows");
}

}  // namespace tidecast::bulk
