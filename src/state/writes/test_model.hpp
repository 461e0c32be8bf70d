// For this layer's tests: the meaning of each clause, written as plainly as possible.
#pragma once

#include <map>
#include <set>
#include <sstream>

#include "base/integer.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {

class Model {
 public:
  struct Value {
    std::string bytes;
    std::uint64_t written = 0;
  };

  explicit Model(std::uint64_t capacity) : room_(capacity) {}

  const std::map<std::string, Value>& values() const { return state_.values; }
  std::uint64_t last() const { return last_; }
  std::uint64_t used() const { return state_.used(); }
  std::size_t names() const { return state_.clients.size(); }
  NameState name(std::string_view client) const {
    const auto found = state_.clients.find(std::string(client));
    return found == state_.clients.end() ? NameState{} : found->second;
  }
  std::uint64_t last_once(std::string_view client) const { return name(client).last_request; }

  // The explanations that the log must hold, by their writes' numbers.
  const std::map<std::uint64_t, std::string>& explanations() const { return explanations_; }
  static std::string as_text(const Explanation& explanation) {
    const auto& [place, found, bound, has_numbers, bound_place] = explanation;
    return fmt::format("{} at {} has {} and not {}, as numbers {}, from {} at {}", place.key,
                       place.offset.value_or(-1), found, bound, has_numbers,
                       bound_place ? bound_place->key : "none",
                       bound_place ? bound_place->offset.value_or(-1) : 0);
  }

  void open(std::uint64_t numbers) {
    for (std::uint64_t i = 1; i < numbers; ++i) discarded_.insert(last_ + i);
    last_ += numbers;
  }

  Outcome write(const Clauses& clauses) {
    if (!clauses.empty() && clauses[0].verb >= Verb::claim) return run_on_name(clauses[0]);
    const bool has_once = !clauses.empty() && clauses[0].verb == Verb::once;
    const std::string client(has_once ? clauses[0].key : "");
    const std::int64_t request = has_once ? clauses[0].number : 0;
    const auto expected = static_cast<std::int64_t>(last_once(client) + 1);
    if (const NameState held = name(client); has_once && clauses[0].claim != held.claim) {
      if (held.claim == 0 || clauses[0].claim != held.tenure.predecessor.claim)
        return fenced_in_doubt(held.claim);
      if (static_cast<std::uint64_t>(request) > held.tenure.predecessor.last_request)
        return clauses[0].claim == 0 ? fenced_in_doubt(held.claim) : fenced(held.claim);
    }
    if (has_once && (request < 1 || request > expected)) return out_of_order(expected);
    if (has_once && request < expected) {
      const Answer& answer = answers_.at({client, request});
      if (answer.body == describe(clauses)) return answer.outcome;
      const std::uint64_t holder = name(client).claim;
      return clauses[0].claim == 0 && holder != 0 ? fenced_in_doubt(holder)
                                                  : Outcome{.status = Status::different_body};
    }

    State after = state_;
    Outcome outcome = done(last_ + 1);
    std::string explanation;
    std::size_t branches = 0, branch_end = 0, skip_end = 0;
    for (std::size_t i = 0, index = 0; i < clauses.size() && outcome.status == Status::done; ++i) {
      const Verb verb = clauses[i].verb;
      const std::uint64_t before = after.used();
      const GuardReason reason =
          i < skip_end || verb == Verb::branch ? GuardReason::none : run(clauses[i], after);
      if (after.used() > std::max(before, room_.values)) return kFull;
      if (verb == Verb::branch) {
        ++branches;
        branch_end = i + 1 + clauses[i].number;
      } else if (i < branch_end && reason != GuardReason::none && reason == plain_no_of(verb)) {
        outcome.skipped |= 1 << (branches - 1);
        skip_end = branch_end;
      } else if (reason != GuardReason::none) {
        outcome = guard(index, reason);
        explanation = explain(std::span(clauses).first(i + 1), reason, after);
      }
      if (!is_prefix(verb)) ++index;
    }
    if (outcome.status == Status::guard) {
      if (!has_once) return outcome;
      after = state_;
    }
    if (has_once) {
      const std::uint64_t before = after.used();
      after.clients[client].last_request = request;
      const std::uint64_t room = std::max(limit_for(client), before < used() ? room_.removing_names : 0);
      if (after.used() > std::max({before, used(), room})) return kFull;
      answers_[{client, request}] = {describe(clauses), outcome};
      if (outcome.status == Status::guard) explanations_[last_ + 1] = explanation;
    }
    state_ = after;
    ++last_;
    return outcome;
  }

