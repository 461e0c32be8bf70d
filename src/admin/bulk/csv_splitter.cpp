#include "bulk/csv_splitter.hpp"

#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

constexpr auto kNowhere = std::string_view::npos;

}  // namespace

std::string_view Splitter::trim(std::string_view text) {
  while (text.starts_with(' ') || text.starts_with('\t')) text.remove_prefix(1);
  while (text.ends_with(' ') || text.ends_with('\t')) text.remove_suffix(1);
  return text;
}

void Splitter::split(std::string_view line, Lines& lines) {
  const bool has_quote = line.find('"') != kNowhere;
  for (size_ = 0;; line.remove_prefix(1)) {
    if (size_ == cells_.size()) {
      cells_.emplace_back();
      copies_.emplace_back();
    }
    Cell& cell = cells_[size_];
    std::string& copy = copies_[size_++];
    line = take_cell(line, lines, cell, copy);
    if (has_quote && !cell.quoted) cell.text = copy.assign(cell.text);
    if (line.empty()) return;
  }
}

std::string_view Splitter::take_cell(std::string_view line, Lines& lines, Cell& cell, std::string& unquoted) {
  const std::string_view padding = keeps_spaces_ ? "" : separator_ == '\t' ? " " : " \t";
  const std::size_t indent = std::min(line.find_first_not_of(padding), line.size());
  unquoted.clear();
  cell.quoted = line.substr(indent).starts_with('"');
  if (cell.quoted) line = take_quoted(line.substr(indent + 1), lines, unquoted);

  const std::size_t end = std::min(line.find(separator_), line.size());
  std::string_view bare = line.substr(0, end);
  while (end == line.size() && bare.ends_with('\r')) bare.remove_suffix(1);
  if (bare.find(lines.terminator() == '\n' ? '\r' : '\n') != kNowhere)
    fail("{} holds another kind of line end than the first line has: use one kind, or quote it",
         excerpt(bare));
  cell.padded = (cell.quoted && indent > 0) || trim(bare).size() < bare.size();
  cell.text = cell.quoted ? unquoted : bare;
  if (cell.quoted && !trim(bare).empty())
    fail("{} follows a closing quote: double each quote inside a quoted cell", excerpt(bare));
  return line.substr(end);
}

std::string_view Splitter::take_quoted(std::string_view line, Lines& lines, std::string& text) {
  for (;;) {
    const std::size_t quote = line.find('"');
    text += line.substr(0, quote);
    if (quote == kNowhere) {
      const auto next = lines.next();
      if (!next || text.size() > Lines::kMostBytes) fail("a quote is never closed");
      text += lines.terminator();
      line = *next;
      continue;
    }
    line.remove_prefix(quote + 1);
    if (!line.starts_with('"')) return line;
    text += '"';
    line.remove_prefix(1);
  }
}

}  // namespace tidecast::bulk
