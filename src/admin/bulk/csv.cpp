#include "bulk/csv.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <simdjson.h>

#include <algorithm>
#include <cinttypes>

#include "base/text.hpp"
#include "bulk/csv_splitter.hpp"
#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::string_view kBase64Prefix = "base64:";
constexpr std::string_view kDigest = " digest=";
// Spreadsheets in East Asian locales take the full-width and small forms for the plain signs.
constexpr auto kFormulaStarts =
    std::to_array<std::string_view>({"=", "+", "-", "@", "\uff1d", "\uff0b", "\uff0d", "\uff20", "\ufe66",
                                     "\ufe62", "\ufe63", "\ufe6b", "\u2212"});
constexpr std::string_view kHeaderFirst =
    "the first line must be a header like key,value or a JSON object, with no title or comment above it";
constexpr std::string_view kSecondHeader =
    "the header is repeated: a file has one, which names all its columns";
constexpr auto kNowhere = std::string_view::npos;

using Cell = Splitter::Cell;

bool equal_in_any_case(std::string_view one, std::string_view other) {
  return absl::EqualsIgnoreCase({one.data(), one.size()}, {other.data(), other.size()});
}

// Far quicker than the validator is on a short cell.
bool is_ascii(std::string_view text) {
  std::uint64_t bits = 0;
  for (; text.size() >= sizeof bits; text.remove_prefix(sizeof bits))
    bits |= load<std::uint64_t>(to_bytes(text).data());
  for (const char byte : text) bits |= static_cast<unsigned char>(byte);
  return (bits & 0x8080808080808080) == 0;
}

enum class Encoding { text, escaped, base64, int64 };
struct Title {
  std::string_view name;
  Encoding encoding;
};
constexpr Title kKeyTitles[] = {
    {"key", Encoding::text}, {"key_escaped", Encoding::escaped}, {"key_base64", Encoding::base64}};
constexpr Title kValueTitles[] = {
    {"value", Encoding::text}, {"value_escaped", Encoding::escaped}, {"value_base64", Encoding::base64}};
constexpr Title kNumberTitles[] = {{"value_int64", Encoding::int64}};

const Title* find_title(std::span<const Title> titles, std::string_view text) {
  const auto title =
      std::ranges::find_if(titles, [&](const Title& each) { return equal_in_any_case(each.name, text); });
  return title == titles.end() ? nullptr : &*title;
}

bool is_value_title(std::string_view text) {
  return find_title(kValueTitles, text) || find_title(kNumberTitles, text);
}

// Whether a row is the header of any file that could be imported.
bool is_header(std::span<const Cell> cells) {
  bool has_key = false;
  bool has_value = false;
  for (const Cell& cell : cells) {
    std::string_view text = without_byte_order_mark(cell.trimmed());
    const bool hides_quotes = !cell.quoted && text.size() > 1 && text.starts_with('"');  // That mark does.
    if (hides_quotes) text = text.substr(1, text.size() - 2);
    has_key |= find_title(kKeyTitles, text) != nullptr;
    has_value |= is_value_title(text);
  }
  return has_key && has_value;
}

class Column {
 public:
  // False unless the cell is one of the titles, or if this column was found already.
  bool claim(std::span<const Title> titles, const Cell& cell, std::size_t at) {
    const Title* title = find_title(titles, cell.trimmed());
    if (index || !title) return false;
    index = at;
    title_ = *title;
    return true;
  }

  bool is_titled(const Cell& cell) const { return without_byte_order_mark(cell.text) == title_.name; }
  bool is_text() const { return title_.encoding == Encoding::text; }
  bool is_escaped() const { return title_.encoding == Encoding::escaped; }

