#include "resp/write_builder.hpp"

#include <algorithm>
#include <array>
#include <bitset>
#include <limits>

#include "base/integer.hpp"
#include "layouts/record.hpp"
#include "resp/field_rules.hpp"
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
    {"PATCH", Verb::patch, 4, "key offset bytes"},
    {"PUT", Verb::put, 3, "key value"},
    {"ATMOST", Verb::at_most, 4, "key field n", Operand::number},
    {"ATLEAST", Verb::at_least, 4, "key field n", Operand::number},
    {"ATMOSTKEY", Verb::at_most_loaded, 5, "key field bound_key bound_field"},
    {"ATLEASTKEY", Verb::at_least_loaded, 5, "key field bound_key bound_field"},
    {"PATCHFIELDS", Verb::patch, 5, "key count name value [name value ...]", Operand::fields},
    {"PUTFIELDS", Verb::put, 5, "key count name value [name value ...]", Operand::fields},
    {"DEFAULTFIELDS", Verb::set_default, 5, "key count name value [name value ...]", Operand::fields},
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

[[gnu::always_inline]] inline void count_bytes(Verb verb, std::size_t of_key, std::size_t others,
                                               WriteBuilder::Tally& tally) {
  if (verb == Verb::equals && others > writes::kMaxEqualsBytes) {
    fail("ERR EQUALS compares at most {} bytes", writes::kMaxEqualsBytes);
  }
  if (tally.bytes + of_key + others > kMaxWriteBytes) {
    fail("ERR write too large: the limit is {} bytes of keys and values", kMaxWriteBytes);
  }
  tally.bytes += of_key + others;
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
  if (clause.verb != Verb::load && ++tally.clauses > kMaxClauses)
    fail("ERR too many clauses: the limit is {} in a write", kMaxClauses);
  count_bytes(clause.verb, clause.key.size(), clause.bytes.size(), tally);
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
  Build(WriteBuilder& builder, Words words, Tally& tally, const Scope& scope, const layouts::Layouts& layouts)
      : builder_(builder),
        words_(words),
        tally_(tally),
        scope_(scope),
        rules_(layouts),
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
    if (is_refused_) throw Refused(builder_.refusal_, cut_to_question(room));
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
    if (grammar.verb == Verb::equals && is_name(words_[2])) return take_equals(grammar);
    const Words words = words_;
    words_ = words_.subspan(grammar.words);
    if (grammar.verb == Verb::at_most_loaded || grammar.verb == Verb::at_least_loaded)
      add_at({.verb = Verb::load, .key = words[3]}, words[4], true);

    writes::Clause clause{.verb = grammar.verb, .key = words[1]};
    const bool is_number = grammar.operand == Operand::number;
    const std::string_view operand = words[grammar.words - 1];
    const std::int64_t number =
        is_number ? to_amount(operand, writes::reads_number(grammar.verb) && !rules_.layout_of(clause.key))
                  : 0;
    const std::string_view bytes = is_number ? to_text(bytes_of(number)) : operand;
    switch (grammar.verb) {
      case Verb::put:
      case Verb::set_default:
        clause.bytes = bytes;
        add(clause);
        return consult(
            [&] { is_number ? rules_.check_lone_integer(clause.key) : rules_.check_raw_value(clause.key); });
      case Verb::remove: add(clause); return consult([&] { rules_.check_removal(clause.key); });
      case Verb::patch: clause.bytes = bytes; return add_at(clause, words[2], is_number);
      case Verb::equals:
        clause.offset = to_offset(words[2]);
        clause.bytes = bytes;
        return add(clause);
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
  [[gnu::always_inline]] std::int64_t to_amount(std::string_view word, bool is_undeclared) {
    const std::int64_t number = to_number(word, "an integer", Limits::min(), Limits::max());
    if (!is_integer(number) && !is_undeclared)
      consult([&] {
        fail("ERR an integer must lie from {} to {}, not at {}", -kMaxInteger, kMaxInteger, number);
      });
    return number;
  }

  // For a clause on an integer, or on raw bytes, at a field's name or an offset.
  [[gnu::always_inline]] void add_at(writes::Clause clause, std::string_view word, bool is_on_integer) {
    const bool has_name = is_name(word);
    if (!has_name) clause.offset = to_offset(word);
    add(clause);
    if (has_name)
      store_at(encoder_.last() + offsetof(writes::ClauseHead, hash), XXH3_64bits(word.data(), word.size()));
    consult([&]() __attribute__((always_inline)) {
      if (is_on_integer && !has_name && !rules_.layout_of(clause.key))
        return rules_.check_raw_patch(clause.key, 0, 0);  // UNDECLARED
      std::uint32_t offset = clause.offset;
      if (is_on_integer) {
        offset = rules_.integer(clause.key, word);
      } else {
        if (has_name) offset = layouts::field_of(rules_.active_layout(clause.key), word).offset;
        rules_.check_raw_patch(clause.key, offset, clause.bytes.size());
      }
      *amendment_++ = {encoder_.last(), offset};
    });
  }

  // Another book's number fails its guard.
  void add_unchanged(writes::Clause clause, SequenceNumber seen) {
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
    const Words fields = words_.subspan(3, 2 * count);
    const writes::Clause clause{.verb = grammar.verb, .key = words_[1]};
    take_typed(grammar, clause, 3 + 2 * count, [&] {
      grammar.verb == Verb::patch ? add_patches(clause, fields) : add_record(clause, fields);
    });
  }

  [[gnu::always_inline]] void take_equals(const Grammar& grammar) {
    const std::string_view name = words_[2], value = words_[3];
    writes::Clause clause{.verb = Verb::equals, .key = words_[1]};
    take_typed(grammar, clause, grammar.words, [&] {
      const layouts::Field& field = set_field(clause, name, value);
      // Only zeros follow a text's first.
      if (field.type == layouts::Type::text && field.size > writes::kMaxEqualsBytes)
        clause.bytes = clause.bytes.substr(0, value.size() + 1);
      add_typed(clause);
    });
  }

  // For so many words, whose clauses' bytes depend on the layouts.
  [[gnu::always_inline]] void take_typed(const Grammar& grammar, const writes::Clause& clause,
                                         std::size_t words, auto add_clauses) {
    admit(clause);
    encoder_.add_as(grammar.name, words_.subspan(1, words - 1), [&] { consult(add_clauses); });
    words_ = words_.subspan(words);
  }

  void add_record(writes::Clause clause, Words fields) {
    const layouts::Layout& layout = rules_.active_layout(clause.key);
    layouts::make_record(layout, fields, builder_.record_);
    clause.bytes = builder_.record_;
    if (clause.verb == Verb::set_default && layout.required < layout.fields().size())
      clause.number = std::min<std::int64_t>(std::ssize(clause.bytes), layout.fields().back().least_end());
    add_typed(clause);
  }

  void add_patches(writes::Clause clause, Words fields) {
    std::bitset<layouts::Layout::kMostFields> is_given;
    for (; !fields.empty(); fields = fields.subspan(2), clause.number = writes::kFurtherField) {
      if (clause.number == writes::kFurtherField) {
        count({.verb = Verb::patch, .key = clause.key}, tally_);
        ++tally_.further_fields;
      }
      const layouts::Field& field = set_field(clause, fields[0], fields[1]);
      auto was_given = is_given[&field - rules_.active_layout(clause.key).fields().data()];
      if (was_given) fail("ERR the field {} is given twice", field.name);
      was_given = true;
      add_typed(clause);
    }
  }

  const layouts::Field& set_field(writes::Clause& clause, std::string_view name, std::string_view value) {
    const layouts::Field& field = rules_.sized_field(clause.key, name);
    builder_.record_.clear();
    layouts::append_field(field, value, builder_.record_);
    clause.offset = field.offset;
    clause.bytes = builder_.record_;
    return field;
  }

  // All but its bytes have been admitted.
  void add_typed(const writes::Clause& clause) {
    count_bytes(clause.verb, 0, clause.bytes.size(), tally_);
    encoder_.add(clause);
  }

  // Runs what depends on the layouts, unless they have refused the write already.
  [[gnu::always_inline]] void consult(auto ask) try {
    if (!is_refused_) ask();
  } catch (const Error& error) {
    builder_.refusal_ = with_code(error.what());
    is_refused_ = true;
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
  FieldRules rules_;
  writes::WriteEncoder encoder_;
  Amendment* amendment_;  // The next.
  bool lacks_book_ = false, is_refused_ = false;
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
  return Build(*this, words, tally, scope, layouts).run();
}

bool is_clause(std::string_view word) {
  return std::ranges::any_of(kClauses, [&](const Grammar& each) { return is(word, each.name); });
}

}  // namespace tidecast::resp
