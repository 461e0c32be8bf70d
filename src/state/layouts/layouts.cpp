#include "layouts/layouts.hpp"

#define XXH_INLINE_ALL
#include <fmt/ranges.h>
#include <xxhash.h>

#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/types.hpp"
#include "layouts/declaring.hpp"

namespace tidecast::layouts {
namespace {

constexpr std::string_view kActive = "active", kPending = "pending";
constexpr std::size_t kWordsOfState = 3;

// Six bits in each byte, so that any client can read the entry as text.
std::string version_text(std::string_view lines) {
  constexpr std::string_view kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  std::string text;
  for (std::uint64_t hash = XXH3_64bits(lines.data(), lines.size()); text.size() < sizeof(Version);
       hash >>= 6)
    text += kDigits[hash % kDigits.size()];
  return text + '\n';
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  while (!text.empty()) {
    pieces.push_back(text.substr(0, text.find(separator)));
    text.remove_prefix(std::min(pieces.back().size() + 1, text.size()));
  }
  return pieces;
}

[[noreturn]] void fail_foreign() { fail("the key {} holds something other than layouts", kLayoutsKey); }

Layout parse_line(std::string_view line) {
  const std::vector<std::string_view> words = split(line, ' ');
  if (words.size() < kWordsOfState) fail_foreign();
  Layout layout{Words(words).subspan(kWordsOfState)};
  layout.is_active = words[0] == kActive;
  layout.since = parse_whole<std::uint64_t>(words[1]).value_or(0);
  layout.required = parse_whole<std::size_t>(words[2]).value_or(0);
  if (layout.required == 0 || layout.required > layout.fields().size()) fail_foreign();
  return layout;
}

std::string_view prefix_from(const Layout& layout, std::size_t place) {
  const std::string_view prefix = layout.pattern().prefix();
  return prefix.substr(std::min(place, prefix.size()));
}

// Patterns often share their first part, as "risk:pos:?" and "risk:limit:?" do.
std::size_t telling_place(std::span<const Layout> layouts) {
  constexpr std::size_t kPlaces = 32;
  std::array<std::size_t, kPlaces> tries{};  // For one key of each layout.
  for (std::size_t place = 0; place < kPlaces; ++place) {
    std::array<std::size_t, 256> counts{};
    for (const Layout& layout : layouts) {
      const std::string_view rest = prefix_from(layout, place);
      tries[place] += rest.empty() ? layouts.size() : ++counts[static_cast<unsigned char>(rest[0])];
    }
  }
  return std::ranges::min_element(tries) - tries.begin();
}

}  // namespace

Layouts::Layouts(std::optional<std::string_view> entry) {
  if (!entry) return;
  const std::string_view lines = entry->substr(std::min(sizeof(Version) + 1, entry->size()));
  if (!entry->starts_with(version_text(lines))) fail_foreign();
  std::vector<Layout> layouts;
  for (const std::string_view line : split(lines, '\n')) layouts.push_back(parse_line(line));
  *this = of(std::move(layouts));
  if (entry_ != entry) fail_foreign();
}

Layouts Layouts::of(std::vector<Layout> layouts) {
  if (layouts.size() > kMostLayouts) fail("a cluster may have {} layouts at most", kMostLayouts);
  Layouts made;
  std::string lines;
  for (const Layout& layout : layouts) {
    lines += fmt::format("{} {} {} {}\n", layout.is_active ? kActive : kPending, layout.since,
                         layout.required, fmt::join(layout.words(), " "));
  }
  made.telling_ = telling_place(layouts);
  for (std::size_t place = 0; place < layouts.size(); ++place) {
    const std::string_view rest = prefix_from(layouts[place], made.telling_);
    for (std::size_t byte = 0; byte < made.by_byte_.size(); ++byte)
      if (rest.empty() || static_cast<unsigned char>(rest[0]) == byte) made.by_byte_[byte].push_back(place);
  }
  made.entry_ = version_text(lines) + lines;
  if (made.entry_.size() > kMaxValueBytes)
    fail("the words of all layouts may have {} bytes at most", kMaxValueBytes);
  made.version_ = version_of(made.entry_);
  made.layouts_ = std::move(layouts);
  return made;
}

const Layout* Layouts::of_pattern(std::string_view pattern) const {
  const auto found =
      std::ranges::find_if(layouts_, [&](const Layout& each) { return each.pattern().text() == pattern; });
  return found == layouts_.end() ? nullptr : &*found;
}

Layouts Layouts::with(const Layout& layout) const {
  const KeyPattern& pattern = layout.pattern();
  const std::string named = "tidecast:" + pattern.parts().back().literal;
  if (pattern.matches(kLayoutsKey) || pattern.prefix().starts_with("tidecast:") ||
      pattern.matches("tidecast:import") || (is_drop_mark(named) && pattern.matches(named)))
    fail("{:?} covers keys that Tidecast keeps for itself, under \"tidecast:\"", pattern.text());
  std::vector<Layout> layouts = layouts_;
  const Layout* const same = of_pattern(pattern.text());
  for (const Layout& other : layouts_) {
    if (&other != same && other.pattern().overlaps(pattern))
      fail("{:?} overlaps the layout {:?}, and a key may have only one", pattern.text(),
           other.pattern().text());
  }
  if (same) {
    layouts[same - layouts_.data()] = layout;
  } else {
    layouts.push_back(layout);
  }
  return of(std::move(layouts));
}

Layouts Layouts::without(std::string_view pattern) const {
  return only([&](const Layout& each) { return each.pattern().text() != pattern; });
}

Layouts Layouts::only(const std::function<bool(const Layout&)>& keeps) const {
  std::vector<Layout> layouts;
  std::ranges::copy_if(layouts_, std::back_inserter(layouts), keeps);
  return of(std::move(layouts));
}

std::shared_ptr<const Layouts> decode(std::optional<std::string_view> entry) try {
  return std::make_shared<const Layouts>(entry);
} catch (const Error&) {
  return std::make_shared<const Layouts>();
}

}  // namespace tidecast::layouts
