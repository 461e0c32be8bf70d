#include "resp/write_builder.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "base/integer.hpp"
#include "resp/branches.hpp"
#include "resp/parser.hpp"
#include "writes/write_encoder.hpp"

namespace tidecast::resp {
namespace {

using binary::Code;
using writes::Verb;
using Limits = std::numeric_limits<std::int64_t>;

// Each removes up to 130 entries, and every node applies a write in one go, within the staleness bound.
constexpr std::size_t kMaxForgets = 16;

// One that is merely past the value's end is left to fail as a guard.
[[gnu::always_inline]] inline std::uint32_t to_offset(Word word) {
  return to_number(word, "an offset", 0, std::numeric_limits<std::int32_t>::max());
}

// Offsets have digits, and a word that is neither gets the error of an offset.
[[gnu::always_inline]] inline bool is_name(Word word) {
  return !word.is_number() && !word.bytes().empty() && word.bytes()[0] >= 'A';
}

[[gnu::always_inline]] inline void check_scope(const writes::Clause& clause, const Scope& scope) {
  if (writes::may_change(clause.verb)) {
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
    tally.once = clause.key;
  }
  if (clause.verb == Verb::forget && tally.once &&
      writes::client_id(*tally.once) == writes::client_id(clause.key)) {
    fail(
        "ERR a write cannot FORGET its own ONCE client, or a resend could be applied twice: send FORGET "
        "alone");
  }
  if (clause.verb == Verb::forget && ++tally.forgets > kMaxForgets) {
    fail("ERR too many FORGET clauses: the limit is {} in a write", kMaxForgets);
  }
  if (clause.verb == Verb::equals) WriteTally::check_equals(clause.bytes.size());
  if (!writes::is_prefix(clause.verb)) tally.add_clause();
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

// Each clause may come with two loads, and so may the one that is too many. A record is made before it is
// counted.
constexpr std::size_t kMostEncoded = 3 * kMaxClauses + 2 + writes::kMaxBranches;
constexpr std::size_t kRoomBytes =
    kMaxWriteBytes + kMaxValueBytes + kMostEncoded * writes::WriteEncoder::kMostFraming;

}  // namespace

// What is left of a write's binary words, and where their clauses go.
//
// A ONCE write's hash depends on its words alone, so that a copy matches its receipt under any layouts. For
// the same reason a write is taken to its end after the layouts have refused it. If it names a field, or has
// a clause that 0.8.0 lacked, the hash is that of its binary words. Otherwise it is the one that earlier
// releases gave it.
class WriteBuilder::Build {
 public:
  Build(WriteBuilder& builder, std::string_view clauses, Tally& tally, const Scope& scope)
      : builder_(builder),
        clauses_(clauses),
        body_(clauses),
        words_(clauses),
        tally_(tally),
        scope_(scope),
        rules_(builder.rules_),
        encoder_(builder.room_.get()) {}

  [[gnu::always_inline]] Bytes run(const binary::Head* head) {
    while (!words_.is_at_end()) take_clause();
    std::byte* const room = builder_.room_.get();
    if (tally_.branches > 0) [[unlikely]]
      resolve_branches({room, encoder_.end()});
    if (lacks_book_) mark_lack_of_book(room);
    const std::uint64_t hash = head || hashes_words_ ? binary::hash_of(body_) : 0;
    if (head && !head->covers({clauses_.begin(), body_.begin()}, hash)) throw Damaged();
    const Bytes write = encoder_.finish(hashes_words_ ? std::optional(hash) : std::nullopt);
    if (!rules_.refusal().empty()) throw Refused(rules_.refusal(), cut_to_question(room));
    for (std::byte* const clause : builder_.foreign_)
      store_at<std::int64_t>(clause + offsetof(writes::ClauseHead, number), kMaxSequence);
    return write;
  }

 private:
  // Each kind of clause gets its own code, with only the checks that apply to it. It takes all its words
  // before it judges any.
  [[gnu::always_inline]] void take_clause() {
    switch (words_.code()) {
      case Code::once: return take_once();
      case Code::put: return take_value(Verb::put);
      case Code::set_default: return take_value(Verb::set_default);
      case Code::remove: return rules_.check_removal(take_key(Verb::remove));
      case Code::patch: return take_patch();
      case Code::put_int: return take_lone_integer(Verb::put);
      case Code::default_int: return take_lone_integer(Verb::set_default);
      case Code::patch_int: return take_amount(Verb::patch);
      case Code::put_fields: return take_fields(Verb::put);
      case Code::default_fields: return take_fields(Verb::set_default);
      case Code::patch_fields: return take_fields(Verb::patch);
      case Code::add: return take_amount(Verb::add);
      case Code::at_most: return take_amount(Verb::at_most);
      case Code::at_least: return take_amount(Verb::at_least);
      case Code::at_most_key: return take_bound(Verb::at_most_loaded);
      case Code::at_least_key: return take_bound(Verb::at_least_loaded);
      case Code::equals: return take_equals();
      case Code::unchanged: return take_unchanged();
      case Code::absent: take_key(Verb::absent); return;
      case Code::forget: take_key(Verb::forget); return;
      case Code::add_key: return take_product();
      case Code::branch: return take_branch();
      case Code::exists:
        hashes_words_ = true;
        take_key(Verb::exists);
        return;
      case Code::recent: return take_recent();
      default: words_.refuse_clause(tally_.clauses - tally_.further_fields);
    }
  }

