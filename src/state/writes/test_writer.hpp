#pragma once

#include "base/random.hpp"
#include "writes/test_model.hpp"

namespace tidecast::writes::test {

// Makes writes that suit the model's state often enough to succeed. Each seed has its own mix.
class Writer {
 public:
  // From this seed on, writes also have ADDKEY, IF, EXISTS and RECENT.
  static constexpr int kFirstComputingSeed = 2016;

  explicit Writer(std::uint64_t seed, std::uint64_t most_keys = 12, double claims = 0.03)
      : random_(seed),
        keys_(1 + random_.below(most_keys)),
        claims_(claims),
        largest_(random_.chance(0.15) ? 20'000 : 300),
        structural_(random_.chance(0.5) ? 0.02 : 0.4),
        is_crowded_(seed % 1000 >= 16),
        computes_(seed >= kFirstComputingSeed) {}

  std::string_view client() {
    return keep(random_.chance(0.1) ? "" : "client" + std::to_string(random_.below(2)));
  }

  Clauses next(const Model& model) {
    if (!sent_.empty() && random_.chance(0.05)) return sent_[random_.below(sent_.size())];
    if (random_.chance(claims_)) {
      const std::string_view name = client();
      const std::uint64_t held = model.name(name).claim;
      const auto token = static_cast<std::int64_t>(random_.below(3));
      return sent_.emplace_back(1, random_.chance(0.2) ? release(name, held) : claim(name, held, token));
    }
    Clauses clauses;
    if (random_.chance(0.6)) {
      const std::string_view name = client();
      const auto slip = static_cast<std::int64_t>(random_.chance(0.03) ? random_.below(7) : 3) - 3;
      clauses.push_back(
          once(name, static_cast<std::int64_t>(model.last_once(name)) + 1 + slip, model.name(name).claim));
    }
    for (std::uint64_t n = random_.chance(0.5) ? 1 : random_.below(6); n != 0; --n) {
      if (computes_ && random_.chance(0.6)) {
        random_.chance(0.7) ? add_branch(model, clauses) : add_product(clauses);
      } else if (random_.chance(0.07)) {
        clauses.push_back(on_number(Verb::load, model));
        clauses.push_back(
            on_number(random_.chance(0.5) ? Verb::at_most_loaded : Verb::at_least_loaded, model));
      } else {
        clauses.push_back(clause(model));
      }
    }
    std::erase_if(clauses, [first = clauses.empty() ? Clause{} : clauses.front()](const Clause& each) {
      return first.verb == Verb::once && each.verb == Verb::forget && each.key == first.key;
    });
    sent_.push_back(clauses);
    return clauses;
  }

 private:
  std::string_view keep(std::string text) { return texts_.emplace_back(std::move(text)); }

  // It is an integer more often than on_number()'s.
  Clause on_word(Verb verb, std::int64_t number = 0) {
    return {verb, key(), {}, static_cast<std::uint32_t>(8 * random_.below(2)), number};
  }

  void add_product(Clauses& clauses) {
    clauses.push_back(on_word(Verb::load));
    if (random_.chance(0.5)) clauses.push_back(on_word(Verb::load_divisor));
    const auto times = static_cast<std::int64_t>(random_.next()) >> (random_.chance(0.2) ? 11 : 59);
    clauses.push_back(on_word(Verb::add_loaded, times));
  }

  void add_branch(const Model& model, Clauses& clauses) {
    const auto clause_that = [&](bool changes) {
      for (;;) {
        const Clause drawn = clause(model);
        if (drawn.verb != Verb::forget && may_change(drawn.verb) == changes) return drawn;
      }
    };
    const auto small = [&] { return static_cast<std::int64_t>(random_.below(1000)) - 500; };
    Clauses steps;
    switch (random_.below(6)) {
      case 0: steps = {exists(key())}; break;
      case 1: steps = {absent(key())}; break;
      case 2: steps = {on_word(Verb::recent, small() + 500)}; break;
      case 3: steps = {on_word(Verb::load), on_word(Verb::at_least_loaded)}; break;
      default: steps = {clause_that(false)};
    }
    const bool is_bare = random_.chance(0.15);
    for (std::uint64_t n = is_bare ? 0 : 1 + random_.below(3); n != 0; --n) {
      if (random_.chance(0.3)) {
        add_product(steps);
      } else if (random_.chance(0.3)) {
        const std::array record{small(), small()};
        steps.push_back({random_.chance(0.5) ? Verb::put : Verb::set_default, key(),
                         keep(std::string(to_text(bytes_of(record))))});
      } else {
        steps.push_back(clause_that(true));
      }
    }
    if (!is_bare) clauses.push_back(branch(std::ssize(steps)));
    clauses.insert(clauses.end(), steps.begin(), steps.end());
    // A repeat is idle only if the first was not skipped.
    if (!is_bare && steps.back().verb <= Verb::remove && random_.chance(0.3)) clauses.push_back(steps.back());
  }

  std::string bytes(std::size_t size) {
    std::string text(size, 0);
    const double zeros = random_.chance(0.7) ? 0.9 : 0;  // Few random bytes are an integer.
    for (char& byte : text) byte = static_cast<char>(random_.chance(zeros) ? 0 : random_.next());
    return text;
  }

  // Sizes lie on both sides of the longest short key.
  std::string_view key() {
    const std::uint64_t index = random_.below(keys_);
    constexpr std::array<std::size_t, 6> kSizes{14, 3, 62, 63, 64, kMaxKeyBytes};
    return keep(std::string(index == 1 ? 0 : kSizes[index % kSizes.size()], static_cast<char>('a' + index)));
  }

  Clause clause(const Model& model) {
    const std::string_view name = key();
    const auto found = model.values().find(std::string(name));
    const bool exists = found != model.values().end();
    if (random_.chance(exists ? structural_ : 0.7)) {
      switch (random_.below(7)) {
        case 0: return remove(name);
        case 1: return absent(name);
        case 2: return random_.chance(0.2) ? forget(client()) : remove(name);
        case 3: return any_default(name, keep(bytes(random_.below(largest_))));
        default: return put(name, keep(bytes(random_.chance(0.1) ? 0 : random_.below(largest_))));
      }
    }
    return on_value(name, exists ? found->second.bytes : "", model.last());
  }

  // Some lengthen a shorter value, and some only a much shorter one.
  static Clause any_default(std::string_view name, std::string_view value) {
    const std::int64_t size = std::ssize(value);
    return {Verb::set_default, name, value, 0,
            std::array<std::int64_t, 4>{0, size, size, size / 2}[size % 4]};
  }

  // Few offsets, so that an integer is often compared with itself.
  Clause on_number(Verb verb, const Model& model) {
    const std::string_view name = key();
    const auto found = model.values().find(std::string(name));
    const std::size_t size = found == model.values().end() ? 0 : found->second.bytes.size();
    return {verb, name, {}, static_cast<std::uint32_t>(random_.chance(0.6) ? 0 : random_.below(size + 1))};
  }

  Clause on_value(std::string_view name, std::string value, std::uint64_t last) {
    const auto offset =
        static_cast<std::uint32_t>(is_crowded_ ? 4 * random_.below(4) : random_.below(value.size() + 2));
    const auto number = offset + 8 <= value.size() ? load<std::int64_t>(to_bytes(value).data() + offset) : 0;
    const std::int64_t near = number ^ static_cast<std::int64_t>(random_.chance(0.3));
    switch (random_.below(11)) {
      case 6:
        return equals(
            name, offset,
            keep(random_.chance(0.7) && offset <= value.size() ? value.substr(offset, random_.below(20))
                                                               : bytes(random_.below(3))));
      case 0: return add(name, offset, static_cast<std::int64_t>(random_.next()) >> 10);
      case 1: return add(name, offset, static_cast<std::int64_t>(random_.below(1000)) - 500);
      case 2: return at_most(name, offset, near);
      case 3: return at_least(name, offset, near);
      case 4: return unchanged(name, static_cast<std::int64_t>(last + 1 - random_.below(12)));
      case 5:
        for (std::uint64_t n = value.empty() ? 0 : random_.below(5); n != 0; --n)
          ++value[random_.below(value.size())];
        return put(name, keep(value));
      default: return patch(name, offset, keep(bytes(random_.below(random_.chance(0.05) ? 400 : 12))));
    }
  }

  Random random_;
  std::uint64_t keys_;
  double claims_;
  std::size_t largest_;
  double structural_;
  bool is_crowded_;  // The clauses of a batch often name the same bytes, or some of them.
  bool computes_;
  std::deque<std::string> texts_;
  std::vector<Clauses> sent_;
};

inline void expect_state(const table::Table& table, const Model& model) {
  ASSERT_EQ(table.applied().value, model.last());
  ASSERT_EQ(table.keys(), model.values().size());
  ASSERT_EQ(table.used(), model.used());
  ASSERT_EQ(table.totals().once_names, model.names());
  for (const auto& [key, value] : model.values()) {
    const auto entry = table.find({table::Space::user, key});
    ASSERT_TRUE(entry);
    ASSERT_EQ(to_text(entry->value), value.bytes);
    ASSERT_EQ(entry->written.value, value.written);
  }
}

}  // namespace tidecast::writes::test
