#include "bulk/csv.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <simdjson.h>

#include <algorithm>
#include <cinttypes>

#include "base/text.hpp"
#include "bulk/csv_splitter.hpp"
#include "bulk/spreadsheet.hpp"
#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::string_view kBase64Prefix = "base64:";
constexpr std::string_view kFieldPrefix =
    "field:";  // Before the title of a field that is called like a column.
constexpr std::string_view kLayoutPrefix = "layout ";
// A spreadsheet keeps 15 digits.
constexpr std::int64_t kLeastRounded = 1'000'000'000'000'000;
constexpr std::string_view kDigest = " digest=";
// Spreadsheets in East Asian locales take the full-width and small forms for the plain signs.
constexpr auto kFormulaStarts =
    std::to_array<std::string_view>({"=", "+", "-", "@", "\uff1d", "\uff0b", "\uff0d", "\uff20", "\ufe66",
                                     "\ufe62", "\ufe63", "\ufe6b", "\u2212"});
constexpr std::string_view kHeaderFirst =
    "the first line must be a header like key,value or a JSON object, with no title or comment above it";
constexpr std::string_view kSecondHeader =
    "the header is repeated: a file has one, which names all its columns";
constexpr std::string_view kIfRight =
    "Take the data from its source again, as text. If no spreadsheet has saved this file, give "
    "--no-spreadsheet. Otherwise, if this is right, put ' before it, and call the keys' column key_escaped";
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

