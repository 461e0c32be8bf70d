#include "bulk/csv.hpp"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>
#include <span>

#include "base/text.hpp"
#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::string_view kBase64Prefix = "base64:";
constexpr std::string_view kFormulaStarts = "=+-@ ";  // A spreadsheet may trim the space.
constexpr std::string_view kHeaderFirst =
    "the first line must be a header like key,value or a JSON object, with no title or comment above it";
constexpr auto kNowhere = std::string_view::npos;

// Cuts records into cells.
class Splitter {
 public:
  explicit Splitter(char separator) : separator_(separator) {}

  void split(std::string_view line, Lines& lines) {
    size_ = 0;
    for (;;) {
      if (size_ == cells_.size()) cells_.emplace_back();
      Cell& cell = cells_[size_++];
      cell.text.clear();
      cell.quoted = line.starts_with('"');
      if (cell.quoted) line = take_quoted(line.substr(1), lines, cell.text);
      const std::size_t end = line.find(separator_);
      std::string_view bare = line.substr(0, end);
      while (end == kNowhere && bare.ends_with('\r')) bare.remove_suffix(1);
      if (cell.quoted && !bare.empty()) {
        fail("{} follows a closing quote: double each quote inside a quoted cell", excerpt(bare));
      }
      cell.text += bare;
      if (end == kNowhere) return;
      line.remove_prefix(end + 1);
    }
  }

  struct Cell {
    std::string text;
    bool quoted = false;
  };
  std::span<const Cell> cells() const { return std::span(cells_).first(size_); }

 private:
  // Returns what follows the closing quote.
  static std::string_view take_quoted(std::string_view line, Lines& lines, std::string& text) {
    for (;;) {
      const std::size_t quote = line.find('"');
      text += line.substr(0, quote);
      if (quote == kNowhere) {
        const auto next = lines.next();
        if (!next || text.size() > Lines::kMostBytes) fail("a quote is never closed");
        text += '\n';
        line = *next;
        continue;
      }
      line.remove_prefix(quote + 1);
      if (!line.starts_with('"')) return line;
      text += '"';
      line.remove_prefix(1);
    }
  }

  char separator_;
  std::vector<Cell> cells_;
  std::size_t size_ = 0;
};

class Column {
 public:
  // False if `title` is not `stem` with a known ending, or if this column was found already.
  bool claim(std::string_view stem, const std::string& title, std::size_t at) {
    const std::string lower = absl::AsciiStrToLower(title);
    if (index || !lower.starts_with(stem)) return false;
    const std::string ending = lower.substr(stem.size());
    is_base64_ = ending == "_base64";
    is_escaped_ = ending == "_escaped";
    if (!ending.empty() && !is_base64_ && !is_escaped_) return false;
    index = at;
    name = title;
    return true;
  }

  std::string_view decode(std::string_view cell) {
    if (is_base64_) return decode_base64(cell, decoded_);
    if (is_escaped_ && cell.starts_with(kBase64Prefix)) {
      return decode_base64(cell.substr(kBase64Prefix.size()), decoded_);
    }
    if (!simdjson::validate_utf8(cell)) {
      fail("{} is not UTF-8: save the file as UTF-8, or use a base64 column", excerpt(cell));
    }
    return cell.substr(is_escaped_ && cell.starts_with('\'') ? 1 : 0);
  }

  std::optional<std::size_t> index;
  std::string name;

 private:
  bool is_base64_ = false;
  bool is_escaped_ = false;
  std::string decoded_;
};

char separator_of(std::string_view header) {
  const std::size_t at = header.find_first_of(",;\t|");
  return at == kNowhere ? ',' : header[at];
}

class CsvParser : public RowParser {
 public:
  CsvParser(std::string_view header, char separator, Lines& lines) : header_(header), splitter_(separator) {
    splitter_.split(header, lines);
    for (const auto& cell : splitter_.cells()) {
      const std::size_t at = width_++;
      if (cell.text.empty() || key_.claim("key", cell.text, at) || value_.claim("value", cell.text, at))
        continue;
      if (is_padded(cell))
        fail("the header has spaces around {}: remove them, in the rows too", excerpt(cell.text));
      fail("unexpected column {}: {}", excerpt(cell.text),
           key_.index && value_.index ? "remove it, since a row is only a key and a value" : kHeaderFirst);
    }
    if (!key_.index || !value_.index) fail("a column is missing: {}", kHeaderFirst);
  }

  std::optional<Row> parse(std::string_view line, Lines& lines) override {
    const bool starts_another_file = without_byte_order_mark(line) == header_;
    splitter_.split(line, lines);
    const auto cells = splitter_.cells();
    const auto filled = std::ranges::count_if(cells, [](const auto& cell) { return !cell.text.empty(); });
    if (filled == 0) return std::nullopt;
    if (cells.size() != width_) fail("the row has {} cells, and the header has {}", cells.size(), width_);
    const auto& key = cells[*key_.index];
    const auto& value = cells[*value_.index];
    if (key.text.empty()) fail("the key is empty");
    if (filled > (value.text.empty() ? 1 : 2)) fail("a column with no name holds data");
    if (is_padded(key)) fail("the key {} has spaces around it: remove them, or quote it", excerpt(key.text));
    if (starts_another_file || (key.text == key_.name && value.text == value_.name))
      fail("the header is repeated");
    return Row{key_.decode(key.text), value_.decode(value.text)};
  }

 private:
  static bool is_padded(const Splitter::Cell& cell) {
    return !cell.quoted && (absl::ascii_isblank(cell.text.front()) || absl::ascii_isblank(cell.text.back()));
  }

  std::string header_;
  Splitter splitter_;
  Column key_;
  Column value_;
  std::size_t width_ = 0;
};

// Where the list separator is a semicolon, a spreadsheet starts a cell after each one, quoted or not.
bool hides_formula(std::string_view text) {
  for (std::size_t at = text.find(';'); at < text.size() - 1; at = text.find(';', at + 1)) {
    if (text[at + 1] == '"' || kFormulaStarts.find(text[at + 1]) != kNowhere) return true;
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
  if (bytes.empty() || kFormulaStarts.find(bytes.front()) != kNowhere || bytes.starts_with('\'') ||
      bytes.starts_with(kBase64Prefix) || bytes == "value_escaped") {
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

std::unique_ptr<RowParser> csv_parser(std::string_view header, Lines& lines) {
  // Files that are made for Excel name their separator on a line above the header.
  constexpr std::string_view kHint = "sep=";
  if (header.ends_with('\r') && header.starts_with(kHint)) header.remove_suffix(1);
  if (!header.starts_with(kHint) || header.size() != kHint.size() + 1)
    return std::make_unique<CsvParser>(header, separator_of(header), lines);
  const char separator = header.back();
  return std::make_unique<CsvParser>(lines.next().value_or(""), separator, lines);
}

void append_csv_row(std::string& to, const Row& row) {
  append_cell(to, row.key);
  to += ',';
  append_cell(to, row.value);
  to += '\n';
}

}  // namespace tidecast::bulk