  [[gnu::always_inline]] std::string_view take_key(Verb verb) {
    const std::string_view key = words_.bytes();
    add({.verb = verb, .key = key});
    return key;
  }

  [[gnu::always_inline]] void take_value(Verb verb) {
    const writes::Clause clause{.verb = verb, .key = words_.bytes(), .bytes = words_.bytes()};
    add(clause);
    rules_.check_raw_value(clause.key);
  }

  [[gnu::always_inline]] void take_lone_integer(Verb verb) {
    const std::string_view key = words_.bytes();
    const std::int64_t number = to_amount(words_.word());
    add({.verb = verb, .key = key, .bytes = to_text(bytes_of(number))});
    rules_.check_lone_integer(key);
  }

  [[gnu::always_inline]] void take_patch() {
    const std::string_view key = words_.bytes();
    const Word field = words_.word();
    add_at({.verb = Verb::patch, .key = key, .bytes = words_.bytes()}, field, false);
  }

  [[gnu::always_inline]] void take_amount(Verb verb) {
    writes::Clause clause{.verb = verb, .key = words_.bytes()};
    const Word field = words_.word();
    const std::int64_t number = to_amount(words_.word());
    if (verb == Verb::patch) {
      clause.bytes = to_text(bytes_of(number));
    } else {
      clause.number = number;
    }
    add_at(clause, field, true);
  }

  [[gnu::always_inline]] void take_bound(Verb verb) {
    const std::string_view key = words_.bytes();
    const Word field = words_.word();
    const std::string_view bound_key = words_.bytes();
    add_at({.verb = Verb::load, .key = bound_key}, words_.word(), true);
    add_at({.verb = verb, .key = key}, field, true);
  }

  [[gnu::always_inline]] void take_product() {
    const std::string_view key = words_.bytes();
    const Word field = words_.word();
    const std::string_view source = words_.bytes();
    const Word source_field = words_.word();
    const std::int64_t times = to_amount(words_.word());
    hashes_words_ = true;
    add_at({.verb = Verb::load, .key = source}, source_field, true);
    if (words_.takes(Code::over)) {
      const std::string_view divisor = words_.bytes();
      add_at({.verb = Verb::load_divisor, .key = divisor}, words_.word(), true);
    }
    add_at({.verb = Verb::add_loaded, .key = key, .number = times}, field, true);
  }

  // Its guard is the next clause. resolve_branches() judges the two, and those that follow.
  [[gnu::always_inline]] void take_branch() {
    const std::int64_t count = to_number(words_.word(), "the count of an IF", 1, kMaxClauses);
    if (++tally_.branches > writes::kMaxBranches)
      fail("ERR too many IF clauses: the limit is {} in a write", writes::kMaxBranches);
    hashes_words_ = true;
    encoder_.add({.verb = Verb::branch, .number = count});
  }

  [[gnu::always_inline]] void take_recent() {
    const std::string_view key = words_.bytes();
    const Word field = words_.word();
    const std::int64_t age = to_number(words_.word(), "an age in microseconds", 0, kMaxInteger);
    hashes_words_ = true;
    add_at({.verb = Verb::recent, .key = key, .number = age}, field, true);
  }

  [[gnu::always_inline]] void take_equals() {
    const std::string_view key = words_.bytes();
    const Word field = words_.word(), value = words_.word();
    if (is_name(field)) {
      builder_.fields_[0] = {field.bytes(), value};
      return add_typed(Verb::equals, key, 1);
    }
    Word::Digits digits;
    const writes::Clause clause{Verb::equals, key, value.text(digits), to_offset(field)};
    add(clause);
    rules_.check_raw_comparison(key, clause.offset, clause.bytes);
  }

  // An earlier release took any int64, and may have applied this write.
  [[gnu::always_inline]] std::int64_t to_amount(Word word) {
    const std::int64_t number = to_number(word, "an integer", Limits::min(), Limits::max());
    if (!is_integer(number)) rules_.refuse_amount(number);
    return number;
  }