 private:
  struct State {
    std::map<std::string, Value> values;
    std::map<std::string, NameState> clients;
    std::map<std::string, std::uint64_t> last_claims;  // Of forgotten names.
    std::int64_t loaded = 0, divisor = 1;

    void forget(const std::string& client) {
      if (const auto gone = clients.extract(client)) last_claims[client] = gone.mapped().claim;
    }

    std::uint64_t used() const {
      std::uint64_t sum = 0;
      for (const auto& [key, value] : values) sum += table::Table::cost(key.size(), value.bytes.size());
      for (const auto& [client, state] : clients) sum += OnceRecord::cost(client, state);
      std::set<std::string> marks;
      for (const auto& [client, claim] : last_claims)
        marks.emplace(OnceRecord(client, false).mark_name().key().bytes);
      return sum + marks.size() * kMarkCost;
    }
  };
  struct Answer {
    std::string body;
    Outcome outcome;
  };

  std::uint64_t limit_for(const std::string& client) const {
    return state_.clients.contains(client) ? room_.known_names : room_.new_names;
  }

  // A claim or a release.
  Outcome run_on_name(const Clause& clause) {
    const std::string client(clause.key);
    const NameState held = name(client);
    const auto token = static_cast<std::uint64_t>(clause.number);
    const bool is_holder = token != 0 && token == held.tenure.token;
    const std::uint64_t first = held.tenure.first_claim != 0 ? held.tenure.first_claim : held.claim;
    if (clause.verb == Verb::release && !held.is_known()) return done(last_);
    if (clause.claim != held.claim && clause.claim != kAnyClaim) {
      if (is_holder) return done(held.claim);
      const auto last = state_.last_claims.find(client);
      if (held.claim == 0 && last != state_.last_claims.end() && last->second == clause.claim)
        return fenced(0);
      return first <= clause.claim && clause.claim < held.claim ? fenced(held.claim)
                                                                : fenced_in_doubt(held.claim);
    }
    State after = state_;
    after.clients[client] = {held.last_request, last_ + 1, {{held.claim, held.last_request}, token}};
    if (is_holder) after.clients[client].tenure = {held.tenure.predecessor, token, first};
    if (clause.verb == Verb::release) after.forget(client);
    if (after.used() > std::max(used(), limit_for(client))) return kFull;
    state_ = after;
    return done(++last_);
  }

  static std::string describe(const Clauses& clauses) {
    std::ostringstream text;
    for (const Clause& clause : clauses) {
      text << static_cast<int>(clause.verb) << ' ' << clause.key << ' ' << clause.bytes << ' '
           << clause.offset << ' ' << clause.number << ';';
    }
    return text.str();
  }

  // The one way in which that guard may fail in an IF, and the write go on.
  static GuardReason plain_no_of(Verb verb) {
    switch (verb) {
      case Verb::at_most:
      case Verb::at_least:
      case Verb::at_most_loaded:
      case Verb::at_least_loaded:
      case Verb::recent: return GuardReason::limit;
      case Verb::equals: return GuardReason::differs;
      case Verb::unchanged: return GuardReason::changed;
      case Verb::absent: return GuardReason::exists;
      case Verb::exists: return GuardReason::missing;
      default: return GuardReason::none;
    }
  }

  // For the last of these clauses.
  static std::string explain(std::span<const Clause> clauses, GuardReason reason, const State& state) {
    const Clause& clause = clauses.back();
    if (reason == GuardReason::missing || reason == GuardReason::exists) return as_text({{clause.key}});
    const Value& value = state.values.at(std::string(clause.key));
    const auto word = [](const auto& number) { return to_text(bytes_of(number)); };
    if (reason == GuardReason::changed)
      return as_text({{clause.key}, word(value.written), word(clause.number), true});
    if (clause.verb == Verb::unchanged) return as_text({{clause.key}});
    const Explanation::Place place{clause.key, clause.offset};
    if (reason == GuardReason::differs) {
      const std::string found = value.bytes.substr(clause.offset, clause.bytes.size());
      const std::uint32_t start = found.substr(0, 32) == clause.bytes.substr(0, 32) ? 32 : 0;
      return as_text(
          {{clause.key, clause.offset + start}, found.substr(start, 32), clause.bytes.substr(start, 32)});
    }
    if (reason != GuardReason::limit && reason != GuardReason::future) return as_text({place});
    const std::string found = value.bytes.substr(clause.offset, 8);
    if (clause.verb == Verb::recent)
      return as_text(
          {place, found,
           word(reason == GuardReason::future ? kNowUs + kDateToleranceUs : kNowUs - clause.number), true});
    if (clause.verb < Verb::load) return as_text({place, found, word(clause.number), true});
    const Clause& bound = clauses[clauses.size() - 2];
    return as_text({place, found, word(state.loaded), true, Explanation::Place{bound.key, bound.offset}});
  }

