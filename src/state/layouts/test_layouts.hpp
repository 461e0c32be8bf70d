// For tests: layouts from the words that LAYOUT takes.
#pragma once

#include <ranges>

#include "layouts/layouts.hpp"

namespace tidecast::layouts::test {

inline Layout layout(std::string_view line, bool is_active = true) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(line, ' ')) words.emplace_back(word.begin(), word.end());
  Layout made(words);
  made.is_active = is_active;
  return made;
}

inline Layouts active(std::initializer_list<std::string_view> lines) {
  Layouts all;
  for (const std::string_view line : lines) all = all.with(layout(line));
  return all;
}

}  // namespace tidecast::layouts::test
