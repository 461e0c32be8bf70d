#include "resp/clause_reader.hpp"

#include "resp/parser.hpp"

namespace tidecast::resp {
namespace {

using binary::Code;

[[noreturn, gnu::cold]] void refuse_words(char clause) {
  const auto* const grammar =
      std::ranges::find(binary::kClauses, static_cast<Code>(clause), &binary::Grammar::code);
  fail("ERR wrong number of arguments: the clause is {} {}", grammar->name, grammar->usage);
}

// Empty unless `rest` starts with a whole word of bytes.
std::optional<std::string_view> bytes_at(std::string_view text) {
  Bytes rest = to_bytes(text);
  const std::optional<Code> lead = take<Code>(rest);
  if (!lead || (*lead >= Code::once && *lead != Code::long_bytes)) return std::nullopt;
  const auto size = *lead == Code::long_bytes ? take<std::uint32_t>(rest) : static_cast<std::uint32_t>(*lead);
  if (!size || *size > rest.size()) return std::nullopt;
  return to_text(rest.first(*size));
}

}  // namespace

std::int64_t to_unusual_number(Word word, std::string_view what, std::int64_t least, std::int64_t most) {
  Word::Digits digits;
  return to_number(word.text(digits), what, least, most);
}

std::string_view ClauseReader::long_bytes(std::string_view rest, char clause) {
  if (const std::optional<std::string_view> bytes = bytes_at(rest)) {
    if (bytes->size() > kMaxValueBytes) fail("{}", kArgumentTooLarge);
    return *bytes;
  }
  const Code lead = rest.empty() ? Code::once : static_cast<Code>(rest[0]);
  if (lead == Code::number && rest.size() > sizeof(std::int64_t))
    fail("ERR a binary request has a number where a key, a name or raw bytes belong");
  if (lead < Code::once || lead >= Code::long_bytes)
    fail("ERR a binary request ends within one of its words");
  refuse_words(clause);
}

void ClauseReader::refuse_clause(std::string_view rest, std::size_t index) {
  if (static_cast<Code>(rest[0]) == Code::over) fail("ERR OVER must follow ADDKEY, as its last part");
  fail("ERR unknown clause {} at index {}", quote(bytes_at(rest).value_or(rest.substr(0, 1))), index);
}

}  // namespace tidecast::resp
