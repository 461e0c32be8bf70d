#include "base/binary_words.hpp"

#include "base/books.hpp"
#include "base/numbers.hpp"
#include "base/resp_framing.hpp"
#include "base/verbs.hpp"

namespace tidecast::binary {
namespace {

class Translation {
 public:
  Translation(char* at, std::span<const std::string_view> words)
      : at_(at), next_(words.data()), end_(next_ + words.size()) {}

  [[gnu::always_inline]] char* run() {
    while (next_ != end_) {
      const std::string_view verb = *next_++;
      if (!take_any(verb, std::make_index_sequence<kClauses.size()>())) at_ = put_bytes(at_, verb);
    }
    return at_;
  }

 private:
  template <std::size_t... kIndex>
  [[gnu::always_inline]] bool take_any(std::string_view verb, std::index_sequence<kIndex...> /*indexes*/) {
    return ((is(verb, kClauses[kIndex].name) && (take<kIndex>(), true)) || ...);
  }

  // The operands are chosen while compiling. Left to the optimiser, they took the fuzzers' build ten minutes.
  template <std::size_t kIndex, std::size_t kOperand = 0>
  [[gnu::always_inline]] void take() {
    constexpr Grammar kGrammar = kClauses[kIndex];
    if constexpr (kOperand == 0) at_ = put_code(at_, kGrammar.code);
    if constexpr (kOperand < kGrammar.operands.size()) {
      constexpr char kKind = kGrammar.operands[kOperand];
      if constexpr (kKind == 'c') {
        take_claim();
      } else if (next_ != end_) {
        take_operand<kKind>(*next_++);
        if constexpr (kKind != '*') take<kIndex, kOperand + 1>();
      }
    }
  }

  template <char kKind>
  [[gnu::always_inline]] void take_operand(std::string_view word) {
    if constexpr (kKind == '*') {
      take_fields(word);
    } else if constexpr (kKind == 'b') {
      at_ = put_bytes(at_, word);
    } else if constexpr (kKind == 'n') {
      at_ = put_numeric(at_, word);
    } else if constexpr (kKind == 'v') {
      at_ = put_value(at_, word);
    } else {
      at_ = put_sequence_word(at_, word);
    }
  }

  [[gnu::always_inline]] void take_claim() {
    const bool has_one = end_ - next_ >= 2 && is(*next_, "CLAIM");
    at_ = has_one ? put_sequence_word(at_, next_[1]) : put_sequence(at_, {});
    next_ += has_one ? 2 : 0;
  }

  [[gnu::always_inline]] void take_fields(std::string_view count) {
    const char* const word = at_;
    at_ = put_numeric(at_, count);
    std::int64_t left = 0;
    if (static_cast<Code>(*word) == Code::number) std::memcpy(&left, word + 1, sizeof left);
    for (; left > 0 && end_ - next_ >= 2; --left, next_ += 2)
      at_ = put_value(put_bytes(at_, next_[0]), next_[1]);
    if (left > 0 && next_ != end_) at_ = put_bytes(at_, *next_++);
  }

  [[gnu::always_inline]] static char* put_sequence_word(char* at, std::string_view word) {
    constexpr std::size_t kMostDigits = 16;
    const std::optional<Cursor> named = word.size() > kMostDigits ? parse_cursor(word) : std::nullopt;
    return named ? put_sequence(at, number_of(*named)) : put_numeric(put_number(at, 0), word);
  }

  char* at_;
  const std::string_view* next_;
  const std::string_view* const end_;
};

}  // namespace

std::string_view Word::digits(Digits& room) const { return {room.data(), put_decimal(room.data(), value_)}; }

char* put_if_number(char* at, std::string_view word, bool is_exact) {
  const std::optional<std::int64_t> number = parse_whole<std::int64_t>(word);
  Word::Digits room;
  return number && (!is_exact || Word(*number).text(room) == word) ? put_number(at, *number)
                                                                   : put_bytes(at, word);
}

char* put_clauses(char* at, std::span<const std::string_view> words) { return Translation(at, words).run(); }

}  // namespace tidecast::binary
