// Log records as `tidecast changes` prints them: one line for each write.
#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "bulk/layout_history.hpp"
#include "disk/doubts.hpp"
#include "table/table.hpp"
#include "writes/changes.hpp"

namespace tidecast::bulk {

// The keys that are named, and those under any of the prefixes. With neither, every key.
struct KeyFilter {
  std::vector<std::string> prefixes;
  std::set<std::string, std::less<>> keys;

  bool is_open() const { return prefixes.empty() && keys.empty(); }
  bool admits(std::string_view key) const {
    return is_open() || keys.contains(key) ||
           std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
  }
};

// A word at the end of a write's line, perhaps with another write's number.
struct Mark {
  std::string_view word;
  std::optional<Sequence> number;
};
using Marker = std::function<std::optional<Mark>(const writes::Write&)>;

struct LineStyle {
  Sequence from, until;  // Writes outside these are left out. An opening is shown if it uses any of them.
  KeyFilter filter;  // Unless it is open, so are other keys, and writes that neither change nor fail on one
                     // that it admits.
  bool as_json = false;
  const table::Table* before = nullptr;  // The state before the record. With it, changes show whole values.
  disk::Doubts doubts;
  std::set<Sequence> left_out;  // The record's misfits, which change no value.
  bool is_uncommitted = false;  // The record may never have taken effect.
  Marker marker;                // It may be empty.
};

// `history` follows the record, and gives the names of fields.
void append_change_lines(std::string& to, const log::Record& record, const LineStyle& style,
                         LayoutHistory& history);
// The same for a record that is not to be shown.
void pass_over(const log::Record& record, const LineStyle& style, LayoutHistory& history);

}  // namespace tidecast::bulk
