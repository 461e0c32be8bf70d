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

// What a clause's last words are.
enum class Operand : std::uint8_t { other, number, fields };

struct Grammar {
  std::string_view name;
  Verb verb;
  std::size_t words;
  std::string_view arguments;
  Operand operand = Operand::other;
};

// The busiest come first.
constexpr std::array<Grammar, 20> kClauses{{
    {"ADD", Verb::add, 4, "key field delta", Operand::number},
    {"ONCE", Verb::once, 3, "client n CLAIM claim"},
    {"PATCHFIELDS", Verb::patch, 5, "key count name value [name value ...]", Operand::fields},
    {"ATMOST", Verb::at_most, 4, "key field n", Operand::number},
    {"ATLEAST", Verb::at_least, 4, "key field n", Operand::number},
    {"ATMOSTKEY", Verb::at_most_loaded, 5, "key field bound_key bound_field"},
    {"ATLEASTKEY", Verb::at_least_loaded, 5, "key field bound_key bound_field"},
    {"PUTFIELDS", Verb::put, 5, "key count name value [name value ...]", Operand::fields},
    {"DEFAULTFIELDS", Verb::set_default, 5, "key count name value [name value ...]", Operand::fields},
    {"PATCH", Verb::patch, 4, "key offset bytes"},
    {"PUT", Verb::put, 3, "key value"},
    {"DEFAULT", Verb::set_default, 3, "key value"},
    {"REMOVE", Verb::remove, 2, "key"},
    {"UNCHANGED", Verb::unchanged, 3, "key seq"},
    {"ABSENT", Verb::absent, 2, "key"},
    {"FORGET", Verb::forget, 2, "client"},
    {"EQUALS", Verb::equals, 4, "key field value"},
    {"PUTINT", Verb::put, 3, "key n", Operand::number},
    {"DEFAULTINT", Verb::set_default, 3, "key n", Operand::number},
    {"PATCHINT", Verb::patch, 4, "key field n", Operand::number},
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

// Offsets have digits, and a word that is neither gets the error of an offset.
[[gnu::always_inline]] inline bool is_name(std::string_view word) { return !word.empty() && word[0] >= 'A'; }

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
  if (clause.verb == Verb::equals) WriteTally::check_equals(clause.bytes.size());
  if (clause.verb != Verb::load) tally.add_clause();
  tally.add_bytes(clause.key.size() + clause.bytes.size());
}

// A later command of a transaction has no once, and the whole is encoded again.
[[gnu::cold]] void mark_lack_of_book(std::byte* room) {
  const writes::EncodedClause once(room);
  if (once.verb() == Verb::once)
    store_at(room + (once.bytes().data() - room), once.claim() | writes::kLacksBook);
}

// Leaves only a finished write's once, if it has one.
[[gnu::cold]] Bytes cut_to_question(std::byte* room) {
  const writes::EncodedClause once(room);
  if (once.verb() != Verb::once) return writes::WriteEncoder(room).finish();
  store_at<std::uint8_t>(room + offsetof(writes::ClauseHead, ends_request), 1);
  return {once.start(), once.end()};
}

// Each clause may come with a load, and so may the one that is too many.
constexpr std::size_t kMostEncoded = 2 * kMaxClauses + 1;
constexpr std::size_t kRoomBytes = kMaxWriteBytes + kMostEncoded * writes::WriteEncoder::kMostFraming;

}  // namespace

// What is left of a write's words, and where their clauses go.
//
// A ONCE write's hash depends on its words alone, so that a copy matches its receipt under any layouts. For
// the same reason a write is taken to its end after the layouts have refused it.
class WriteBuilder::Build {
 public:
  Build(WriteBuilder& builder, Words words, Tally& tally, const Scope& scope)
      : builder_(builder),
        words_(words),
        tally_(tally),
        scope_(scope),
        rules_(builder.rules_),
        encoder_(builder.room_.get()),
        amendment_(builder.amendments_.data()) {}

