#include "sim/model.hpp"

#include <string>
#include <utility>

#include "layouts/test_layouts.hpp"

namespace tidecast::sim {
namespace {

using writes::GuardReason;
using writes::Status;
using writes::Verb;

GuardReason run_step(const Write::Step& step, Version& next) {
  Value& value = next.values[step.key];
  const std::int64_t number = step.value.number;
  switch (step.verb) {
    case Verb::put: value = {number, step.value.size, step.value.fill, next.sequence}; return {};
    case Verb::remove: value = {}; return {};
    case Verb::absent: return value.size ? GuardReason::exists : GuardReason::none;
    default: break;
  }
  if (!value.size) return GuardReason::missing;
  if (step.verb == Verb::at_most) return value.number <= number ? GuardReason::none : GuardReason::limit;
  if (step.verb == Verb::add) {
    value.number += number;
    value.written = next.sequence;
    return {};
  }
  const Sequence since{static_cast<std::uint64_t>(number)};
  if (since >= next.sequence) return GuardReason::future;
  if (next.skips(since)) return GuardReason::discarded;
  return value.written <= since ? GuardReason::none : GuardReason::changed;
}

}  // namespace

const layouts::Layouts& layout_list(std::size_t index) {
  static const std::array<layouts::Layouts, kLayoutLists> kLists{
      layouts::Layouts(), layouts::test::active({"z:? INT"}), layouts::test::active({"z:? INT", "y:? INT"})};
  return kLists[index];
}

bool Value::matches(std::optional<std::string_view> bytes) const {
  if (!bytes || size == 0) return !bytes && size == 0;
  if (bytes->size() != size || load<std::int64_t>(to_bytes(*bytes).data()) != number) return false;
  const std::string_view rest = bytes->substr(sizeof number, size - sizeof number - 1);
  return rest.front() == fill && rest.substr(1) == rest.substr(0, rest.size() - 1) && bytes->back() == fill;
}

void Write::encode(Buffer& requests) const {
  std::vector<writes::Clause> clauses;
  std::vector<std::string> values;
  values.reserve(steps.size());
  const std::string_view name = client == kReused      ? kReusedName
                                : client == kContested ? kContestedName
                                                       : kClients[client];
  if (is_forget) clauses.push_back({.verb = Verb::forget, .key = kReusedName});
  if (purpose == writes::Purpose::declaration) {
    const std::string& entry = values.emplace_back(layout_list((layouts + 1) % kLayoutLists).entry());
    clauses.push_back({.verb = Verb::put, .key = layouts::kLayoutsKey, .bytes = entry});
  }
  if (is_claim) clauses.push_back({.verb = Verb::claim, .key = name, .number = token, .claim = claim});
  if (request)
    clauses.push_back(
        {.verb = Verb::once, .key = name, .number = static_cast<std::int64_t>(request), .claim = claim});
  for (const auto& [verb, key, value] : steps) {
    if (verb == Verb::put) {
      values.emplace_back(to_text(bytes_of(value.number))).resize(value.size, value.fill);
      clauses.push_back({.verb = verb, .key = kKeys[key], .bytes = values.back()});
    } else {
      clauses.push_back({.verb = verb, .key = kKeys[key], .number = value.number});
    }
  }
  writes::encode_write(clauses, requests);
}

Version Version::child() {
  return {this,          depth + 1, epoch,        sequence, last_span, values,
          last_requests, claim,     reused_claim, {},       layouts,   moves};
}

bool Version::skips(Sequence number) const {
  for (const Version* span = last_span; span; span = span->parent->last_span) {
    if (span->parent->sequence < number && number < span->sequence) return true;
  }
  return false;
}

Version::Decision Version::decide(const Write& write) {
  if (write.purpose != writes::Purpose::writes && write.layouts != layouts)
    return {{.status = Status::other_layouts, .number = sequence.value}};
  if (write.purpose == writes::Purpose::question)
    return {{.status = Status::confirmed, .number = sequence.value}};
  const std::uint64_t last = last_requests[write.client];
  const bool is_holder = write.token != 0 && write.token == claim.token;
  if (write.client == kContested && write.claim != claim.number) {
    if (is_holder) return {{.status = Status::done, .number = claim.number}};
    if (write.is_claim && claim.first <= write.claim && write.claim < claim.number)
      return {{.status = Status::fenced, .number = claim.number}};
    const Decision in_doubt{{.status = Status::fenced_in_doubt, .number = claim.number}};
    if (write.is_claim || claim.number == 0 || write.claim != claim.previous) return in_doubt;
    if (write.request > claim.inherited)
      return write.claim == 0 ? in_doubt : Decision{{.status = Status::fenced, .number = claim.number}};
  }
  if (write.client == kReused && !write.is_forget && write.claim != reused_claim)
    return {{.status = Status::fenced_in_doubt, .number = reused_claim}};
  if (write.request > last + 1) return {{.status = Status::out_of_order, .number = last + 1}};
  if (write.request != 0 && write.request <= last) {
    const Version* first = this;
    while (first->parent->last_requests[write.client] >= write.request) first = first->parent;
    return {first->outcome};
  }

  Version next = child();
  next.sequence = sequence.next();
  next.outcome = {.status = Status::done, .number = next.sequence.value};
  if (write.is_claim && write.client == kReused) {
    next.reused_claim = next.sequence.value;
  } else if (write.is_claim) {
    if (!is_holder) next.claim = {0, claim.number, last, write.token, next.sequence.value};
    next.claim.number = next.sequence.value;
  }
  if (write.purpose == writes::Purpose::declaration) {
    next.layouts = (layouts + 1) % kLayoutLists;
    next.outcome.status = Status::confirmed;
  }
  if (write.is_forget) next.reused_claim = next.last_requests[kReused] = 0;
  std::uint16_t clause = write.request ? 1 : 0;
  for (const Write::Step& step : write.steps) {
    if (const GuardReason reason = run_step(step, next); reason != GuardReason::none) {
      next.outcome = {Status::guard, reason, clause};
      if (!write.request) return {next.outcome};
      next.values = values;
      break;
    }
    clause++;
  }
  if (write.request) next.last_requests[write.client] = write.request;
  return {next.outcome, next};
}

}  // namespace tidecast::sim
