// The keys and values in a CSV or JSON Lines file, as docs/guide/import-export.md describes them.
#pragma once

#include <memory>

#include "bulk/duplicates.hpp"
#include "bulk/lines.hpp"
#include "bulk/row_maker.hpp"

namespace tidecast::bulk {

// What the first line of an export says of it.
struct Manifest {
  static constexpr std::uint64_t kVersion = 3;
  static constexpr std::uint64_t kVersionWithLayouts = 4;
  std::uint64_t rows = 0;
  std::uint64_t sequence = 0;
  std::optional<std::uint64_t> digest;  // The sum of digest_of() its rows.
  std::vector<std::string> layouts{};  // Declarations, in the order to send them. They are in the digest too.

  bool is_last_known = false;  // Its writes may not have been acknowledged.

  std::uint64_t version() const { return layouts.empty() ? kVersion : kVersionWithLayouts; }
};

std::uint64_t digest_of(const Row& row, std::uint64_t seed = 1);
std::uint64_t digest_of_layout(std::string_view declaration);

class RowParser {
 public:
  explicit RowParser(std::optional<Layouts> layouts) : maker_(std::move(layouts)) {}
  virtual ~RowParser() = default;
  // Takes the row that starts on `line`, and any more lines that it needs. Empty if it holds no row.
  // Throws an Error that names the cause, but not the place.
  virtual std::optional<Row> parse(std::string_view line, Lines& lines) = 0;
  // Whether a row that has been cut short can still parse.
  virtual bool takes_part_of_a_row() const = 0;
  // After the last row. Throws as parse() does, if the rows together show a mistake.
  virtual void check_all() const {}
  // Whether that would throw now.
  virtual bool is_in_doubt() const { return false; }
  const Layouts& layouts() const { return maker_.layouts(); }
  const std::vector<Layout>& declared() const { return maker_.declared(); }

  // The sum over the manifests met so far. Empty unless this is an export.
  std::optional<std::uint64_t> stated_rows() const { return stated_rows_; }
  // The same for their digests, without what their layouts add. Empty unless each has one.
  std::optional<std::uint64_t> stated_digest() const { return stated_digest_; }
  // Of their digests, or 0 before the first.
  std::uint64_t version() const { return version_; }
  bool is_joined() const { return manifests_ > 1; }

 protected:
  void on_manifest(std::uint64_t version, std::uint64_t rows, std::optional<std::string_view> digest);
  // For each layout of that manifest.
  void on_layout(std::string_view declaration);
  RowMaker& maker() { return maker_; }

 private:
  RowMaker maker_;
  std::optional<std::uint64_t> stated_rows_, stated_digest_;
  std::uint64_t version_ = 0, manifests_ = 0;
};

// What becomes of spaces around a CSV cell of text, outside any quotes.
enum class Spaces {
  as_header,  // Trimmed if the header has some too. Otherwise they may be data, and are an error.
  trim,
  keep,  // In either format, this also lets a key start or end with an invisible character.
};

struct ReadOptions {
  // How many the file must hold. It overrides a single export's own count and digest.
  std::optional<std::uint64_t> rows;
  std::optional<std::uint64_t> bytes;  // The size that it must have.
  Spaces spaces = Spaces::as_header;
  std::vector<std::string> grants;   // If there are any, a row is bad unless one covers its key.
  std::optional<Layouts> layouts;    // Of the cluster, if one was asked.
  std::string prefix{};              // A row is bad unless its key starts with this.
  bool suspects_spreadsheet = true;  // A CSV cell is bad if it looks as if one had changed it.
};

// Tells the format from the first line that is not blank.
class RowReader {
 public:
  // Throws if there is no such line, or if it is neither a JSON object nor a CSV header.
  explicit RowReader(const std::filesystem::path& file, const ReadOptions& options = {})
      : RowReader(Lines(file), options) {}
  RowReader(Lines lines, const ReadOptions& options);

  // Empty at the end. Valid until the next call. Throws BadRow, also once at the end of a file that has not
  // as many rows or bytes as it should, or an Error if its rows are not those that were exported.
  std::optional<Row> next();
  // Throws unless the input's producer has said how long it is, since its bytes alone do not show a cut.
  void require_stated_length() const;
  // As the operator, or else the exports so far, have stated.
  std::optional<std::uint64_t> expected_rows() const;
  // Whether only the rows still to come can show if those so far are sound.
  bool is_in_doubt() const { return parser_->is_in_doubt(); }
  // The cluster's, with those that the input has declared so far.
  const Layouts& layouts() const { return parser_->layouts(); }
  const ReadOptions& options() const { return options_; }
  const Lines& lines() const { return lines_; }
  // The layouts that the rows so far need, and the cluster lacked.
  const std::vector<Layout>& declared() const { return parser_->declared(); }
  const Duplicates& duplicates() const { return duplicates_; }

 private:
  std::optional<std::string_view> next_filled_line();
  std::optional<Row> parse(std::string_view line);
  void check_quotes(std::uint64_t first_line);
  // Why the file seems to have been cut in the last line given, if that is row number `row`.
  std::optional<std::string> sign_of_cut(std::uint64_t row) const;
  std::string why_short() const;
  std::optional<std::string> wrong_size() const;
  void check_size() const;
  void check_all() const;
  void check_count() const;
  void check_digest() const;

  ReadOptions options_;
  Lines lines_;
  std::unique_ptr<RowParser> parser_;
  std::optional<std::string_view> first_row_;
  std::uint64_t rows_ = 0;                       // Bad ones too.
  std::uint64_t digest_ = 0, older_digest_ = 0;  // In a sorted export, rows may come before the version.
  std::string stray_quote_;                      // The first suspect, for when the count of rows falls short.
  bool has_bad_row_ = false;
  bool has_ended_ = false;
  Duplicates duplicates_;
};

}  // namespace tidecast::bulk
