#include "base/key_pattern.hpp"

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace tidecast {

KeyPattern::KeyPattern(std::string_view text)
    : text_(text), prefix_size_(std::min(text.find_first_of("?*"), text.size())) {
  if (text.size() > kMostBytes) fail("a pattern may have {} bytes at most", kMostBytes);
  if (std::ranges::any_of(text, [](unsigned char letter) { return letter <= ' '; }))
    fail("{:?} has a space or a control character", text);
  const std::size_t count = std::ranges::count(text, ':') + 1;
  if (count > kMostParts) fail("{:?} has over {} parts", text, kMostParts);
  for (std::string_view rest = text; parts_.size() < count;) {
    const std::string_view part = take_part(rest, parts_.size() + 1 == count);
    const std::string_view word = part.substr(0, part.find(':'));
    if (word.empty()) fail(R"({:?} has an empty part: write it like "pos:?:*")", text);
    if (word == "?" || word == "*") {
      parts_.push_back({word == "?" ? Kind::question_mark : Kind::star});
    } else if (word.find_first_of("?*") == std::string_view::npos) {
      parts_.push_back({Kind::literal, std::string(part)});
    } else {
      fail(R"(in {:?}, each ? or * must stand alone between colons, as in "pos:?:*")", text);
    }
  }

  const std::size_t bytes = std::min(prefix_size_, sizeof(Word));
  last_word_at_ = prefix_size_ - bytes;
  std::memcpy(&first_word_, text.data(), bytes);
  std::memcpy(&last_word_, text.data() + last_word_at_, bytes);
  std::memset(&mask_, UINT8_MAX, bytes);
  words_decide_ = prefix_size_ + 1 == text.size() && prefix_size_ <= 2 * sizeof(Word);
}

bool KeyPattern::matches_short(std::string_view key) const {
  return key.starts_with(prefix()) && (words_decide_ || matches_parts(key));
}

bool KeyPattern::matches_parts(std::string_view key) const {
  // Patterns that share their start often differ at their end.
  if (parts_.back().kind == Kind::literal && !key.ends_with(parts_.back().literal)) return false;
  return std::ranges::all_of(parts_, [&](const Part& part) {
    const bool is_last = &part == &parts_.back();
    const std::string_view bytes = take_part(key, is_last);
    return part.kind == Kind::literal ? bytes == part.literal : is_last || !bytes.empty();
  });
}

bool KeyPattern::overlaps(const KeyPattern& other) const {
  if (other.parts_.size() < parts_.size()) return other.overlaps(*this);
  if (other.parts_.size() > parts_.size() && parts_.back().kind == Kind::literal) return false;
  return std::equal(
      parts_.begin(), parts_.end(), other.parts_.begin(), [](const Part& own, const Part& theirs) {
        return own.kind != Kind::literal || theirs.kind != Kind::literal || own.literal == theirs.literal;
      });
}

}  // namespace tidecast
