// A write's clauses in binary, as src/base/binary_requests.md describes them. The libraries send this
// form, and a node turns RESP into it, so one reader holds both kinds of request to the same rules.
//
// Each function that puts something writes at `at`, and returns where it stopped.
#pragma once

#include <array>

#include "base/short_bytes.hpp"
#include "base/short_numbers.hpp"
#include "tidecast/sequence_number.hpp"

namespace tidecast::binary {

// A first byte below these is the size of the bytes that follow. Receipts hash them, so they are fixed.
enum class Code : std::uint8_t {
  once = 0xc0,
  put,
  set_default,
  remove,
  patch,
  put_int,
  default_int,
  patch_int,
  put_fields,
  default_fields,
  patch_fields,
  add,
  at_most,
  at_least,
  at_most_key,
  at_least_key,
  equals,
  unchanged,
  absent,
  forget,
  add_key,
  over,  // Only after an add_key, of which it is part.
  branch,
  exists,
  recent,
  long_bytes = 0xfe,  // A uint32, and so many bytes.
  number = 0xff,      // An int64.
};
constexpr std::size_t kFirstCode = static_cast<std::size_t>(Code::once);

// The most that a word of RESP grows by. A sequence number becomes two.
constexpr std::size_t kMostFraming = 2 * (1 + sizeof(std::int64_t));

struct Grammar {
  std::string_view name;
  Code code;
  // A letter for each: b for bytes, n for a number or a field, v for a value, s for a sequence number, c for
  // CLAIM and its number, and * for a count and so many names and values.
  std::string_view operands;
  std::string_view usage;
};

// The busiest come first.
constexpr auto kClauses = std::to_array<Grammar>({
    {"ADD", Code::add, "bnn", "key field delta"},
    {"ONCE", Code::once, "bnc", "client n CLAIM claim"},
    {"PATCHFIELDS", Code::patch_fields, "b*", "key count name value [name value ...]"},
    {"ATMOST", Code::at_most, "bnn", "key field n"},
    {"ATLEAST", Code::at_least, "bnn", "key field n"},
    {"ATMOSTKEY", Code::at_most_key, "bnbn", "key field bound_key bound_field"},
    {"ATLEASTKEY", Code::at_least_key, "bnbn", "key field bound_key bound_field"},
    {"PUTFIELDS", Code::put_fields, "b*", "key count name value [name value ...]"},
    {"DEFAULTFIELDS", Code::default_fields, "b*", "key count name value [name value ...]"},
    {"PATCH", Code::patch, "bnb", "key offset bytes"},
    {"PUT", Code::put, "bb", "key value"},
    {"DEFAULT", Code::set_default, "bb", "key value"},
    {"REMOVE", Code::remove, "b", "key"},
    {"UNCHANGED", Code::unchanged, "bs", "key seq"},
    {"ABSENT", Code::absent, "b", "key"},
    {"FORGET", Code::forget, "b", "client"},
    {"EQUALS", Code::equals, "bnv", "key field value"},
    {"PUTINT", Code::put_int, "bn", "key n"},
    {"DEFAULTINT", Code::default_int, "bn", "key n"},
    {"PATCHINT", Code::patch_int, "bnn", "key field n"},
    {"ADDKEY", Code::add_key, "bnbnn", "key field source source_field times [OVER key field]"},
    {"OVER", Code::over, "bn", "key field"},
    {"IF", Code::branch, "n", "n guard"},
    {"EXISTS", Code::exists, "b", "key"},
    {"RECENT", Code::recent, "bnn", "key field microseconds"},
});

// Bytes, or a number that stands for its decimal digits.
class Word {
 public:
  using Digits = std::array<char, 24>;

  Word() = default;
  explicit Word(std::int64_t number) : value_(number) {}
  explicit Word(std::string_view bytes) : Word(bytes.empty() ? "" : bytes.data(), bytes.size()) {}
  Word(const char* start, std::size_t size) : start_(start), value_(static_cast<std::int64_t>(size)) {}

  bool is_number() const { return start_ == nullptr; }
  std::int64_t number() const { return value_; }
  std::string_view bytes() const { return {start_, static_cast<std::size_t>(value_)}; }
  // Of either kind.
  std::string_view text(Digits& room) const { return is_number() ? digits(room) : bytes(); }

 private:
  std::string_view digits(Digits& room) const;

  const char* start_ = nullptr;
  std::int64_t value_ = 0;
};

[[gnu::always_inline]] inline char* put_code(char* at, Code code) {
  *at = static_cast<char>(code);
  return at + 1;
}

[[gnu::always_inline]] inline char* put_number(char* at, std::int64_t number) {
  std::memcpy(put_code(at, Code::number), &number, sizeof number);
  return at + 1 + sizeof number;
}

[[gnu::always_inline]] inline char* put_bytes(char* at, std::string_view bytes) {
  const auto size = static_cast<std::uint32_t>(bytes.size());
  if (size < kFirstCode) {
    *at++ = static_cast<char>(size);
  } else {
    std::memcpy(put_code(at, Code::long_bytes), &size, sizeof size);
    at += 1 + sizeof size;
  }
  if (size - 4 < 4) {  // Many names.
    std::memcpy(at, bytes.data(), 4);
    std::memcpy(at + size - 4, bytes.data() + size - 4, 4);
  } else {
    copy_short(to_bytes(bytes), reinterpret_cast<std::byte*>(at));
  }
  return at + size;
}

inline char* put_sequence(char* at, SequenceNumber number) {
  return put_number(put_number(at, static_cast<std::int64_t>(number.book)),
                    static_cast<std::int64_t>(number.value));
}

constexpr bool may_be_number(std::string_view word) {
  return !word.empty() && static_cast<unsigned char>(word[0] - '-') <= '9' - '-';
}
// The slow part of the next two. `is_exact`: only if the number's own digits are that word.
char* put_if_number(char* at, std::string_view word, bool is_exact);

// So that a write has one form, whether its numbers were given as digits or not. Other words stay bytes.
[[gnu::always_inline]] inline char* put_numeric(char* at, std::string_view word) {
  if (!may_be_number(word)) return put_bytes(at, word);
  std::int64_t number = 0;
  return parse_short(word, number) ? put_number(at, number) : put_if_number(at, word, false);
}
// The same for a field's value, which may turn out to be text.
[[gnu::always_inline]] inline char* put_value(char* at, std::string_view word) {
  if (!may_be_number(word)) return put_bytes(at, word);
  std::int64_t number = 0;
  const bool is_plain = parse_short(word, number) && word[word[0] == '-'] != '0';
  return is_plain ? put_number(at, number) : put_if_number(at, word, true);
}

// From the words that follow WRITE. It refuses nothing: what is wrong with them is wrong with the result.
char* put_clauses(char* at, std::span<const std::string_view> words);

}  // namespace tidecast::binary