  [[gnu::always_inline]] Bytes run() {
    while (!words_.empty()) {
      if (!take_any(std::make_index_sequence<kClauses.size()>()))
        fail("ERR unknown clause {} at index {}", quote(words_[0]), tally_.clauses - tally_.further_fields);
    }
    std::byte* const room = builder_.room_.get();
    if (lacks_book_) mark_lack_of_book(room);
    const Bytes write = encoder_.finish();
    if (!rules_.refusal().empty()) throw Refused(rules_.refusal(), cut_to_question(room));
    for (const Amendment& each : std::span(builder_.amendments_.data(), amendment_)) {
      store_at(each.clause + offsetof(writes::ClauseHead, offset), each.offset);
      if (writes::EncodedClause(each.clause).verb() == Verb::unchanged)
        store_at<std::int64_t>(each.clause + offsetof(writes::ClauseHead, number), kMaxSequence);
    }
    return write;
  }

 private:
  // Each kind of clause gets its own code, with only the checks that apply to it.
  template <std::size_t... kIndex>
  [[gnu::always_inline]] bool take_any(std::index_sequence<kIndex...> /*indexes*/) {
    return ((is(words_[0], kClauses[kIndex].name) && (take(kClauses[kIndex]), true)) || ...);
  }

  [[gnu::always_inline]] void take(const Grammar& grammar) {
    if (words_.size() < grammar.words) refuse_words(grammar);
    if (grammar.operand == Operand::fields) return take_fields(grammar);
    if (grammar.verb == Verb::equals && is_name(words_[2])) return add_typed(Verb::equals, 2, 1);
    const Words words = words_;
    words_ = words_.subspan(grammar.words);
    if (grammar.verb == Verb::at_most_loaded || grammar.verb == Verb::at_least_loaded)
      add_at({.verb = Verb::load, .key = words[3]}, words[4], true);

    writes::Clause clause{.verb = grammar.verb, .key = words[1]};
    const bool is_number = grammar.operand == Operand::number;
    const std::string_view operand = words[grammar.words - 1];
    const std::int64_t number = is_number ? to_amount(operand) : 0;
    const std::string_view bytes = is_number ? to_text(bytes_of(number)) : operand;
    switch (grammar.verb) {
      case Verb::put:
      case Verb::set_default:
        clause.bytes = bytes;
        add(clause);
        return is_number ? rules_.check_lone_integer(clause.key) : rules_.check_raw_value(clause.key);
      case Verb::remove: add(clause); return rules_.check_removal(clause.key);
      case Verb::patch: clause.bytes = bytes; return add_at(clause, words[2], is_number);
      case Verb::equals:
        clause.offset = to_offset(words[2]);
        clause.bytes = bytes;
        add(clause);
        return rules_.check_raw_comparison(clause.key, clause.offset, bytes.size());
      case Verb::add:
      case Verb::at_most:
      case Verb::at_least: clause.number = number; return add_at(clause, words[2], true);
      case Verb::at_most_loaded:
      case Verb::at_least_loaded: return add_at(clause, words[2], true);
      case Verb::unchanged: return add_unchanged(clause, to_sequence(operand));
      case Verb::once: return add_once(clause, to_number(operand, "a request number", 1, kMaxSequence));
      default: return add(clause);
    }
  }

  [[noreturn]] static void refuse_words(const Grammar& grammar) {
    fail("ERR wrong number of arguments: the clause is {} {}", grammar.name, grammar.arguments);
  }

  // An earlier release took any int64, and may have applied this write.
  [[gnu::always_inline]] std::int64_t to_amount(std::string_view word) {
    const std::int64_t number = to_number(word, "an integer", Limits::min(), Limits::max());
    if (!is_integer(number)) rules_.refuse_amount(number);
    return number;
  }