  std::string_view decode(const Cell& cell, Spaces spaces) {
    if (title_.encoding == Encoding::base64) return decode_base64(cell.trimmed(), decoded_);
    if (title_.encoding == Encoding::int64) return decode_int64(cell.trimmed(), decoded_);
    if (cell.padded && spaces == Spaces::as_header) {
      fail("{} has spaces around it, and the header has none: give --spaces trim or --spaces keep",
           excerpt(cell.text));
    }
    const std::string_view text = spaces == Spaces::trim ? cell.trimmed() : cell.text;
    if (is_escaped() && text.starts_with(kBase64Prefix))
      return decode_base64(text.substr(kBase64Prefix.size()), decoded_);
    if (!is_ascii(text) && !simdjson::validate_utf8(text)) {
      fail("{} is not UTF-8: save the file as UTF-8, or use a base64 column", excerpt(text));
    }
    return text.substr(is_escaped() && text.starts_with('\'') ? 1 : 0);
  }

  std::optional<std::size_t> index;

 private:
  Title title_{};
  std::string decoded_;
};

char separator_of(std::string_view header) {
  const std::size_t at = header.find_first_of(",;|");
  if (at != kNowhere) return header[at];  // Any tabs are then padding.
  return header.find('\t') == kNowhere ? ',' : '\t';
}

class CsvParser : public RowParser {
 public:
  CsvParser(std::string_view header, char separator, Lines& lines, Spaces spaces)
      : splitter_(separator, spaces == Spaces::keep), spaces_(spaces) {
    if (lines.is_unterminated() && header.starts_with("key_escaped"))
      fail("the file is cut short, inside its header");
    splitter_.split(header, lines);
    for (const Cell& cell : splitter_.cells()) {
      if (cell.padded && spaces == Spaces::as_header) spaces_ = Spaces::trim;
      if (!cell.trimmed().empty()) add_column(cell);
      ++width_;
    }
    if (!key_.index || !(value_.index || number_.index)) fail("a column is missing: {}", kHeaderFirst);
  }

  std::optional<Row> parse(std::string_view line, Lines& lines) override {
    splitter_.split(line, lines);
    const auto cells = splitter_.cells();
    const auto filled = std::ranges::count_if(cells, is_filled);
    if (filled == 0) return std::nullopt;
    // An export that states no digest is older, and can hold other titles than its own as data.
    if ((!stated_rows() || stated_digest()) && is_header(cells)) fail("{}", kSecondHeader);
    if (cells.size() != width_ && cells.size() != manifest_index_)
      fail("the row has {} cells, and the header has {}", cells.size(), manifest_index_.value_or(width_));

    const Cell& key = cells[*key_.index];
    Column& column = !value_.index || (number_.index && is_filled(cells[*number_.index])) ? number_ : value_;
    const Cell& value = cells[*column.index];
    if (key_.is_titled(key) && column.is_titled(value)) fail("{}", kSecondHeader);
    if (!is_filled(key)) fail("the key is empty");
    if (filled > (is_filled(value) ? 2 : 1)) {
      const bool has_both = value_.index && &column == &number_ && is_filled(cells[*value_.index]);
      fail("{}", has_both ? "both value columns are filled" : "a column with no name holds data");
    }
    const Row row{key_.decode(key, spaces_), column.decode(value, spaces_)};
    const bool is_exact = spaces_ == Spaces::keep;
    if (key_.is_text() && !is_exact) check_edges(row.key);
    const bool looks_empty =
        value.text.empty() || (!is_exact && (column.is_text() ? is_blank(row.value) : !is_filled(value)));
    // A writer that quotes every cell means nothing by quoting an empty one.
    const bool is_meant =
        value.quoted && !(number_.index && value.text.empty() && cells[*number_.index].quoted);
    if (looks_empty && !is_meant)
      fail("the row has no value: to store empty text, write \"\" in that cell alone");
    return row;
  }

  bool takes_part_of_a_row() const override { return true; }

 private:
  static bool is_filled(const Cell& cell) { return !cell.trimmed().empty(); }

