// Marks on branches that tests must reach. The simulator's test fails if it never reaches one.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <string_view>
#include <vector>

namespace tidecast {

// Every mark in the program lists itself before main(), reached or not.
struct CoverageMark {
  explicit CoverageMark(std::string_view text) : name(text) { all().push_back(this); }

  static std::vector<CoverageMark*>& all() {
    static std::vector<CoverageMark*> marks;
    return marks;
  }

  const std::string_view name;
  std::atomic<bool> is_reached{false};
};

template <std::size_t Size>
struct CoverageName {
  // NOLINTNEXTLINE(google-explicit-constructor,modernize-avoid-c-arrays): it stands for a string literal.
  consteval CoverageName(const char (&literal)[Size]) { std::copy_n(literal, Size, text); }
  char text[Size]{};  // NOLINT(modernize-avoid-c-arrays)
};

template <CoverageName Name>
inline CoverageMark coverage_mark{Name.text};

// As in `cover<"repair: broadcast">();`. It costs one store.
template <CoverageName Name>
void cover() {
  coverage_mark<Name>.is_reached.store(true, std::memory_order_relaxed);
}

}  // namespace tidecast
