#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace tidecast {

// A set of keys, such as "pos:?:*". Keys are cut at their colons, and a `?` or a `*` stands for any one part.
// A last one takes all the rest of the key.
class KeyPattern {
 public:
  static constexpr std::size_t kMostBytes = 255, kMostParts = 16;

  enum class Kind : std::uint8_t { literal, question_mark, star };
  struct Part {
    Kind kind;
    std::string literal;  // With its colon.
  };

  // Throws an Error that says what is wrong with it.
  explicit KeyPattern(std::string_view text);

  const std::string& text() const { return text_; }
  std::span<const Part> parts() const { return parts_; }
  // What all its keys start with.
  std::string_view prefix() const { return {text_.data(), prefix_size_}; }

  // Two words decide for most keys.
  [[gnu::always_inline]] bool matches(std::string_view key) const {
    if (key.size() < last_word_at_ + sizeof(Word)) return matches_short(key);
    const auto differs = [&](std::size_t at, Word own) {
      return (load<Word>(to_bytes(key).data() + at) ^ own) & mask_;
    };
    if ((differs(0, first_word_) | differs(last_word_at_, last_word_)) != 0) return false;
    return words_decide_ || matches_parts(key);
  }
  // Whether some key matches both.
  bool overlaps(const KeyPattern& other) const;

  // Takes a part off the front, with its colon. Unless it is the last, it is empty if there is no colon.
  static std::string_view take_part(std::string_view& text, bool is_last) {
    const std::string_view part = text.substr(0, is_last ? text.size() : text.find(':') + 1);
    text.remove_prefix(part.size());
    return part;
  }

 private:
  using Word = std::uint64_t;

  bool matches_short(std::string_view key) const;
  bool matches_parts(std::string_view key) const;

  std::string text_;
  std::vector<Part> parts_;
  std::size_t prefix_size_;
  // The prefix's first and last eight bytes. The mask leaves out those that a short one lacks.
  Word first_word_ = 0, last_word_ = 0, mask_ = 0;
  std::uint32_t last_word_at_ = 0;
  bool words_decide_ = false;
};

}  // namespace tidecast
