#include "resp/write_builder.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "base/text_number.hpp"

namespace tidecast::resp {
namespace {

using writes::Verb;
using Limits = std::numeric_limits<std::int64_t>;

// Each removes up to 130 entries, and every node applies a write in one go, within the staleness bound.
constexpr std::size_t kMaxForgets = 16;

struct Grammar {
  std::string_view name;
  Verb verb;
  std::size_t words;
  std::string_view arguments;
  bool is_number = false;  // Its last word is a number, which stands for its eight bytes.
};

constexpr std::array<Grammar, 17> kClauses{{
    {"PATCH", Verb::patch, 4, "key offset bytes"},
    {"PUT", Verb::put, 3, "key value"},
    {"ADD", Verb::add, 4, "key offset delta"},
    {"ONCE", Verb::once, 3, "client n [CLAIM claim]"},
    {"ATMOST", Verb::at_most, 4, "key offset n"},
    {"ATLEAST", Verb::at_least, 4, "key offset n"},
    {"ATMOSTKEY", Verb::at_most_loaded, 5, "key offset bound_key bound_offset"},
    {"ATLEASTKEY", Verb::at_least_loaded, 5, "key offset bound_key bound_offset"},
    {"DEFAULT", Verb::set_default, 3, "key value"},
    {"REMOVE", Verb::remove, 2, "key"},
    {"UNCHANGED", Verb::unchanged, 3, "key seq"},
    {"ABSENT", Verb::absent, 2, "key"},
    {"FORGET", Verb::forget, 2, "client"},
    {"EQUALS", Verb::equals, 4, "key offset bytes"},
    {"PUTINT", Verb::put, 3, "key n", true},
    {"DEFAULTINT", Verb::set_default, 3, "key n", true},
    {"PATCHINT", Verb::patch, 4, "key offset n", true},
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
  clause.verb = verb;
  clause.key = words[1];
  switch (verb) {
    case Verb::put:
    case Verb::set_default: clause.bytes = words[2]; break;
    case Verb::patch:
    case Verb::equals:
      clause.offset = to_offset(words[2]);
      clause.bytes = words[3];
      break;
    case Verb::add:
    case Verb::at_most:
    case Verb::at_least:
      clause.offset = to_offset(words[2]);
      clause.number = to_number(words[3], "an amount", Limits::min(), Limits::max());
      break;
    case Verb::at_most_loaded:
    case Verb::at_least_loaded: clause.offset = to_offset(words[2]); break;
    case Verb::unchanged: clause.number = to_number(words[2], "a sequence number", 0, kMaxSequence); break;
    case Verb::once: clause.number = to_number(words[2], "a request number", 1, kMaxSequence); break;
    default: break;
  }
}

std::int64_t to_stored_number(std::string_view word) {
  const std::int64_t number = to_number(word, "an int64", Limits::min(), Limits::max());
  if (is_text(number))
    fail("ERR the eight bytes of {} are all text, so guards and ADD would refuse it", number);
  return number;
}

void check_scope(const writes::Clause& clause, const Scope& scope) {
  if (clause.verb <= Verb::add) {
    scope.check_write(clause.key);
  } else if (writes::names_client(clause.verb)) {
    scope.check_name(clause.key);
  } else {
    scope.check_read(clause.key);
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
  if (clause.verb == Verb::forget && ++tally.forgets > kMaxForgets) {
    fail("ERR too many FORGET clauses: the limit is {} in a write", kMaxForgets);
  }
  if (clause.verb == Verb::equals && clause.bytes.size() > writes::kMaxEqualsBytes) {
    fail("ERR EQUALS compares at most {} bytes", writes::kMaxEqualsBytes);
  }
  if (clause.verb == Verb::add && !tally.once) {
    fail("ERR ADD needs ONCE as the first clause, or a resent write would be added twice");
  }
  if (clause.verb != Verb::load && ++tally.clauses > kMaxClauses)
    fail("ERR too many clauses: the limit is {} in a write", kMaxClauses);
  tally.bytes += clause.key.size() + clause.bytes.size();
  if (tally.bytes > kMaxWriteBytes) {
    fail("ERR write too large: the limit is {} bytes of keys and values", kMaxWriteBytes);
  }
}

void admit(const writes::Clause& clause, WriteBuilder::Tally& tally, const Scope& scope) {
  count(clause, tally);
  check_scope(clause, scope);
}

}  // namespace

std::span<const writes::Clause> WriteBuilder::parse(Words words, Tally& tally, const Scope& scope) {
  clauses_.clear();
  if (!numbers_.empty()) numbers_.clear();
  while (!words.empty()) {
    const Grammar* grammar = find_grammar(words[0]);
    if (!grammar) fail("ERR unknown clause {} at index {}", quote(words[0]), tally.clauses);
    if (words.size() < grammar->words) {
      fail("ERR wrong number of arguments: the clause is {} {}", grammar->name, grammar->arguments);
    }
    if (grammar->verb == Verb::at_most_loaded || grammar->verb == Verb::at_least_loaded) {
      clauses_.push_back({.verb = Verb::load, .key = words[3], .offset = to_offset(words[4])});
      admit(clauses_.back(), tally, scope);
    }
    writes::Clause& clause = clauses_.emplace_back();
    fill(clause, grammar->verb, words);
    if (grammar->is_number)
      clause.bytes = to_text(bytes_of(numbers_.emplace_back(to_stored_number(clause.bytes))));
    admit(clause, tally, scope);
    words = words.subspan(grammar->words);
    if (clause.verb == Verb::once && words.size() >= 2 && is(words[0], "CLAIM")) {
      clause.claim = to_claim(words[1]);
      words = words.subspan(2);
    }
  }
  return clauses_;
}

bool is_clause(std::string_view word) { return find_grammar(word) != nullptr; }

std::uint64_t to_claim(std::string_view word) { return to_number(word, "a claim", 0, kMaxSequence); }

void check_key(std::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    fail("ERR key too long: {} bytes, and the limit for a key or a client's name is {}", key.size(),
         kMaxKeyBytes);
  }
}

}  // namespace tidecast::resp