  void add_column(const Cell& cell) {
    if (manifest_index_) fail("unexpected column {}: remove it", excerpt(cell.text));
    if (key_.claim(kKeyTitles, cell, width_) || value_.claim(kValueTitles, cell, width_) ||
        number_.claim(kNumberTitles, cell, width_))
      return;
    const bool is_complete = key_.index && (value_.index || number_.index);
    std::uint64_t version = 0;
    std::uint64_t rows = 0;
    const std::string title = absl::AsciiStrToLower({cell.text.data(), cell.text.size()});
    if (is_complete && std::sscanf(title.c_str(), " tidecast_export version=%" SCNu64 " rows=%" SCNu64,
                                   &version, &rows) == 2) {
      manifest_index_ = width_;
      const std::size_t digest = title.find(kDigest);
      if (digest == kNowhere) return on_manifest(version, rows, std::nullopt);
      return on_manifest(version, rows, std::string_view(title).substr(digest + kDigest.size()));
    }
    fail("unexpected column {}: {}", excerpt(cell.text),
         is_complete ? "remove it, since a row is only a key and a value" : kHeaderFirst);
  }

  Splitter splitter_;
  Spaces spaces_;
  Column key_;
  Column value_;
  Column number_;
  std::size_t width_ = 0;
  std::optional<std::size_t> manifest_index_;  // Rows may end before it.
};

// A spreadsheet may trim spaces and unseen characters from before the sign.
bool starts_like_formula(std::string_view text) {
  return starts_unseen(text) ||
         std::ranges::any_of(kFormulaStarts, [&](std::string_view sign) { return text.starts_with(sign); });
}

// Where the list separator is a semicolon, a spreadsheet starts a cell after each one, quoted or not.
bool hides_formula(std::string_view text) {
  for (std::size_t at = text.find(';'); at < text.size() - 1; at = text.find(';', at + 1)) {
    if (text[at + 1] == '"' || starts_like_formula(text.substr(at + 1))) return true;
  }
  return false;
}

void append_cell(std::string& to, std::string_view bytes) {
  if (!is_printable(bytes) || hides_formula(bytes)) {
    to += kBase64Prefix;
    append_base64(to, bytes);
    return;
  }
  const bool quoted = bytes.find(',') != kNowhere || bytes.find('"') != kNowhere || bytes.ends_with(' ');
  if (quoted) to += '"';
  // The last case keeps a row from reading as a repeated header.
  if (bytes.empty() || starts_like_formula(bytes) || bytes.starts_with('\'') ||
      bytes.starts_with(kBase64Prefix) || is_value_title(bytes)) {
    to += '\'';
  }
  for (std::size_t quote = bytes.find('"'); quote != kNowhere; quote = bytes.find('"')) {
    to.append(bytes.substr(0, quote)).append("\"\"");
    bytes.remove_prefix(quote + 1);
  }
  to += bytes;
  if (quoted) to += '"';
}

}  // namespace

std::unique_ptr<RowParser> csv_parser(std::string_view header, Lines& lines, Spaces spaces) {
  // Files that are made for Excel name their separator on a line above the header.
  constexpr std::string_view kHint = "sep=";
  if (header.ends_with('\r') && header.starts_with(kHint)) header.remove_suffix(1);
  if (!header.starts_with(kHint) || header.size() != kHint.size() + 1)
    return std::make_unique<CsvParser>(header, separator_of(header), lines, spaces);
  const char separator = header.back();
  return std::make_unique<CsvParser>(lines.next().value_or(""), separator, lines, spaces);
}

std::string csv_header(const Manifest& manifest) {
  return fmt::format("key_escaped,value_escaped,tidecast_export version={} rows={} seq={}{}\n",
                     Manifest::kVersion, manifest.rows, manifest.sequence,
                     manifest.digest ? fmt::format("{}{:016x}", kDigest, *manifest.digest) : "");
}

void append_csv_row(std::string& to, const Row& row) {
  append_cell(to, row.key);
  to += ',';
  append_cell(to, row.value);
  to += '\n';
}

}  // namespace tidecast::bulk
