#include "resp/branches.hpp"

#include "base/error.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {
namespace {

using writes::EncodedClause;
using writes::Verb;

bool is_change(Verb verb) { return writes::may_change(verb) || verb == Verb::forget; }
bool is_guard(Verb verb) { return writes::names_key(verb) && !is_change(verb); }

// Goes through a write by the clauses that its client counts.
class Walk {
 public:
  explicit Walk(Bytes clauses) : at_(clauses.data()), end_(at_ + clauses.size()) {}

  bool is_at_end() const { return at_ == end_; }
  const std::byte* at() const { return at_; }
  std::int64_t steps() const { return steps_; }

  // Returns the verb that says what it does. An IF is taken without its guard.
  Verb take() {
    Verb verb = step();
    while (verb == Verb::load || verb == Verb::load_divisor) verb = step();
    while (!is_at_end() && EncodedClause(at_).verb() == Verb::patch &&
           EncodedClause(at_).number() == writes::kFurtherField)
      step();
    return verb;
  }

 private:
  Verb step() {
    const EncodedClause clause(at_);
    at_ = clause.end();
    ++steps_;
    return clause.verb();
  }

  const std::byte *at_, *end_;
  std::int64_t steps_ = 0;
};

}  // namespace

void resolve_branches(MutableBytes clauses) {
  for (Walk walk(clauses); !walk.is_at_end();) {
    const EncodedClause branch(walk.at());
    if (walk.take() != Verb::branch) continue;
    const std::int64_t count = branch.number(), before = walk.steps();
    if (walk.is_at_end() || !is_guard(walk.take()))
      fail("ERR IF {} must be followed by a guard, as in IF 1 EXISTS order:7 REMOVE order:7", count);
    for (std::int64_t taken = 0; taken < count; ++taken) {
      if (walk.is_at_end()) fail("ERR IF {} has only {} clauses after its guard", count, taken);
      if (!is_change(walk.take()))
        fail("ERR IF {} reaches a guard or another IF, but it may skip only changes", count);
    }
    store_at(&clauses[branch.start() - clauses.data() + offsetof(writes::ClauseHead, number)],
             walk.steps() - before);
  }
}

}  // namespace tidecast::resp
