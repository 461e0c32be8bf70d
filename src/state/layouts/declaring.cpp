#include "layouts/declaring.hpp"

#define XXH_INLINE_ALL
#include <fmt/ranges.h>
#include <xxhash.h>

#include "base/error.hpp"
#include "base/types.hpp"

namespace tidecast::layouts {
namespace {

Layout if_it_has_room(const Layouts& known, Layout layout) {
  if (most_entry_bytes(known.with(layout)) > kMaxValueBytes)
    fail("the words of all layouts may have {} bytes at most", kMaxValueBytes);
  return layout;
}

}  // namespace

std::optional<Layout> judge_declaration(const Layouts& known, const Layout& wanted) {
  const Layout* const found = known.of_pattern(wanted.pattern().text());
  Layout next = wanted;
  next.is_active = found != nullptr;
  if (!found) return if_it_has_room(known, next);
  if (wanted.is_start_of(*found) && wanted.fields().size() >= found->required)
    return found->is_active ? std::nullopt : std::optional(*found);
  if (!found->is_active) {
    fail("another LAYOUT for this pattern is unfinished: wait for it, or send it again. Its layout is: {}",
         fmt::join(found->words(), " "));
  }
  if (!found->is_start_of(wanted)) {
    fail("a layout can only gain fields at its end{}, and this one is: {}",
         found->is_one_number() ? ", if its fields have names" : "", fmt::join(found->words(), " "));
  }
  // A record that lacks it would pass for one in which it is empty.
  if (const Field& last = wanted.fields().back(); last.takes_rest())
    fail("the field {} needs a size, since it is added to a layout", last.name);
  next.required = found->required;
  next.since = found->since;
  return if_it_has_room(known, next);
}

std::size_t most_entry_bytes(const Layouts& all) {
  constexpr std::size_t kMostDigits = 17;  // Of a pending layout's `since`. Its state has one more letter.
  std::size_t bytes = all.entry().size();
  for (const Layout& layout : all.all())
    bytes += kMostDigits + (layout.is_active ? 1 : 0) - fmt::formatted_size("{}", layout.since);
  return bytes;
}

std::string drop_mark_of(std::string_view pattern) {
  return fmt::format("{}{:016x}", kDropMarkPrefix, XXH3_64bits(pattern.data(), pattern.size()));
}

}  // namespace tidecast::layouts
