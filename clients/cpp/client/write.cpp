#include "tidecast/write.hpp"

#include <stdexcept>
#include <utility>

#include "base/binary_words.hpp"
#include "client/wire.hpp"

namespace tidecast {
namespace {

using binary::Code;

// Far more than a node takes. It must be able to say so, and a request has 32 bits for its size.
constexpr std::size_t kMostBytes = std::size_t{1} << 31;

// Both may be digits.
struct NameOrOffset : std::string_view {};
struct TextOrBytes : std::string_view {};

std::size_t most_bytes(Write::Values values) {
  std::size_t most = binary::kMostFraming;
  for (const NamedValue& each : values) most += each.name.size() + each.data.size() + binary::kMostFraming;
  return most;
}
template <class Word>
std::size_t most_bytes(const Word& word) {
  if constexpr (std::derived_from<Word, std::string_view>) return word.size() + binary::kMostFraming;
  return binary::kMostFraming;
}

template <class Word>
[[gnu::always_inline]] inline char* put_word(char* at, const Word& word) {
  using namespace binary;
  if constexpr (std::same_as<Word, Code>) {
    return put_code(at, word);
  } else if constexpr (std::same_as<Word, std::string_view>) {
    return put_bytes(at, word);
  } else if constexpr (std::same_as<Word, NameOrOffset>) {
    return put_numeric(at, word);
  } else if constexpr (std::same_as<Word, TextOrBytes>) {
    return put_value(at, word);
  } else if constexpr (std::same_as<Word, SequenceNumber>) {
    return put_sequence(at, word);
  } else if constexpr (std::same_as<Word, Write::Values>) {
    at = put_number(at, std::ssize(word));
    for (const auto& [name, number, data] : word) {
      at = put_bytes(at, name);
      at = number ? put_number(at, *number) : put_value(at, data);
    }
    return at;
  } else {
    return put_number(at, word);
  }
}

}  // namespace

std::string_view client::clauses_of(const Write& write) { return {write.encoded_.data(), write.size_}; }

[[gnu::always_inline]] inline char* Write::room(std::size_t bytes) {
  if (size_ + bytes > kMostBytes) throw std::length_error("a write may have 1 MiB, and this has over 2 GiB");
  return client::room_in(encoded_, size_, bytes);
}

template <class... Words>
[[gnu::always_inline]] inline Write& Write::clause(Words... words) {
  char* at = room((most_bytes(words) + ...));
  ((at = put_word(at, words)), ...);
  size_ = at - encoded_.data();
  return *this;
}

Write::Write(Write&& other) noexcept { *this = std::move(other); }

Write& Write::operator=(Write&& other) noexcept {
  encoded_ = std::exchange(other.encoded_, {});
  size_ = std::exchange(other.size_, 0);
  return *this;
}

Write& Write::put(std::string_view key, std::string_view value) { return clause(Code::put, key, value); }

Write& Write::put_default(std::string_view key, std::string_view value) {
  return clause(Code::set_default, key, value);
}

Write& Write::remove(std::string_view key) { return clause(Code::remove, key); }

Write& Write::patch(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return clause(Code::patch, key, offset, bytes);
}

Write& Write::put_int(std::string_view key, std::int64_t value) { return clause(Code::put_int, key, value); }

Write& Write::put_default_int(std::string_view key, std::int64_t value) {
  return clause(Code::default_int, key, value);
}

Write& Write::patch_int(std::string_view key, std::uint32_t offset, std::int64_t value) {
  return clause(Code::patch_int, key, offset, value);
}

Write& Write::add(std::string_view key, std::uint32_t offset, std::int64_t delta) {
  return clause(Code::add, key, offset, delta);
}

Write& Write::at_most(std::string_view key, std::uint32_t offset, std::int64_t most) {
  return clause(Code::at_most, key, offset, most);
}

Write& Write::at_least(std::string_view key, std::uint32_t offset, std::int64_t least) {
  return clause(Code::at_least, key, offset, least);
}

Write& Write::at_most_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                          std::uint32_t bound_offset) {
  return clause(Code::at_most_key, key, offset, bound_key, bound_offset);
}

