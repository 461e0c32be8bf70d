#include "tidecast/write.hpp"

#include <utility>

#include "base/resp_framing.hpp"
#include "client/wire.hpp"

namespace tidecast {
namespace {

std::size_t most_bytes(std::string_view word) { return word.size() + kMostRespFraming; }
std::size_t most_bytes(std::int64_t /*word*/) { return kMostRespDigits + kMostRespFraming; }
[[gnu::always_inline]] inline char* put_word(char* at, std::string_view word) {
  return put_resp_bulk(at, word);
}
[[gnu::always_inline]] inline char* put_word(char* at, std::int64_t word) {
  return put_resp_digits(at, word);
}

}  // namespace

// Inline, so that each verb is framed when this is compiled.
template <class... Words>
[[gnu::always_inline]] inline Write& Write::clause(Words... words) {
  char* at = client::room_in(encoded_, size_, (most_bytes(words) + ...));
  ((at = put_word(at, words)), ...);
  size_ = at - encoded_.data();
  words_ += sizeof...(words);
  return *this;
}

Write::Write(Write&& other) noexcept { *this = std::move(other); }

Write& Write::operator=(Write&& other) noexcept {
  encoded_ = std::exchange(other.encoded_, {});
  size_ = std::exchange(other.size_, 0);
  words_ = std::exchange(other.words_, 0);
  return *this;
}

Write& Write::put(std::string_view key, std::string_view value) { return clause("PUT", key, value); }

Write& Write::put_default(std::string_view key, std::string_view value) {
  return clause("DEFAULT", key, value);
}

Write& Write::remove(std::string_view key) { return clause("REMOVE", key); }

Write& Write::patch(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return clause("PATCH", key, offset, bytes);
}

Write& Write::put_int(std::string_view key, std::int64_t value) { return clause("PUTINT", key, value); }

Write& Write::put_default_int(std::string_view key, std::int64_t value) {
  return clause("DEFAULTINT", key, value);
}

Write& Write::patch_int(std::string_view key, std::uint32_t offset, std::int64_t value) {
  return clause("PATCHINT", key, offset, value);
}

Write& Write::add(std::string_view key, std::uint32_t offset, std::int64_t delta) {
  return clause("ADD", key, offset, delta);
}

Write& Write::at_most(std::string_view key, std::uint32_t offset, std::int64_t most) {
  return clause("ATMOST", key, offset, most);
}

Write& Write::at_least(std::string_view key, std::uint32_t offset, std::int64_t least) {
  return clause("ATLEAST", key, offset, least);
}

Write& Write::at_most_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                          std::uint32_t bound_offset) {
  return clause("ATMOSTKEY", key, offset, bound_key, bound_offset);
}

Write& Write::at_least_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                           std::uint32_t bound_offset) {
  return clause("ATLEASTKEY", key, offset, bound_key, bound_offset);
}

Write& Write::equals(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return clause("EQUALS", key, offset, bytes);
}

Write& Write::clause_of_fields(std::string_view verb, std::string_view key, Values values) {
  clause(verb, key, std::ssize(values));
  for (const auto& [name, number, data] : values) number ? clause(name, *number) : clause(name, data);
  return *this;
}

Write& Write::put_fields(std::string_view key, Values values) {
  return clause_of_fields("PUTFIELDS", key, values);
}

Write& Write::put_default_fields(std::string_view key, Values values) {
  return clause_of_fields("DEFAULTFIELDS", key, values);
}

Write& Write::patch_fields(std::string_view key, Values values) {
  return clause_of_fields("PATCHFIELDS", key, values);
}

Write& Write::patch_int(std::string_view key, std::string_view field, std::int64_t value) {
  return clause("PATCHINT", key, field, value);
}

Write& Write::add(std::string_view key, std::string_view field, std::int64_t delta) {
  return clause("ADD", key, field, delta);
}

Write& Write::at_most(std::string_view key, std::string_view field, std::int64_t most) {
  return clause("ATMOST", key, field, most);
}

Write& Write::at_least(std::string_view key, std::string_view field, std::int64_t least) {
  return clause("ATLEAST", key, field, least);
}

Write& Write::at_most_key(std::string_view key, std::string_view field, std::string_view bound_key,
                          std::string_view bound_field) {
  return clause("ATMOSTKEY", key, field, bound_key, bound_field);
}

Write& Write::at_least_key(std::string_view key, std::string_view field, std::string_view bound_key,
                           std::string_view bound_field) {
  return clause("ATLEASTKEY", key, field, bound_key, bound_field);
}

Write& Write::equals(std::string_view key, std::string_view field, std::int64_t value) {
  return clause("EQUALS", key, field, value);
}

Write& Write::equals(std::string_view key, std::string_view field, std::string_view text_or_bytes) {
  return clause("EQUALS", key, field, text_or_bytes);
}

Write& Write::unchanged(std::string_view key, SequenceNumber sequence) {
  return clause("UNCHANGED", key, std::string_view(sequence.text()));
}

Write& Write::absent(std::string_view key) { return clause("ABSENT", key); }

Write& Write::clauses(std::span<const std::string_view> words) {
  for (const std::string_view word : words) clause(word);
  return *this;
}

Write& Write::clear() {
  size_ = words_ = 0;
  return *this;
}

}  // namespace tidecast
