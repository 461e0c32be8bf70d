#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <string_view>
#include <vector>

namespace tidecast::bench {

// RESP commands, encoded in place and inline.
class Commands {
 public:
  // Queues a command: its number of words, then each of them.
  void begin(std::size_t words) { out_size_ = put_length(room(0), '*', words) - out_.data(); }
  void word(std::string_view text) {
    char* at = std::copy(text.begin(), text.end(), put_length(room(text.size()), '$', text.size()));
    out_size_ = put_line_end(at) - out_.data();
  }
  void number(std::int64_t value) {
    char digits[kMostDigits];
    word({digits, std::to_chars(digits, digits + kMostDigits, value).ptr});
  }
  void command(std::initializer_list<std::string_view> words) {
    begin(words.size());
    for (const std::string_view text : words) word(text);
  }

  std::string_view queued() const { return {out_.data(), out_size_}; }
  void clear() { out_size_ = 0; }

 private:
  static constexpr std::size_t kMostDigits = 20;

  char* room(std::size_t bytes) {
    const std::size_t needed = out_size_ + bytes + 2 * kMostDigits;
    if (needed > out_.size()) [[unlikely]]
      out_.resize(2 * needed);
    return out_.data() + out_size_;
  }
  static char* put_line_end(char* at) { return std::copy_n("\r\n", 2, at); }
  static char* put_length(char* at, char type, std::size_t length) {
    *at++ = type;
    return put_line_end(std::to_chars(at, at + kMostDigits, length).ptr);
  }

  std::vector<char> out_;
  std::size_t out_size_ = 0;
};

}  // namespace tidecast::bench