Write& Write::at_least_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                           std::uint32_t bound_offset) {
  return clause(Code::at_least_key, key, offset, bound_key, bound_offset);
}

Write& Write::equals(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return clause(Code::equals, key, offset, TextOrBytes{bytes});
}

Write& Write::put_fields(std::string_view key, Values values) {
  return clause(Code::put_fields, key, values);
}

Write& Write::put_default_fields(std::string_view key, Values values) {
  return clause(Code::default_fields, key, values);
}

Write& Write::patch_fields(std::string_view key, Values values) {
  return clause(Code::patch_fields, key, values);
}

Write& Write::patch_int(std::string_view key, std::string_view field, std::int64_t value) {
  return clause(Code::patch_int, key, NameOrOffset{field}, value);
}

Write& Write::add(std::string_view key, std::string_view field, std::int64_t delta) {
  return clause(Code::add, key, NameOrOffset{field}, delta);
}

Write& Write::at_most(std::string_view key, std::string_view field, std::int64_t most) {
  return clause(Code::at_most, key, NameOrOffset{field}, most);
}

Write& Write::at_least(std::string_view key, std::string_view field, std::int64_t least) {
  return clause(Code::at_least, key, NameOrOffset{field}, least);
}

Write& Write::at_most_key(std::string_view key, std::string_view field, std::string_view bound_key,
                          std::string_view bound_field) {
  return clause(Code::at_most_key, key, NameOrOffset{field}, bound_key, NameOrOffset{bound_field});
}

Write& Write::at_least_key(std::string_view key, std::string_view field, std::string_view bound_key,
                           std::string_view bound_field) {
  return clause(Code::at_least_key, key, NameOrOffset{field}, bound_key, NameOrOffset{bound_field});
}

Write& Write::equals(std::string_view key, std::string_view field, std::int64_t value) {
  return clause(Code::equals, key, NameOrOffset{field}, value);
}

Write& Write::equals(std::string_view key, std::string_view field, std::string_view text_or_bytes) {
  return clause(Code::equals, key, NameOrOffset{field}, TextOrBytes{text_or_bytes});
}

Write& Write::unchanged(std::string_view key, SequenceNumber sequence) {
  return clause(Code::unchanged, key, sequence);
}

Write& Write::absent(std::string_view key) { return clause(Code::absent, key); }

Write& Write::exists(std::string_view key) { return clause(Code::exists, key); }

Write& Write::recent(std::string_view key, std::string_view field, std::chrono::microseconds age) {
  return clause(Code::recent, key, NameOrOffset{field}, age.count());
}

Write& Write::only_if(std::uint32_t count) { return clause(Code::branch, count); }

Write& Write::add_key(std::string_view key, std::string_view field, std::string_view source,
                      std::string_view source_field, std::int64_t times) {
  return clause(Code::add_key, key, NameOrOffset{field}, source, NameOrOffset{source_field}, times);
}

Write& Write::add_key(std::string_view key, std::string_view field, std::string_view source,
                      std::string_view source_field, std::int64_t times, std::string_view over,
                      std::string_view over_field) {
  return clause(Code::add_key, key, NameOrOffset{field}, source, NameOrOffset{source_field}, times,
                Code::over, over, NameOrOffset{over_field});
}

Write& Write::clauses(std::span<const std::string_view> words) {
  std::size_t most = binary::kMostFraming;
  for (const std::string_view word : words) most += most_bytes(word);
  const char* const end = binary::put_clauses(room(most), words);
  size_ = end - encoded_.data();
  return *this;
}

Write& Write::clear() {
  size_ = 0;
  return *this;
}

}  // namespace tidecast
