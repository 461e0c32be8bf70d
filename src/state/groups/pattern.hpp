#pragma once

#include <array>
#include <span>
#include <string>

#include "base/key_pattern.hpp"
#include "base/types.hpp"

namespace tidecast::groups {

// A key as a tree holds it: two bytes for its pattern's number and the size of its group's name, then its `?`
// parts, which are that name, a zero, and then its `*` parts. Each part keeps its colon. So a group's items
// share a prefix that no other item has, and are in the order of their keys.
class Item {
 public:
  static constexpr std::size_t kHeadBytes = 2, kMostBytes = kHeadBytes + kMaxKeyBytes + 1;

  std::string_view text() const { return {bytes_.data(), size_}; }
  std::string_view group() const { return {bytes_.data(), group_size_}; }
  // The item, just before all of the group's, which says that it lacks some.
  std::string_view tombstone() const { return {bytes_.data(), group_size_ - 1}; }

 private:
  friend class Pattern;

  void append(std::string_view part) { size_ += part.copy(bytes_.data() + size_, part.size()); }
  void end_name(std::size_t pattern);

  std::size_t size_ = 0, group_size_ = 0;
  std::array<char, kMostBytes> bytes_;
};

// A KeyPattern, such as "pos:?:*", whose keys are one group if they agree in the `?` parts.
class Pattern {
 public:
  static constexpr std::size_t kMostBytes = KeyPattern::kMostBytes, kMostPatterns = 16;
  using Parts = std::span<const std::string_view>;

  // `number` tells it from its node's other patterns. Throws an Error that says what is wrong with it.
  explicit Pattern(std::string_view text, std::size_t number = 0);

  const std::string& text() const { return keys_.text(); }
  std::size_t number() const { return number_; }

  // False if the key does not match.
  bool make_item(std::string_view key, Item& item) const;
  // The cursor's item, or with none the least of the group that has these `?` parts. Returns the word for
  // what is wrong, if anything is.
  std::string_view make_start(Parts parts, std::string_view cursor, Item& item) const;
  void append_key(std::string_view item, std::string& to) const;

  // Whether every key that starts with `prefix` is of one group, whose `?` parts it then gives.
  bool covers(std::string_view prefix, std::vector<std::string_view>& parts) const;
  // What all keys of that group start with.
  std::string common_prefix(Parts parts) const;

 private:
  KeyPattern keys_;
  std::size_t number_;
};

}  // namespace tidecast::groups
