#include "client/wire.hpp"

#include <algorithm>
#include <array>

#include "base/binary_frames.hpp"
#include "base/binary_words.hpp"
#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/resp_framing.hpp"
#include "base/types.hpp"

namespace tidecast::client {
namespace {

// Far above what a node sends, so that another kind of server cannot make us buffer without end.
constexpr std::size_t kMostLineBytes = 64 * 1024;
constexpr std::size_t kMostBulkBytes = 64 * 1024 * 1024;
constexpr std::size_t kMostArrayBytes = 80 * 1024 * 1024;
constexpr std::size_t kMostItems = 64 * 1024;

// Most words fit, and are appended in one piece. Framing in the string itself is slower: resize() fills it
// first.
constexpr std::size_t kShortWord = 64;

void append_short(std::string& to, const auto& put) {
  std::array<char, kShortWord + kMostRespFraming> framed;
  to.append(framed.data(), put(framed.data()) - framed.data());
}

// Takes any value but an array's items off the front of `bytes`. False if it is not whole yet.
bool take_value(std::string_view& bytes, Reply::Type& type, std::string_view& text) {
  using enum Reply::Type;
  if (bytes.empty()) return false;
  type = static_cast<Reply::Type>(bytes[0]);
  if (type != integer && type != bulk && type != array && type != status && type != error) malformed();
  const std::size_t end = bytes.find('\n');
  if (end == std::string_view::npos) {
    if (bytes.size() > kMostLineBytes) malformed();
    return false;
  }
  if (bytes[end - 1] != '\r') malformed();
  text = bytes.substr(1, end - 2);
  bytes.remove_prefix(end + 1);
  if ((type == bulk || type == array) && text == "-1") type = nil;
  if (type != bulk) return true;

  const std::size_t size = parse_number(text);
  if (size > kMostBulkBytes) malformed();
  if (bytes.size() < size + 2) return false;
  if (bytes.substr(size, 2) != "\r\n") malformed();
  text = bytes.substr(0, size);
  bytes.remove_prefix(size + 2);
  return true;
}

std::uint64_t to_integer(Reply::Type type, std::string_view text) {
  const std::uint64_t number = parse_number(text);
  if (type != Reply::Type::integer || number > kMaxSequence) malformed();
  return number;
}

}  // namespace

void malformed() { fail("the server's reply is not that of a Tidecast node"); }

void append_count(std::string& to, std::size_t words) {
  append_short(to, [&](char* at) { return put_resp_header(at, '*', words); });
}

void append_word(std::string& to, std::string_view word) {
  if (word.size() <= kShortWord) return append_short(to, [&](char* at) { return put_resp_bulk(at, word); });
  append_short(to, [&](char* at) { return put_resp_header(at, '$', word.size()); });
  to.append(word).append("\r\n");
}

void append_number(std::string& to, std::int64_t word) {
  append_short(to, [&](char* at) { return put_resp_digits(at, word); });
}

char* put_write(char* at, const Once& once, std::string_view clauses) {
  using namespace binary;
  char* const start = at + sizeof(Head);
  char* const number = put_bytes(put_code(start, Code::once), once.name);
  char* const body = put_sequence(put_number(number, static_cast<std::int64_t>(once.request)), once.claim);
  store_at(reinterpret_cast<std::byte*>(at), Head::of({start, body}, clauses));
  return body + clauses.copy(body, clauses.size());
}

std::string_view Reply::word(std::size_t index) const {
  std::string_view rest = text;
  for (; index > 0; --index) {
    const std::size_t space = rest.find(' ');
    if (space == std::string_view::npos) return {};
    rest.remove_prefix(space + 1);
  }
  return rest.substr(0, rest.find(' '));
}

std::uint64_t Reply::number() const { return type == Type::applied ? sequence : to_integer(type, text); }

std::uint64_t Reply::number_at(std::size_t item) const {
  if (item >= items.size()) malformed();
  return to_integer(item_types[item], items[item].value_or(""));
}

std::size_t parse_reply(std::string_view bytes, Reply& reply) {
  std::string_view rest = bytes;
  reply.items.clear();
  reply.item_types.clear();
  if (!take_value(rest, reply.type, reply.text)) return 0;
  const std::size_t items = reply.type == Reply::Type::array ? parse_number(reply.text) : 0;
  if (items > kMostItems) malformed();
  while (reply.items.size() < items) {
    Reply::Type type{};
    std::string_view text;
    if (!take_value(rest, type, text)) return 0;
    if (type == Reply::Type::array || bytes.size() - rest.size() > kMostArrayBytes) malformed();
    reply.item_types.push_back(type);
    reply.items.push_back(type == Reply::Type::nil ? std::nullopt : std::optional(text));
  }
  return bytes.size() - rest.size();
}

std::uint64_t parse_number(std::string_view digits) {
  const auto number = parse_whole<std::uint64_t>(digits);
  if (!number) malformed();
  return *number;
}

std::string_view Fields::text(std::string_view name) const {
  const std::string label = fmt::format("\n{}:", name);
  const std::size_t at = lines_.find(label);
  if (at == std::string::npos) return {};
  const std::string_view rest = std::string_view(lines_).substr(at + label.size());
  return rest.substr(0, rest.find_first_of("\r\n"));
}

std::uint64_t Fields::number(std::string_view name) const {
  const std::string_view digits = text(name);
  return digits.empty() ? 0 : parse_number(digits);
}

}  // namespace tidecast::client
