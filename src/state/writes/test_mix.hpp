// For tests: batches of every kind of request, whose mix keeps changing.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>

#include "base/random.hpp"
#include "layouts/test_layouts.hpp"
#include "table/import_marker.hpp"
#include "writes/basis.hpp"
#include "writes/once_record.hpp"
#include "writes/request.hpp"

namespace tidecast::writes::test {

template <class T>
T any_of(Random& random, std::initializer_list<T> all) {
  return all.begin()[random.below(all.size())];
}

struct MixedBatch {
  Buffer requests;
  std::shared_ptr<const layouts::Layouts> layouts;
  Purpose purpose = Purpose::writes;
  std::uint8_t keep_free = 0;
  std::uint64_t origin = 0;
};

class Mix {
 public:
  // The table must have all the earlier batches whenever the next is made.
  Mix(std::uint64_t seed, table::Table& table) : random_(seed), table_(table) {
    for (std::size_t at = 0; at < noise_.size(); ++at)
      if (at % 8 < 4 && random_.chance(0.1)) noise_[at] = static_cast<char>(random_.next());
    change_phase();
  }

  // `last` is the last number that was given out.
  MixedBatch next(Sequence last) {
    if (random_.chance(0.02)) change_phase();
    if (has_tides_) follow_tide();
    if (random_.chance(0.3)) origin_ = random_.below(4);
    if (random_.chance(0.5)) known_ = layouts_in_force();
    last_ = last;
    forgets_ = 0;
    texts_.clear();
    names_.clear();

    MixedBatch batch{.layouts = known_};
    batch.origin = random_.chance(0.05) ? 256 : origin_;
    batch.keep_free = random_.chance(0.1) ? 30 : 0;
    if (random_.chance(0.2)) encode_user("someone", batch.requests);
    if (random_.chance(phase_.asks)) batch.purpose = any({Purpose::question, Purpose::declaration});
    if (batch.purpose == Purpose::declaration) {
      add_declaration(batch);
    } else {
      std::uint64_t left = batch.purpose == Purpose::question ? 1 : 1 + random_.below(2 * phase_.writes);
      for (; left > 0 && batch.requests.size() < 16'000; --left) add_write(batch);
    }
    return batch;
  }

  // One of those that the batches of late have named, or any other.
  std::string key_to_read(Random& dice) const {
    return key_name((phase_.first_key + dice.below(dice.chance(0.5) ? phase_.keys : keys_)) % keys_);
  }
  // Its batches need nothing that gathers a table, so only their sizes do.
  bool is_calm() const { return phase_.is_calm; }
  std::size_t phases() const { return phases_; }

  static constexpr std::uint64_t kGroups = 23;

 private:
  struct Phase {
    bool is_calm;
    std::uint64_t first_key, keys;
    std::size_t clauses, writes, value_bytes;
    // The chances of a large value, of a put or a removal, that this is a put, of a guard, of a request
    // about names or imports, of ONCE, and of a batch about layouts.
    double large, moves, puts, guards, rare, onces, asks;
  };

  template <class T>
  T any(std::initializer_list<T> all) {
    return any_of(random_, all);
  }

  void change_phase() {
    ++phases_;
    phase_.is_calm = random_.chance(calm_);
    phase_.first_key = any<std::uint64_t>({0, 0, random_.below(keys_)});
    phase_.keys = any<std::uint64_t>({2, 8, 40, 300, keys_, keys_});
    phase_.clauses = any({1, 2, 4, 8, 8, 30, 300});
    phase_.writes = std::max<std::size_t>(any({3, 12, 24, 40, 60, 150}) / phase_.clauses, 1);
    phase_.value_bytes = phase_.is_calm ? 40 : any({16, 40, 200, 520, 1500, 4200});
    phase_.large = phase_.is_calm ? 0 : any({0., 0., 0.002, 0.02, 0.3});
    phase_.moves = any({0., 0.02, 0.3, 0.9});
    phase_.puts = any({0.2, 0.6, 0.95});
    phase_.guards = any({0.01, 0.1, 0.5});
    phase_.rare = phase_.is_calm ? 0 : any({0., 0., 0.001, 0.01, 0.1});
    phase_.onces = any({0., 0.5, 1., 1.});
    phase_.asks = any({0., 0.01, 0.1, 0.3});
  }
  // The average batch crosses both of a crew's thresholds again and again.
  void follow_tide() {
    const bool is_high = batches_++ % 40 < 12;
    phase_.clauses = is_high ? 4 : 2;
    phase_.writes = is_high ? 20 : 1;
  }

  static std::string key_name(std::uint64_t index) {
    const std::string tail(index % 41 == 7 ? index % 900 : 0, 'x');
    return fmt::format("k:{}:{}{}", index % kGroups, index / kGroups, tail);
  }
  std::string_view keep(std::string text) { return texts_.emplace_back(std::move(text)); }
  std::string_view key() { return keep(key_name((phase_.first_key + random_.below(phase_.keys)) % keys_)); }
  std::string_view client(bool is_own) {
    return keep(fmt::format("c{}", is_own ? origin_ : random_.below(6)));
  }
  std::string_view bytes(std::size_t size) {
    return std::string_view(noise_).substr(8 * random_.below(100), size);
  }
  std::string_view value() {
    if (random_.chance(phase_.large)) return bytes(any({4096, 4097, 9000, 40'000, 70'000, 262'144}));
    return bytes(random_.chance(0.7) ? phase_.value_bytes : random_.below(2 * phase_.value_bytes));
  }
  std::uint32_t offset() { return random_.chance(0.02) ? random_.below(20) : 8 * random_.below(2); }
  std::int64_t small() { return static_cast<std::int64_t>(random_.below(100)) - 50; }

  std::shared_ptr<const layouts::Layouts> layouts_in_force() const {
    const auto entry = table_.find({table::Space::user, layouts::kLayoutsKey});
    return layouts::decode(entry ? std::optional(to_text(entry->value)) : std::nullopt);
  }

  // Nearly always, its value has two words, if need be by a clause that this adds.
  std::string_view key_with_words() {
    for (int tries = 0; tries < 3; ++tries) {
      const std::string_view name = key();
      const auto entry = table_.find({table::Space::user, name});
      if ((entry && entry->value.size() >= 16) || random_.chance(0.003)) return name;
    }
    const std::string_view name = key();
    write_.push_back({Verb::set_default, name, bytes(phase_.value_bytes), 0, 16});
    return name;
  }

  void add_guard(bool is_branch) {
    const std::string_view guarded = key_with_words(), limit = key_with_words(), changed = key_with_words();
    if (!is_branch && random_.chance(0.9))
      return write_.push_back({Verb::at_most, guarded, {}, offset(), std::int64_t{1} << 52});
    const std::size_t branch = write_.size();
    if (is_branch) write_.push_back({.verb = Verb::branch});
    const auto since = static_cast<std::int64_t>(last_.value - random_.below(any({3, 100, 5000})));
    write_.push_back(any<Clause>({{Verb::at_most, guarded, {}, offset(), small()},
                                  {Verb::at_least, guarded, {}, offset(), small()},
                                  {Verb::load, limit, {}, offset()},
                                  {Verb::equals, guarded, bytes(1 + random_.below(8)), offset()},
                                  {Verb::unchanged, guarded, {}, 0, since},
                                  {Verb::recent, guarded, {}, offset(), small() + 300},
                                  {Verb::exists, key()},
                                  {Verb::absent, key()}}));
    if (write_.back().verb == Verb::load) write_.push_back({Verb::at_least_loaded, guarded, {}, offset()});
    if (!is_branch) return;
    random_.chance(phase_.moves) ? add_move() : write_.push_back({Verb::add, changed, {}, offset(), small()});
    write_[branch].number = static_cast<std::int64_t>(write_.size() - branch - 1);
  }

  void add_move() {
    const std::string_view name = key();
    if (!random_.chance(phase_.puts)) return write_.push_back({Verb::remove, name});
    const auto entry = table_.find({table::Space::user, name});
    if (entry && !entry->value.empty() && random_.chance(0.3)) {
      std::string edited(to_text(entry->value));
      edited[random_.below(edited.size()) / 8 * 8] ^= 1;
      return write_.push_back({Verb::put, name, keep(edited)});
    }
    const std::string_view text = value();
    if (random_.chance(0.75)) return write_.push_back({Verb::put, name, text});
    write_.push_back({Verb::set_default, name, text, 0, random_.chance(0.5) ? 0 : std::ssize(text)});
  }

  void add_change_of_a_word() {
    const std::string_view changed = key_with_words();
    if (random_.chance(0.1)) {
      const std::string_view source = key_with_words();
      write_.push_back({Verb::load, source, {}, offset()});
      write_.push_back({Verb::add_loaded, changed, {}, offset(), small() % 2});
    } else if (random_.chance(0.7)) {
      write_.push_back({Verb::add, changed, {}, offset(), small()});
    } else {
      write_.push_back({Verb::patch, changed, bytes(any({8, 8, 8, 1, 16})), offset()});
    }
  }

  void add_clauses() {
    std::size_t branches = 0, size = 0;
    for (auto left = 1 + random_.below(2 * phase_.clauses);
         left > 0 && size < 600'000 && write_.size() < 1000; --left) {
      const std::size_t first = write_.size();
      if (random_.chance(phase_.moves)) {
        add_move();
      } else if (random_.chance(phase_.guards)) {
        const bool is_branch = branches < kMaxBranches && random_.chance(0.6);
        branches += is_branch;
        add_guard(is_branch);
      } else {
        add_change_of_a_word();
      }
      for (const Clause& clause : std::span(write_).subspan(first))
        size += clause.key.size() + clause.bytes.size();
    }
  }

  bool may_forget() { return random_.chance(0.3) && forgets_++ < 8; }

  void add_request_about(std::string_view name, const NameState& state, Buffer& requests) {
    if (random_.chance(0.3)) return encode_last_once(name, requests);
    const auto request = static_cast<std::int64_t>(random_.below(state.last_request + 2));
    write_.push_back(may_forget() ? Clause{.verb = Verb::release, .key = name, .claim = state.claim}
                                  : any<Clause>({{.verb = Verb::claim, .key = name, .claim = kAnyClaim},
                                                 {.verb = Verb::receipt, .key = name, .number = request}}));
    encode_write(write_, requests);
  }

  void add_rare_clause(std::string_view own_name) {
    if (const std::string_view other = client(false); other != own_name && may_forget())
      return write_.push_back({Verb::forget, other});
    if (random_.chance(0.8)) return write_.push_back({Verb::remove, table::kImportKey});
    write_.push_back({Verb::put, table::kImportKey, "loading 0123456789ab prefix=6b3a333a 1"});
  }

  void add_write(MixedBatch& batch) {
    write_.clear();
    const std::string_view name = client(random_.chance(0.9));
    NameState& state = names_.try_emplace(name, OnceRecord::state(table_, name)).first->second;
    if (random_.chance(phase_.rare)) return add_request_about(name, state, batch.requests);
    if (random_.chance(phase_.onces)) {
      const bool is_copy = state.last_request > 0 && random_.chance(phase_.rare);
      state.last_request += !is_copy;
      write_.push_back({Verb::once, name, {}, 0, static_cast<std::int64_t>(state.last_request), state.claim});
    }
    if (batch.purpose == Purpose::writes) {
      add_clauses();
      if (random_.chance(phase_.rare)) add_rare_clause(name);
    }
    encode_write(write_, batch.requests);
  }

  void add_declaration(MixedBatch& batch) {
    const std::string entry =
        (known_->of_pattern("z:?") ? known_->without("z:?") : known_->with(layouts::test::layout("z:? INT")))
            .entry();
    write_ = {{Verb::put, layouts::kLayoutsKey, entry}};
    encode_write(write_, batch.requests);
  }

  Random random_;
  table::Table& table_;
  const std::uint64_t keys_ = any({50, 600, 3000, 20'000});
  const bool has_tides_ = random_.chance(0.4);
  const double calm_ = any({0.2, 0.9});
  std::string noise_ = std::string(270'000, '\0');  // Each of its words is a valid integer.
  Phase phase_{};
  std::size_t phases_ = 0, batches_ = 0;
  std::uint64_t origin_ = 0;
  std::shared_ptr<const layouts::Layouts> known_ = layouts::decode(std::nullopt);

  // Of the batch that is being made.
  Sequence last_;
  int forgets_ = 0;
  std::deque<std::string> texts_;
  std::map<std::string_view, NameState> names_;
  std::vector<Clause> write_;
};

}  // namespace tidecast::writes::test
