#include "resp/write_builder.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "base/integer.hpp"
#include "writes/write_encoder.hpp"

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

// The busiest come first.
constexpr std::array<Grammar, 17> kClauses{{
    {"ADD", Verb::add, 4, "key offset delta"},
    {"ONCE", Verb::once, 3, "client n CLAIM claim"},
    {"PATCH", Verb::patch, 4, "key offset bytes"},
    {"PUT", Verb::put, 3, "key value"},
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

// One that is merely past the value's end is left to fail as a guard.
[[gnu::always_inline]] inline std::uint32_t to_offset(std::string_view word) {
  // Most have three digits at most, and those take no branch on their length.
  if (const std::size_t size = word.size(); size - 1 < 3) {
    const auto digit = [&](std::size_t at) { return static_cast<unsigned char>(word[at]) - unsigned{'0'}; };
    const unsigned hundreds = digit(0), tens = digit((size - 1) / 2), units = digit(size - 1);
    if (hundreds <= 9 && tens <= 9 && units <= 9)
      return hundreds * 100 * ((size - 1) / 2) + tens * 10 * (size / 2) + units;
  }
  return to_number(word, "an offset", 0, std::numeric_limits<std::int32_t>::max());
}

[[gnu::always_inline]] inline void fill(writes::Clause& clause, Verb verb, Words words) {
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
    case Verb::once: clause.number = to_number(words[2], "a request number", 1, kMaxSequence); break;
    default: break;
  }
}

[[gnu::always_inline]] inline void check_scope(const writes::Clause& clause, const Scope& scope) {
  if (clause.verb <= Verb::add) {
    scope.check_write(clause.key);
  } else if (writes::names_client(clause.verb)) {
    scope.check_name(clause.key);
  } else {
    scope.check_read(clause.key);
  }
}

[[gnu::always_inline]] inline void count(const writes::Clause& clause, WriteBuilder::Tally& tally) {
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
  if (clause.verb != Verb::load && ++tally.clauses > kMaxClauses)
    fail("ERR too many clauses: the limit is {} in a write", kMaxClauses);
  tally.bytes += clause.key.size() + clause.bytes.size();
  if (tally.bytes > kMaxWriteBytes) {
    fail("ERR write too large: the limit is {} bytes of keys and values", kMaxWriteBytes);
  }
}

// What is left of a write's words, and where their clauses go.
struct Build {
  Words words;
  WriteBuilder::Tally& tally;
  const Scope& scope;
  const BookCheck& books;
  writes::WriteEncoder encoder;
  bool has_foreign = false;  // A guard's number is of another book, and is encoded as its complement.
  bool lacks_book = false;

  // Each kind of clause gets its own code, with only the checks that apply to it.
  template <std::size_t... kIndex>
  [[gnu::always_inline]] bool take_any(std::index_sequence<kIndex...> /*indexes*/) {
    return ((is(words[0], kClauses[kIndex].name) && (take(kClauses[kIndex]), true)) || ...);
  }

  [[gnu::always_inline]] void take(const Grammar& grammar) {
    if (words.size() < grammar.words) {
      fail("ERR wrong number of arguments: the clause is {} {}", grammar.name, grammar.arguments);
    }
    if (grammar.verb == Verb::at_most_loaded || grammar.verb == Verb::at_least_loaded) {
      const writes::Clause load{.verb = Verb::load, .key = words[3], .offset = to_offset(words[4])};
      admit(load);
      encoder.add(load);
    }
    writes::Clause clause;
    fill(clause, grammar.verb, words);
    if (grammar.verb == Verb::unchanged) {
      const SequenceNumber seen = to_sequence(words[2]);
      const bool is_foreign = !defers(seen) && !books.is_own(seen);
      clause.number = is_foreign ? ~std::min<std::uint64_t>(seen.value, kMaxSequence) : seen.value;
      has_foreign |= is_foreign;
    }
    const std::int64_t number =
        grammar.is_number ? to_number(clause.bytes, "an int64", -kMaxInteger, kMaxInteger) : 0;
    if (grammar.is_number) clause.bytes = to_text(bytes_of(number));
    admit(clause);
    words = words.subspan(grammar.words);
    if (clause.verb == Verb::once) {
      // Only a claim tells a name's users apart, and a late copy from the next user's request.
      const SequenceNumber claim =
          words.size() >= 2 && is(words[0], "CLAIM") ? to_claim(words[1]) : SequenceNumber();
      clause.claim = defers(claim) ? claim.value : books.own_claim(claim);
      if (clause.claim == 0)
        fail(
            "ERR ONCE needs a claim: send CLAIM client once, and put its reply in ONCE client n CLAIM claim");
      words = words.subspan(2);
    }
    encoder.add(clause);
  }

  // A numbered write may be a copy of one that an earlier release applied, which only the sequencer can tell.
  [[gnu::always_inline]] bool defers(SequenceNumber number) {
    if (!needs_book(number) || !tally.once) return false;
    return lacks_book = true;
  }

  // The limits also keep the encoder within its room.
  [[gnu::always_inline]] void admit(const writes::Clause& clause) {
    count(clause, tally);
    check_scope(clause, scope);
  }
};

// Another book's number fails its guard. The write's hash still covers the number as it was sent, so that the
// resend of a write which was kept gets its outcome.
[[gnu::cold]] Bytes finish_with_foreign(writes::WriteEncoder encoder, std::byte* room) {
  std::vector<std::byte*> numbers;
  const std::byte* const end = room + encoder.finish().size();
  for (std::byte* at = room; at != end;) {
    const writes::EncodedClause clause(at);
    if (clause.verb() == Verb::unchanged && clause.number() < 0) {
      numbers.push_back(at + offsetof(writes::ClauseHead, number));
      store_at<std::int64_t>(numbers.back(), ~clause.number());
    }
    at += clause.end() - at;
  }
  const Bytes write = encoder.finish();
  for (std::byte* const number : numbers) store_at<std::int64_t>(number, kMaxSequence);
  return write;
}

// A later command of a transaction has no once, and the whole is encoded again.
[[gnu::cold]] void mark_lack_of_book(std::byte* room) {
  const writes::EncodedClause once(room);
  if (once.verb() == Verb::once)
    store_at(room + (once.bytes().data() - room), once.claim() | writes::kLacksBook);
}

// Each clause may come with a load, and so may the one that is too many.
constexpr std::size_t kRoomBytes =
    kMaxWriteBytes + (2 * kMaxClauses + 1) * writes::WriteEncoder::kMostFraming;

}  // namespace

WriteBuilder::WriteBuilder(BookCheck books)
    : books_(books), room_(std::make_unique_for_overwrite<std::byte[]>(kRoomBytes)) {}

Bytes WriteBuilder::encode(Words words, Tally& tally, const Scope& scope) {
  Build build{words, tally, scope, books_, writes::WriteEncoder(room_.get())};
  while (!build.words.empty()) {
    if (!build.take_any(std::make_index_sequence<kClauses.size()>()))
      fail("ERR unknown clause {} at index {}", quote(build.words[0]), tally.clauses);
  }
  if (build.lacks_book) mark_lack_of_book(room_.get());
  return build.has_foreign ? finish_with_foreign(build.encoder, room_.get()) : build.encoder.finish();
}

bool is_clause(std::string_view word) {
  return std::ranges::any_of(kClauses, [&](const Grammar& each) { return is(word, each.name); });
}

}  // namespace tidecast::resp