  // For a clause on an integer, or on raw bytes, at a field's name or an offset.
  [[gnu::always_inline]] void add_at(writes::Clause clause, std::string_view word, bool is_on_integer) {
    if (is_name(word)) {
      const layouts::FieldId id = layouts::id_of_name(word);
      add(clause);
      store_at(encoder_.last() + offsetof(writes::ClauseHead, hash), id);
      *amendment_++ = {encoder_.last(), is_on_integer
                                            ? rules_.integer(clause.key, word, id)
                                            : rules_.raw_patch(clause.key, word, clause.bytes.size())};
      return;
    }
    clause.offset = to_offset(word);
    add(clause);
    if (!is_on_integer) return rules_.check_raw_patch(clause.key, clause.offset, clause.bytes.size());
    rules_.integer(clause.key, word, layouts::id_of_offset(clause.offset));
  }

  // Another book's number fails its guard.
  [[gnu::always_inline]] void add_unchanged(writes::Clause clause, SequenceNumber seen) {
    const bool is_foreign = !defers(seen) && !builder_.books_.is_own(seen);
    clause.number = is_foreign ? std::min<std::uint64_t>(seen.value, kMaxSequence) : seen.value;
    add(clause);
    if (is_foreign) *amendment_++ = {encoder_.last()};
  }

  [[gnu::always_inline]] void add_once(writes::Clause clause, std::int64_t request) {
    clause.number = request;
    admit(clause);
    // Only a claim tells a name's users apart, and a late copy from the next user's request.
    const SequenceNumber claim =
        words_.size() >= 2 && is(words_[0], "CLAIM") ? to_claim(words_[1]) : SequenceNumber();
    clause.claim = defers(claim) ? claim.value : builder_.books_.own_claim(claim);
    if (clause.claim == 0)
      fail("ERR ONCE needs a claim: send CLAIM client once, and put its reply in ONCE client n CLAIM claim");
    words_ = words_.subspan(2);
    encoder_.add(clause);
  }

  [[gnu::always_inline]] void take_fields(const Grammar& grammar) {
    const std::size_t count = to_number(words_[2], "a count of fields", 1, layouts::Layout::kMostFields);
    if (words_.size() < 3 + 2 * count) refuse_words(grammar);
    add_typed(grammar.verb, 3, count);
  }

  // For a key, and so many names and values from word `first` on.
  [[gnu::always_inline]] void add_typed(Verb verb, std::size_t first, std::size_t fields) {
    admit({.verb = verb, .key = words_[1]});
    encoder_ = rules_.add(verb, words_[1], words_.subspan(first, 2 * fields), encoder_, tally_);
    words_ = words_.subspan(first + 2 * fields);
  }

  // A numbered write may be a copy of one that an earlier release applied, which only the sequencer can tell.
  [[gnu::always_inline]] bool defers(SequenceNumber number) {
    if (!needs_book(number) || !tally_.once) return false;
    return lacks_book_ = true;
  }

  // The limits also keep the encoder within its room.
  [[gnu::always_inline]] void admit(const writes::Clause& clause) {
    count(clause, tally_);
    check_scope(clause, scope_);
  }

  [[gnu::always_inline]] void add(const writes::Clause& clause) {
    admit(clause);
    encoder_.add(clause);
  }

  WriteBuilder& builder_;
  Words words_;
  Tally& tally_;
  const Scope& scope_;
  FieldRules& rules_;
  writes::WriteEncoder encoder_;
  Amendment* amendment_;  // The next.
  bool lacks_book_ = false;
};

WriteBuilder::WriteBuilder(BookCheck books)
    : books_(books),
      amendments_(kMostEncoded),
      room_(std::make_unique_for_overwrite<std::byte[]>(kRoomBytes)) {}

const layouts::Layouts& WriteBuilder::no_layouts() {
  static const layouts::Layouts none;
  return none;
}

Bytes WriteBuilder::encode(Words words, Tally& tally, const Scope& scope, const layouts::Layouts& layouts) {
  rules_.begin_write(layouts);
  return Build(*this, words, tally, scope).run();
}

bool is_clause(std::string_view word) {
  return std::ranges::any_of(kClauses, [&](const Grammar& each) { return is(word, each.name); });
}

}  // namespace tidecast::resp