enum class Encoding { text, escaped, base64, int64, bytes };  // The last is text, or base64 after its prefix.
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

  static Column of_field(std::size_t at, Encoding encoding) {
    Column column;
    column.index = at;
    column.title_.encoding = encoding;
    return column;
  }

  bool is_titled(const Cell& cell) const { return without_byte_order_mark(cell.text) == title_.name; }
  // Whether `text`, which the cell holds, stands there with no mark or encoding.
  bool is_bare(const Cell& cell, std::string_view text) const {
    return is_text() || (title_.encoding != Encoding::base64 && text == cell.trimmed());
  }
  bool is_text() const { return title_.encoding == Encoding::text; }
  bool is_escaped() const { return title_.encoding == Encoding::escaped; }

  std::string_view decode(const Cell& cell, Spaces spaces) {
    if (title_.encoding == Encoding::base64) return decode_base64(cell.trimmed(), decoded_);
    if (cell.padded && spaces == Spaces::as_header) {
      fail("{} has spaces around it, and the header has none: give --spaces trim or --spaces keep",
           excerpt(cell.text));
    }
    const std::string_view text = spaces == Spaces::trim ? cell.trimmed() : cell.text;
    if ((is_escaped() || title_.encoding == Encoding::bytes) && text.starts_with(kBase64Prefix))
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
  CsvParser(std::string_view header, char separator, Lines& lines, const ReadOptions& options)
      : RowParser(options.layouts),
        splitter_(separator, options.spaces == Spaces::keep),
        spaces_(options.spaces),
        may_be_edited_(options.rows.has_value()),
        suspects_spreadsheet_(options.suspects_spreadsheet) {
    if (lines.is_unterminated() && header.starts_with("key_escaped"))
      fail("the file is cut short, inside its header");
    splitter_.split(header, lines);
    for (const Cell& cell : splitter_.cells()) {
      if (cell.padded && options.spaces == Spaces::as_header) spaces_ = Spaces::trim;
      titles_.emplace_back(cell.trimmed());
      if (is_filled(cell)) add_column(cell, titles_.size() - 1);
    }
    if (!key_.index && !named_.empty())
      fail("unexpected column {}, and none is called key: {}", excerpt(named_[0].name), kHeaderFirst);
    if (!key_.index || !(value_.index || number_.index || !named_.empty()))
      fail("a column is missing: {}", kHeaderFirst);
    match_fields();
    roundings_.resize(titles_.size());
  }

  std::optional<Row> parse(std::string_view line, Lines& lines) override {
    splitter_.split(line, lines);
    const auto cells = splitter_.cells();
    const auto filled = std::ranges::count_if(cells, is_filled);
    if (filled == 0) return std::nullopt;
    // An export that states no digest is older, and can hold other titles than its own as data.
    if ((!stated_rows() || stated_digest()) && is_header(cells)) fail("{}", kSecondHeader);
    if (cells.size() != titles_.size() && cells.size() != manifest_index_) {
      fail("the row has {} cells, and the header has {}", cells.size(),
           manifest_index_.value_or(titles_.size()));
    }
    const Cell& key_cell = cells[*key_.index];
    if (key_.is_titled(key_cell) && repeats_titles(cells)) fail("{}", kSecondHeader);
    if (!is_filled(key_cell)) fail("the key is empty");
    const std::string_view key = key_.decode(key_cell, spaces_);
    if (key_.is_text() && spaces_ != Spaces::keep) check_edges(key);
    line_ = lines.number();
    check_for_spreadsheet(key_, key_cell, key);
    const Layout* const layout = maker().begin(key);
    return layout ? take_fields(*layout, cells, filled - 1) : take_value(cells, filled - 1);
  }

  bool takes_part_of_a_row() const override { return true; }

  void check_all() const override {
    const auto column = std::ranges::find_if(roundings_, &Rounding::is_likely);
    if (column == roundings_.end()) return;
    fail(
        "too many numbers of 16 digits or more in a column end like {}, as it does if a spreadsheet has "
        "rounded it. {}",
        column->example(), kIfRight);
  }

  bool is_in_doubt() const override { return doubted_columns_ > 0; }

 private:
  struct Named {
    std::string name;
    std::size_t index;
  };

  static bool is_filled(const Cell& cell) { return !cell.trimmed().empty(); }

  // An export's digest shows any change.
  bool suspects_spreadsheet() const { return suspects_spreadsheet_ && (may_be_edited_ || !stated_digest()); }

  void check_for_spreadsheet(const Column& column, const Cell& cell, std::string_view text) {
    if (!suspects_spreadsheet()) return;
    const bool is_key = &column == &key_;
    const std::string_view form = is_key ? spreadsheets_form(text) : spreadsheets_form_of_text(text);
    if ((form.empty() && !has_too_many_digits(text)) || !column.is_bare(cell, text)) return;
    if (form.empty()) return count_long_number(*column.index, text);
    fail("the {} {} looks as if a spreadsheet has turned it into {}. {}", is_key ? "key" : "text",
         excerpt(text), form, kIfRight);
  }

  void count_long_number(std::size_t column, std::string_view digits) {
    Rounding& rounding = roundings_[column];
    doubted_columns_ -= rounding.is_likely() ? 1 : 0;
    rounding.count(digits, line_);
    doubted_columns_ += rounding.is_likely() ? 1 : 0;
  }

  bool repeats_titles(std::span<const Cell> cells) const {
    return std::ranges::equal(cells.subspan(1), std::span(titles_).subspan(1, cells.size() - 1), {},
                              &Cell::text) ||
           (value_.index && value_.is_titled(cells[*value_.index]));
  }

  void add_column(const Cell& cell, std::size_t at) {
    if (manifest_index_) return add_layout(cell);
    if (key_.claim(kKeyTitles, cell, at) || value_.claim(kValueTitles, cell, at) ||
        number_.claim(kNumberTitles, cell, at))
      return;
    std::uint64_t version = 0;
    std::uint64_t rows = 0;
    const std::string title = absl::AsciiStrToLower({cell.text.data(), cell.text.size()});
    if (std::sscanf(title.c_str(), " tidecast_export version=%" SCNu64 " rows=%" SCNu64, &version, &rows) ==
        2) {
      manifest_index_ = at;
      const std::size_t digest = title.find(kDigest);
      if (digest == kNowhere) return on_manifest(version, rows, std::nullopt);
      return on_manifest(version, rows, std::string_view(title).substr(digest + kDigest.size()));
    }
    const std::string_view name = cell.trimmed();
    named_.push_back(
        {std::string(name.substr(name.starts_with(kFieldPrefix) ? kFieldPrefix.size() : 0)), at});
  }

  void add_layout(const Cell& cell) {
    Column column = Column::of_field(0, Encoding::escaped);
    const std::string_view text = column.decode(cell, spaces_);
    if (!text.starts_with(kLayoutPrefix)) fail("unexpected column {}: remove it", excerpt(cell.text));
    on_layout(text.substr(kLayoutPrefix.size()));
  }

  // The column of that name. A person may also have changed its case, unless another field is called that.
  const Named* column_of(const layouts::Field& field, const Layout& layout) const {
    auto found = std::ranges::find(named_, field.name, &Named::name);
    if (found == named_.end() && !stated_rows()) {
      found = std::ranges::find_if(named_, [&](const Named& column) {
        return equal_in_any_case(column.name, field.name) && !layout.find(column.name);
      });
    }
    return found == named_.end() ? nullptr : &*found;
  }

  void match_fields() {
    std::vector<bool> is_used(titles_.size());
    if (value_.index && value_.is_text() && !stated_rows()) {
      named_.push_back({std::string(Layout::kOnlyName), *value_.index});
      is_used[*value_.index] = true;
    }
    for (const Layout& layout : maker().layouts().all()) {
      std::vector<Column>& columns = fields_.emplace_back();
      for (const layouts::Field& field : layout.fields()) {
        const Named* const named = column_of(field, layout);
        const Encoding encoding = key_.is_escaped()                    ? Encoding::escaped
                                  : field.type == layouts::Type::bytes ? Encoding::bytes
                                                                       : Encoding::text;
        columns.push_back(named ? Column::of_field(named->index, encoding) : Column());
        if (named) is_used[named->index] = true;
      }
    }
    for (const Named& column : named_) {
      if (is_used[column.index]) continue;
      fail("unexpected column {}: remove it, since it is repeated or no field. {}",
           excerpt(titles_[column.index]), maker().lacks_layout("A field needs a layout"));
    }
  }

  Row take_value(std::span<const Cell> cells, std::ptrdiff_t filled) {
    const bool has_value = value_.index && is_filled(cells[*value_.index]);
    if (filled > (has_value ? 1 : 0)) fail_stray(cells, {&value_, 1});
    const Cell value = value_.index ? cells[*value_.index] : Cell{};
    const std::string_view bytes = value_.index ? value_.decode(value, spaces_) : "";
    if (value_.index) check_for_spreadsheet(value_, value, bytes);
    const bool looks_empty =
        value.text.empty() || (spaces_ != Spaces::keep && (value_.is_text() ? is_blank(bytes) : !has_value));
    if (!looks_empty) return maker().with_bytes(bytes);
    // A writer that quotes every cell means nothing by quoting an empty one.
    const auto is_quoted_blank = [](const Cell& cell) { return cell.quoted && cell.text.empty(); };
    const bool quotes_all =
        (number_.index || named_.size() > 1) && std::ranges::count_if(cells, is_quoted_blank) > 1;
    if (!value.quoted || (quotes_all && value.text.empty()))
      fail("the row has no value: to store empty text, write \"\" in that cell alone");
    return maker().with_bytes(bytes);
  }

  Row take_fields(const Layout& layout, std::span<const Cell> cells, std::ptrdiff_t filled) {
    std::vector<Column>& columns = fields_[&layout - maker().layouts().all().data()];
    const auto has = [&](const Column& column) { return column.index && is_filled(cells[*column.index]); };
    const bool has_number = has(number_);
    if (has_number) add_number(maker().first_number(), cells, *number_.index);
    if (has_number && has(columns[0])) fail("both value columns are filled");
    if (filled > std::ranges::count_if(columns, has) + (has_number ? 1 : 0)) fail_stray(cells, columns);
    // Empty cells are empty text, but the record ends before those of added fields at its end.
    std::size_t count = columns.size();
    while (count > 0 && !has(columns[count - 1]) && count > maker().least_fields(layout)) --count;
    for (std::size_t at = has_number ? 1 : 0; at < count; ++at) {
      const layouts::Field& field = layout.fields()[at];
      if (!columns[at].index) continue;
      const Cell& cell = cells[*columns[at].index];
      if (field.type != layouts::Type::integer) {
        const std::string_view text = columns[at].decode(cell, spaces_);
        check_for_spreadsheet(columns[at], cell, text);
        maker().add(field, text);
      } else if (is_filled(cell)) {
        add_number(field, cells, *columns[at].index);
      }
    }
    if (filled == 0 && layout.is_one_number()) fail("the row has no value");
    return maker().with_fields();
  }

  void add_number(const layouts::Field& field, std::span<const Cell> cells, std::size_t column) {
    const std::string_view text = cells[column].trimmed();
    const bool is_marked = text.starts_with('\'');
    const std::int64_t number = decode_int64(text.substr(is_marked ? 1 : 0));
    maker().add(field, number);
    if (is_marked || std::abs(number) < kLeastRounded || !suspects_spreadsheet()) return;
    const fmt::format_int digits(std::abs(number));
    count_long_number(column, {digits.data(), digits.size()});
  }

  // For a row that fills a cell outside the columns of its key.
  [[noreturn]] void fail_stray(std::span<const Cell> cells, std::span<const Column> own) {
    for (std::size_t at = 0;; ++at) {
      const bool is_own = at == key_.index || std::ranges::count(own, at, &Column::index) > 0;
      if (is_own || !is_filled(cells[at])) continue;
      if (at == value_.index) maker().fail_raw();
      if (at == number_.index) {
        maker().first_number();
        continue;
      }
      if (titles_[at].empty() || at >= manifest_index_.value_or(SIZE_MAX))
        fail("a column with no name holds data");
      maker().field(std::ranges::find(named_, at, &Named::index)->name);
      fail("the column {} is repeated", excerpt(titles_[at]));
    }
  }

  Splitter splitter_;
  Spaces spaces_;
  bool may_be_edited_;  // So an export's digest is not checked.
  bool suspects_spreadsheet_;
  std::vector<std::string> titles_;
  Column key_;
  Column value_;
  Column number_;
  std::vector<Named> named_;                   // The columns that may be fields.
  std::vector<std::vector<Column>> fields_;    // For each field of each layout.
  std::optional<std::size_t> manifest_index_;  // Rows may end before it.
  std::uint64_t line_ = 0;                     // Of the row that is being read.
  std::vector<Rounding> roundings_;            // For each column.
  std::size_t doubted_columns_ = 0;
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

void append_cell(std::string& to, std::string_view bytes, bool is_marked = false) {
  if (!is_printable(bytes) || hides_formula(bytes)) {
    to += kBase64Prefix;
    append_base64(to, bytes);
    return;
  }
  const bool quoted = bytes.find(',') != kNowhere || bytes.find('"') != kNowhere || bytes.ends_with(' ');
  if (quoted) to += '"';
  // The last case keeps a row from reading as a repeated header.
  if (is_marked || bytes.empty() || starts_like_formula(bytes) || bytes.starts_with('\'') ||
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

std::unique_ptr<RowParser> csv_parser(std::string_view header, Lines& lines, const ReadOptions& options) {
  // Files that are made for Excel name their separator on a line above the header.
  constexpr std::string_view kHint = "sep=";
  if (header.ends_with('\r') && header.starts_with(kHint)) header.remove_suffix(1);
  if (!header.starts_with(kHint) || header.size() != kHint.size() + 1)
    return std::make_unique<CsvParser>(header, separator_of(header), lines, options);
  const char separator = header.back();
  return std::make_unique<CsvParser>(lines.next().value_or(""), separator, lines, options);
}

CsvColumns::CsvColumns(const Layouts& layouts) {
  for (const Layout& layout : layouts.all()) {
    for (const layouts::Field& field : layout.fields()) {
      const bool is_taken = find_title(kKeyTitles, field.name) || is_value_title(field.name);
      const std::string title = layout.is_one_number()
                                    ? std::string(kNumberTitles[0].name)
                                    : fmt::format("{}{}", is_taken ? kFieldPrefix : "", field.name);
      const auto at = static_cast<std::size_t>(std::ranges::find(titles_, title) - titles_.begin());
      if (at == titles_.size()) titles_.push_back(title);
      std::vector<const layouts::Field*>& fields = fields_[&layout];
      fields.resize(titles_.size());
      fields[at] = &field;
    }
  }
  for (auto& [layout, fields] : fields_) fields.resize(titles_.size());
}

std::string CsvColumns::header(const Manifest& manifest) const {
  std::string line = "key_escaped,value_escaped,";
  for (const std::string& title : titles_) line.append(title) += ',';
  line += fmt::format("tidecast_export version={} rows={} seq={}{}{}", manifest.version(), manifest.rows,
                      manifest.sequence, manifest.is_last_known ? " last_known" : "",
                      manifest.digest ? fmt::format("{}{:016x}", kDigest, *manifest.digest) : "");
  for (const std::string& declaration : manifest.layouts)
    append_cell(line += ',', std::string(kLayoutPrefix) + declaration);
  return line + '\n';
}

void CsvColumns::append_row(std::string& to, const Row& row) const {
  append_cell(to, row.key, may_alter(row.key));
  to += ',';
  if (!row.layout) {
    append_cell(to, row.value, may_alter(row.value));
    to.append(titles_.size(), ',') += '\n';
    return;
  }
  for (const layouts::Field* field : fields_.at(row.layout)) {
    to += ',';
    const std::optional<layouts::Value> value = field ? field->in_record(row.value) : std::nullopt;
    if (value && value->type == layouts::Type::integer) {
      append_number(to += std::abs(value->number) >= kLeastRounded ? "'" : "", value->number);
    } else if (value) {
      append_cell(to, value->bytes, may_alter(value->bytes));
    }
  }
  to += '\n';
}

}  // namespace tidecast::bulk
