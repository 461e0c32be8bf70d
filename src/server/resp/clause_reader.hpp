#pragma once

#include <utility>

#include "base/binary_words.hpp"
#include "base/types.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

using binary::Word;

// A bad word gets the error that its digits would.
[[gnu::cold]] std::int64_t to_unusual_number(Word word, std::string_view what, std::int64_t least,
                                             std::int64_t most);
[[gnu::always_inline]] inline std::int64_t to_number(Word word, std::string_view what, std::int64_t least,
                                                     std::int64_t most) {
  const bool is_usual = word.is_number() && word.number() >= least && word.number() <= most;
  return is_usual ? word.number() : to_unusual_number(word, what, least, most);
}

// Takes the words of base/binary_words.hpp, from bytes that may be anything. Throws an Error for the client.
// No call takes its address, so that it stays in registers.
class ClauseReader {
 public:
  explicit ClauseReader(std::string_view clauses) : at_(clauses.begin()), end_(clauses.end()) {}

  bool is_at_end() const { return at_ == end_; }
  std::string_view rest() const { return {at_, end_}; }

  // Begins a clause, if the result is a clause's.
  [[gnu::always_inline]] binary::Code code() { return static_cast<binary::Code>(*(clause_ = at_++)); }
  // If it was not.
  [[noreturn, gnu::always_inline]] void refuse_clause(std::size_t index) const {
    refuse_clause({clause_, end_}, index);
  }

  // Goes on with a part that the clause need not have.
  [[gnu::always_inline]] bool takes(binary::Code part) {
    const bool has_it = !is_at_end() && static_cast<binary::Code>(*at_) == part;
    at_ += has_it;
    return has_it;
  }

  [[gnu::always_inline]] Word word() {
    if (end_ - at_ > 8 && static_cast<binary::Code>(*at_) == binary::Code::number) {
      at_ += 9;
      return Word(load<std::int64_t>(reinterpret_cast<const std::byte*>(at_ - 8)));
    }
    const std::string_view found = bytes();
    return {found.data(), found.size()};
  }

  [[gnu::always_inline]] std::string_view bytes() {
    const std::size_t size = at_ == end_ ? binary::kFirstCode : static_cast<unsigned char>(*at_);
    const bool is_short = size < binary::kFirstCode && std::cmp_less(size, end_ - at_);
    const std::string_view found = is_short ? std::string_view(at_ + 1, size) : long_bytes(rest(), *clause_);
    at_ = found.end();
    if (found.data() == nullptr) __builtin_unreachable();
    return found;
  }

 private:
  static std::string_view long_bytes(std::string_view rest, char clause);
  [[noreturn]] static void refuse_clause(std::string_view rest, std::size_t index);

  const char* at_;
  const char* const end_;
  const char* clause_ = nullptr;
};

}  // namespace tidecast::resp