  GuardReason run(const Clause& clause, State& state) const {
    const std::string key(clause.key);
    const bool exists = state.values.contains(key);
    if (clause.verb == Verb::put || (clause.verb == Verb::set_default && !exists)) {
      state.values[key] = {std::string(clause.bytes), last_ + 1};
    }
    if (clause.verb == Verb::set_default && std::ssize(state.values[key].bytes) < clause.number) {
      Value& value = state.values[key];
      value = {value.bytes + std::string(clause.bytes.substr(value.bytes.size())), last_ + 1};
    }
    if (clause.verb == Verb::remove) state.values.erase(key);
    if (clause.verb == Verb::forget) state.forget(key);
    if (clause.verb == Verb::absent && exists) return GuardReason::exists;
    if (clause.verb < Verb::patch || clause.verb == Verb::absent || names_client(clause.verb))
      return GuardReason::none;
    if (clause.verb == Verb::exists && exists) return GuardReason::none;
    return exists ? run_on_value(clause, state.values[key], state) : GuardReason::missing;
  }

  static bool holds(const Clause& clause, std::int64_t number, std::int64_t loaded) {
    if (clause.verb == Verb::at_most) return number <= clause.number;
    if (clause.verb == Verb::at_least) return number >= clause.number;
    if (clause.verb == Verb::at_most_loaded) return number <= loaded;
    if (clause.verb == Verb::at_least_loaded) return number >= loaded;
    if (clause.verb == Verb::recent) return kNowUs - number <= clause.number;
    return true;
  }

  GuardReason run_on_value(const Clause& clause, Value& value, State& state) const {
    if (clause.verb == Verb::unchanged) {
      if (clause.number > static_cast<std::int64_t>(last_)) return GuardReason::future;
      if (discarded_.contains(clause.number)) return GuardReason::discarded;
      return static_cast<std::int64_t>(value.written) <= clause.number ? GuardReason::none
                                                                       : GuardReason::changed;
    }
    const std::size_t size =
        clause.verb == Verb::patch || clause.verb == Verb::equals ? clause.bytes.size() : 8;
    if (clause.offset + size > value.bytes.size()) return GuardReason::range;
    std::string bytes(clause.bytes);
    if (clause.verb == Verb::equals)
      return value.bytes.substr(clause.offset, size) == bytes ? GuardReason::none : GuardReason::differs;
    if (clause.verb != Verb::patch) {
      const auto number = load<std::int64_t>(to_bytes(value.bytes).data() + clause.offset);
      if (!is_integer(number)) return GuardReason::text;
      if (clause.verb == Verb::load) std::tie(state.loaded, state.divisor) = std::pair(number, 1);
      if (clause.verb == Verb::load_divisor) state.divisor = number;
      if (clause.verb == Verb::load_divisor && number == 0) return GuardReason::zero_divisor;
      if (clause.verb == Verb::recent && number - kNowUs > kDateToleranceUs) return GuardReason::future;
      if (!may_change(clause.verb))
        return holds(clause, number, state.loaded) ? GuardReason::none : GuardReason::limit;
      const __int128_t sum =
          number + (clause.verb == Verb::add ? clause.number
                                             : __int128_t{state.loaded} * clause.number / state.divisor);
      if (sum != static_cast<std::int64_t>(sum)) return GuardReason::overflow;
      if (!is_integer(static_cast<std::int64_t>(sum))) return GuardReason::overflow;
      bytes = to_text(bytes_of(static_cast<std::int64_t>(sum)));
    }
    value.bytes.replace(clause.offset, size, bytes);
    value.written = last_ + 1;
    return GuardReason::none;
  }

  Room room_;
  State state_;
  std::map<std::pair<std::string, std::int64_t>, Answer> answers_;
  std::map<std::uint64_t, std::string> explanations_;
  std::set<std::int64_t> discarded_;
  std::uint64_t last_ = 0;
};

}  // namespace tidecast::writes::test
