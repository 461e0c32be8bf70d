#include "resp/write_builder.hpp"

#include <algorithm>
#include <array>
#include <limits>

namespace tidecast::resp {
namespace {

using writes::Verb;

struct Grammar {
  std::string_view name;
  Verb verb;
  std::size_t words;
  std::string_view arguments;
};

constexpr std::array<Grammar, 11> kClauses{{
    {"PATCH", Verb::patch, 4, "key offset bytes"},
    {"PUT", Verb::put, 3, "key value"},
    {"ADD", Verb::add, 4, "key offset delta"},
    {"ONCE", Verb::once, 3, "client n"},
    {"ATMOST", Verb::at_most, 4, "key offset n"},
    {"ATLEAST", Verb::at_least, 4, "key offset n"},
    {"DEFAULT", Verb::set_default, 3, "key value"},
    {"REMOVE", Verb::remove, 2, "key"},
    {"UNCHANGED", Verb::unchanged, 3, "key seq"},
    {"ABSENT", Verb::absent, 2, "key"},
    {"FORGET", Verb::forget, 2, "client"},
}};

const Grammar* find_grammar(std::string_view word) {
  const auto* found =
      std::ranges::find_if(kClauses, [&](const Grammar& each) { return is(word, each.name); });
  return found == kClauses.end() ? nullptr : found;
}

// One that is merely past the value's end is left to fail as a guard.
std::uint32_t to_offset(std::string_view word) {
  return to_number(word, "an offset", 0, std::numeric_limits<std::int32_t>::max());
}

void fill(writes::Clause& clause, Verb verb, Words words) {
  using Limits = std::numeric_limits<std::int64_t>;
  clause.verb = verb;
  clause.key = words[1];
  switch (verb) {
    case Verb::put:
    case Verb::set_default: clause.bytes = words[2]; break;
    case Verb::patch:
      clause.offset = to_offset(words[2]);
      clause.bytes = words[3];
      break;
    case Verb::add:
    case Verb::at_most:
    case Verb::at_least:
      clause.offset = to_offset(words[2]);
      clause.number = to_number(words[3], "an amount", Limits::min(), Limits::max());
      break;
    case Verb::unchanged: clause.number = to_number(words[2], "a sequence number", 0, kMaxSequence); break;
    case Verb::once: clause.number = to_number(words[2], "a request number", 1, kMaxSequence); break;
    case Verb::remove:
    case Verb::absent:
    case Verb::forget: break;
  }
}

void count(const writes::Clause& clause, WriteBuilder::Tally& tally) {
  check_key(clause.key);
  if (clause.verb == Verb::once) {
    if (tally.clauses > 0) fail("ERR ONCE must be the first clause of a write");
    tally.once = writes::client_id(clause.key);
  }
  if (clause.verb == Verb::forget && tally.once == writes::client_id(clause.key)) {
    fail(
        "ERR a write cannot FORGET its own ONCE client, or a resend could be applied twice: send FORGET "
        "alone");
  }
  if (clause.verb == Verb::add && !tally.once) {
    fail("ERR ADD needs ONCE as the first clause, or a resent write would be added twice");
  }
  if (++tally.clauses > kMaxClauses) fail("ERR too many clauses: the limit is {} in a write", kMaxClauses);
  tally.bytes += clause.key.size() + clause.bytes.size();
  if (tally.bytes > kMaxWriteBytes) {
    fail("ERR write too large: the limit is {} bytes of keys and values", kMaxWriteBytes);
  }
}

}  // namespace

std::span<const writes::Clause> WriteBuilder::parse(Words words, Tally& tally) {
  clauses_.clear();
  while (!words.empty()) {
    const Grammar* grammar = find_grammar(words[0]);
    if (!grammar) fail("ERR unknown clause {} at index {}", quote(words[0]), tally.clauses);
    if (words.size() < grammar->words) {
      fail("ERR wrong number of arguments: the clause is {} {}", grammar->name, grammar->arguments);
    }
    fill(clauses_.emplace_back(), grammar->verb, words);
    count(clauses_.back(), tally);
    words = words.subspan(grammar->words);
  }
  return clauses_;
}

bool is_clause(std::string_view word) { return find_grammar(word) != nullptr; }

void check_key(std::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    fail("ERR key too long: {} bytes, and the limit for a key or a client's name is {}", key.size(),
         kMaxKeyBytes);
  }
}

}  // namespace tidecast::resp
