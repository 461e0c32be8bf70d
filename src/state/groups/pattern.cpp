#include "groups/pattern.hpp"

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tidecast::groups {
namespace {

constexpr int kNameSizeBits = std::bit_width(kMaxKeyBytes);
static_assert(Pattern::kMostPatterns << kNameSizeBits <= 1U << 8 * Item::kHeadBytes);

using Kind = KeyPattern::Kind;
using Part = KeyPattern::Part;
constexpr auto take_part = KeyPattern::take_part;

}  // namespace

void Item::end_name(std::size_t pattern) {
  const auto head = static_cast<std::uint16_t>(pattern << kNameSizeBits | (size_ - kHeadBytes));
  std::memcpy(bytes_.data(), &head, sizeof head);
  bytes_[size_++] = 0;
  group_size_ = size_;
}

Pattern::Pattern(std::string_view text, std::size_t number) : keys_(text), number_(number) {
  if (number >= kMostPatterns) fail("a node may have {} patterns at most", kMostPatterns);
  if (std::ranges::count(keys_.parts(), Kind::star, &Part::kind) == 0)
    fail(R"({:?} needs a * for the part in which a group's keys differ, as in "pos:?:*")", text);
}

bool Pattern::make_item(std::string_view key, Item& item) const {
  if (key.size() > kMaxKeyBytes) return false;
  std::array<std::string_view, KeyPattern::kMostParts> members;
  std::size_t count = 0;
  item.size_ = Item::kHeadBytes;
  for (const Part& part : keys_.parts()) {
    const bool is_last = &part == &keys_.parts().back();
    const std::string_view bytes = take_part(key, is_last);
    if (part.kind == Kind::literal ? bytes != part.literal : bytes.empty() && !is_last) return false;
    if (part.kind == Kind::question_mark) item.append(bytes);
    if (part.kind == Kind::star) members[count++] = bytes;
  }
  item.end_name(number_);
  for (const std::string_view bytes : std::span(members).first(count)) item.append(bytes);
  return true;
}

std::string_view Pattern::make_start(Parts parts, std::string_view cursor, Item& item) const {
  if (std::ranges::count(keys_.parts(), Kind::question_mark, &Part::kind) != std::ssize(parts))
    return "wrong_parts";
  item.size_ = Item::kHeadBytes;
  for (const std::string_view& part : parts) {
    const bool is_last = &part == &parts.back() && keys_.parts().back().kind == Kind::question_mark;
    if (!is_last && part.find(':') != std::string_view::npos) return "colon_in_part";
    if (item.size_ + part.size() + !is_last > Item::kHeadBytes + kMaxKeyBytes) return "key_too_long";
    item.append(part);
    if (!is_last) item.append(":");
  }
  item.end_name(number_);
  if (cursor.empty()) return {};
  const std::string group(item.group());
  return make_item(cursor, item) && item.group() == group ? "" : "bad_cursor";
}

void Pattern::append_key(std::string_view item, std::string& to) const {
  const std::size_t name_size = load<std::uint16_t>(to_bytes(item).data()) % (1U << kNameSizeBits);
  std::string_view name = item.substr(Item::kHeadBytes, name_size);
  std::string_view members = item.substr(Item::kHeadBytes + name_size + 1);
  for (const Part& part : keys_.parts()) {
    to += part.kind == Kind::literal
              ? part.literal
              : take_part(part.kind == Kind::question_mark ? name : members, &part == &keys_.parts().back());
  }
}

// The prefix must reach the last part, since a key that lacks a colon before that does not match.
bool Pattern::covers(std::string_view prefix, std::vector<std::string_view>& parts) const {
  parts.clear();
  for (const Part& part : keys_.parts().first(keys_.parts().size() - 1)) {
    const std::string_view bytes = take_part(prefix, false);
    if (part.kind == Kind::literal ? bytes != part.literal : bytes.empty()) return false;
    if (part.kind == Kind::question_mark) parts.push_back(bytes.substr(0, bytes.size() - 1));
  }
  return keys_.parts().back().kind == Kind::star;
}

std::string Pattern::common_prefix(Parts parts) const {
  std::string prefix;
  auto part = parts.begin();
  for (const char letter : std::string_view(text()).substr(0, text().find('*'))) {
    if (letter == '?' && part != parts.end()) {
      prefix += *part++;
    } else {
      prefix += letter;
    }
  }
  return prefix;
}

}  // namespace tidecast::groups
