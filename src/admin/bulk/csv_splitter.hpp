#pragma once

#include <deque>
#include <span>

#include "bulk/lines.hpp"

namespace tidecast::bulk {

// Cuts CSV records into cells.
class Splitter {
 public:
  struct Cell {
    std::string_view text;  // Valid until the next split() or line.
    bool quoted = false;
    bool padded = false;  // With spaces or tabs, which are in `text` unless it is quoted.

    std::string_view trimmed() const { return padded && !quoted ? trim(text) : text; }
  };

  // With `keeps_spaces`, a quote after a leading space is text, as RFC 4180 has it.
  Splitter(char separator, bool keeps_spaces) : separator_(separator), keeps_spaces_(keeps_spaces) {}

  // Takes more lines if a quoted cell needs them.
  void split(std::string_view line, Lines& lines);
  std::span<const Cell> cells() const { return std::span(cells_).first(size_); }

 private:
  static std::string_view trim(std::string_view text);
  // Both return what follows.
  std::string_view take_cell(std::string_view line, Lines& lines, Cell& cell, std::string& unquoted);
  std::string_view take_quoted(std::string_view line, Lines& lines, std::string& text);

  char separator_;
  bool keeps_spaces_;
  std::vector<Cell> cells_;
  std::deque<std::string> copies_;  // One for each cell, since a quoted cell may outlast its line.
  std::size_t size_ = 0;
};

}  // namespace tidecast::bulk