  // For a clause on an integer, or on raw bytes, at a field's name or an offset.
  [[gnu::always_inline]] void add_at(writes::Clause clause, Word field, bool is_on_integer) {
    if (is_name(field)) {
      hashes_words_ = true;
      admit(clause);
      clause.offset = is_on_integer ? rules_.integer(clause.key, field, layouts::id_of_name(field.bytes()))
                                    : rules_.raw_patch(clause.key, field.bytes(), clause.bytes.size());
      return encoder_.add(clause);
    }
    clause.offset = to_offset(field);
    add(clause);
    if (!is_on_integer) return rules_.check_raw_patch(clause.key, clause.offset, clause.bytes.size());
    rules_.integer(clause.key, field, layouts::id_of_offset(clause.offset));
  }

  [[gnu::always_inline]] SequenceNumber take_sequence(std::string_view what) {
    const std::uint64_t book = to_number(words_.word(), "a book", Limits::min(), Limits::max());
    return {static_cast<std::uint64_t>(to_number(words_.word(), what, 0, kMaxSequence)), book};
  }

  // Another book's number fails its guard.
  [[gnu::always_inline]] void take_unchanged() {
    const std::string_view key = words_.bytes();
    const SequenceNumber seen = take_sequence("a sequence number");
    const bool is_foreign = !defers(seen) && !builder_.books_.is_own(seen);
    add({.verb = Verb::unchanged, .key = key, .number = static_cast<std::int64_t>(seen.value)});
    if (is_foreign) builder_.foreign_.push_back(encoder_.last());
  }

  [[gnu::always_inline]] void take_once() {
    writes::Clause clause{.verb = Verb::once, .key = words_.bytes()};
    clause.number = to_number(words_.word(), "a request number", 1, kMaxSequence);
    admit(clause);
    // Only a claim tells a name's users apart, and a late copy from the next user's request.
    const SequenceNumber claim = take_sequence("a claim");
    clause.claim = defers(claim) ? claim.value : builder_.books_.own_claim(claim);
    if (clause.claim == 0)
      fail("ERR ONCE needs a claim: send CLAIM client once, and put its reply in ONCE client n CLAIM claim");
    encoder_.add(clause);
    body_ = words_.rest();
  }

  [[gnu::always_inline]] void take_fields(Verb verb) {
    const std::string_view key = words_.bytes();
    const std::size_t count = to_number(words_.word(), "a count of fields", 1, builder_.fields_.size());
    for (layouts::Given& given : std::span(builder_.fields_).first(count))
      given = {words_.bytes(), words_.word()};
    add_typed(verb, key, count);
  }

  // For the first so many of the builder's fields.
  [[gnu::always_inline]] void add_typed(Verb verb, std::string_view key, std::size_t count) {
    hashes_words_ = true;
    admit({.verb = verb, .key = key});
    const std::byte* const before = encoder_.end();
    encoder_ = rules_.add(verb, key, std::span(builder_.fields_).first(count), encoder_, tally_);
    if (encoder_.end() == before) [[unlikely]]
      encoder_.add({.verb = verb});  // The layouts have refused it, but an IF still counts it.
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
  const std::string_view clauses_;
  std::string_view body_;  // Those after ONCE.
  ClauseReader words_;
  Tally& tally_;
  const Scope& scope_;
  FieldRules& rules_;
  writes::WriteEncoder encoder_;
  bool hashes_words_ = false;
  bool lacks_book_ = false;
};

WriteBuilder::WriteBuilder(BookCheck books)
    : books_(books), room_(std::make_unique_for_overwrite<std::byte[]>(kRoomBytes)) {}

const layouts::Layouts& WriteBuilder::no_layouts() {
  static const layouts::Layouts none;
  return none;
}

Bytes WriteBuilder::encode(Words words, Tally& tally, const Scope& scope, const layouts::Layouts& layouts) {
  // A request's words, or a transaction's, have at most kMaxRequestBytes. Only what they reach is touched.
  if (const std::size_t most = kMaxRequestBytes + binary::kMostFraming * (words.size() + 1);
      most > binary_bytes_) {
    binary_bytes_ = std::bit_ceil(most);
    binary_ = std::make_unique_for_overwrite<char[]>(binary_bytes_);
  }
  return build({binary_.get(), binary::put_clauses(binary_.get(), words)}, nullptr, tally, scope, layouts);
}

Bytes WriteBuilder::encode(const BinaryRequest& request, Tally& tally, const Scope& scope,
                           const layouts::Layouts& layouts) {
  return build(request.clauses, &request.head, tally, scope, layouts);
}

Bytes WriteBuilder::build(std::string_view clauses, const binary::Head* head, Tally& tally,
                          const Scope& scope, const layouts::Layouts& layouts) {
  rules_.begin_write(layouts);
  foreign_.clear();
  return Build(*this, clauses, tally, scope).run(head);
}

bool is_clause(std::string_view word) {
  return std::ranges::any_of(binary::kClauses, [&](const auto& each) { return is(word, each.name); });
}

}  // namespace tidecast::resp
