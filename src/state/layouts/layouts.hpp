// All of a cluster's layouts are one ordinary entry. So logs, snapshots, backups and a second site carry
// them, and they are exact at every number.
//
// The entry is text: its version, a newline, and for each layout the line `active|pending since required
// words`.
#pragma once

#include <functional>
#include <memory>

#include "layouts/layout.hpp"

namespace tidecast::layouts {

// In Space::user. Only LAYOUT writes it. Every login may read the part that concerns its keys.
constexpr std::string_view kLayoutsKey = "tidecast:layouts";

// The entry's first eight bytes, which are a hash of the rest. With no entry it is `none`.
enum class Version : std::uint64_t { none };

inline Version version_of(std::optional<std::string_view> entry) {
  return entry && entry->size() >= sizeof(Version) ? load<Version>(to_bytes(*entry).data()) : Version::none;
}

// It never changes, so threads may share it.
class Layouts {
 public:
  static constexpr std::size_t kMostLayouts = 256;

  Layouts() = default;
  // From the entry's value, if there is one. Throws an Error if LAYOUT did not write that.
  explicit Layouts(std::optional<std::string_view> entry);

  Version version() const { return version_; }
  // The value to store. Empty if no layout was ever declared.
  const std::string& entry() const { return entry_; }
  std::span<const Layout> all() const { return layouts_; }

  // The layout of that key, whether pending or active, or null.
  [[gnu::always_inline]] const Layout* of_key(std::string_view key) const {
    const auto byte = static_cast<unsigned char>(key.size() > telling_ ? key[telling_] : 0);
    for (const std::uint8_t place : by_byte_[byte])
      if (layouts_[place].pattern().matches(key)) return &layouts_[place];
    return nullptr;
  }
  const Layout* of_pattern(std::string_view pattern) const;

  // These with `layout` added, or in place of the one that has its pattern. Throws an Error if it overlaps
  // another or one of Tidecast's own keys, or passes a limit.
  Layouts with(const Layout& layout) const;
  Layouts without(std::string_view pattern) const;
  Layouts only(const std::function<bool(const Layout&)>& keeps) const;

 private:
  using Places = std::vector<std::uint8_t>;

  static Layouts of(std::vector<Layout> layouts);

  std::vector<Layout> layouts_;
  std::size_t telling_ = 0;  // The place in a key whose byte leaves the fewest layouts to try.
  std::vector<Places> by_byte_ = std::vector<Places>(256);  // For each such byte, those that may match.
  std::string entry_;
  Version version_ = Version::none;
};

// The same as the constructor, but a value that LAYOUT did not write holds no layouts. Before there were
// layouts, anyone could use that key.
std::shared_ptr<const Layouts> decode(std::optional<std::string_view> entry);

}  // namespace tidecast::layouts
