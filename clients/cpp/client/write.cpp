#include "tidecast/write.hpp"

#include <stdexcept>
#include <utility>

#include "base/bytes.hpp"
#include "base/text_number.hpp"
#include "client/wire.hpp"

namespace tidecast {

Write::Write(Write&& other) noexcept { *this = std::move(other); }

Write& Write::operator=(Write&& other) noexcept {
  encoded_ = std::exchange(other.encoded_, {});
  words_ = std::exchange(other.words_, 0);
  return *this;
}

Write& Write::put(std::string_view key, std::string_view value) { return word("PUT").word(key).word(value); }

Write& Write::put_default(std::string_view key, std::string_view value) {
  return word("DEFAULT").word(key).word(value);
}

Write& Write::remove(std::string_view key) { return word("REMOVE").word(key); }

Write& Write::patch(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return word("PATCH").word(key).number(offset).word(bytes);
}

Write& Write::put_int(std::string_view key, std::int64_t value) {
  return word("PUTINT").word(key).number(value);
}

Write& Write::put_default_int(std::string_view key, std::int64_t value) {
  return word("DEFAULTINT").word(key).number(value);
}

Write& Write::patch_int(std::string_view key, std::uint32_t offset, std::int64_t value) {
  return word("PATCHINT").word(key).number(offset).number(value);
}

Write& Write::add(std::string_view key, std::uint32_t offset, std::int64_t delta) {
  return word("ADD").word(key).number(offset).number(delta);
}

Write& Write::at_most(std::string_view key, std::uint32_t offset, std::int64_t most) {
  return word("ATMOST").word(key).number(offset).number(most);
}

Write& Write::at_least(std::string_view key, std::uint32_t offset, std::int64_t least) {
  return word("ATLEAST").word(key).number(offset).number(least);
}

Write& Write::at_most_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                          std::uint32_t bound_offset) {
  return word("ATMOSTKEY").word(key).number(offset).word(bound_key).number(bound_offset);
}

Write& Write::at_least_key(std::string_view key, std::uint32_t offset, std::string_view bound_key,
                           std::uint32_t bound_offset) {
  return word("ATLEASTKEY").word(key).number(offset).word(bound_key).number(bound_offset);
}

Write& Write::equals(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  return word("EQUALS").word(key).number(offset).word(bytes);
}

Write& Write::unchanged(std::string_view key, std::uint64_t sequence) {
  return word("UNCHANGED").word(key).number(static_cast<std::int64_t>(sequence));
}

Write& Write::absent(std::string_view key) { return word("ABSENT").word(key); }

Write& Write::clear() {
  encoded_.clear();
  words_ = 0;
  return *this;
}

Write& Write::word(std::string_view text) {
  client::append_word(encoded_, text);
  ++words_;
  return *this;
}

Write& Write::number(std::int64_t value) {
  client::append_number(encoded_, value);
  ++words_;
  return *this;
}

std::string encode_int64(std::int64_t number) { return std::string(to_text(bytes_of(number))); }

std::int64_t int64_at(std::string_view value, std::size_t offset) {
  Bytes rest = to_bytes(value.substr(offset));
  const auto number = take<std::int64_t>(rest);
  if (!number) throw std::out_of_range("the value has no int64 at that offset");
  if (is_text(*number)) {
    throw std::invalid_argument(
        "the value has text at that offset, not an int64: store numbers with put_int()");
  }
  return *number;
}

}  // namespace tidecast
