#pragma once

#include <span>

#include "bulk/lines.hpp"

namespace tidecast::bulk {

// Cuts CSV records into cells.
class Splitter {
 public:
  struct Cell {
    std::string text;
    bool quoted = false;
    bool padded = false;  // With spaces or tabs, which are in `text` unless it is quoted.

    std::string_view trimmed() const;
  };

  // With `keeps_spaces`, a quote after a leading space is text, as RFC 4180 has it.
  Splitter(char separator, bool keeps_spaces) : separator_(separator), keeps_spaces_(keeps_spaces) {}

  // Takes more lines if a quoted cell needs them.
  void split(std::string_view line, Lines& lines);
  std::span<const Cell> cells() const { return std::span(cells_).first(size_); }

 private:
  // Both return what follows.
  std::string_view take_cell(std::string_view line, Lines& lines, Cell& cell) const;
  static std::string_view take_quoted(std::string_view line, Lines& lines, std::string& text);

  char separator_;
  bool keeps_spaces_;
  std::vector<Cell> cells_;
  std::size_t size_ = 0;
};

}  // namespace tidecast::bulk
