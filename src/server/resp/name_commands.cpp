// Commands about a client's name: who holds it, and what became of its requests.
#include "resp/session.hpp"

namespace tidecast::resp {

Wait Session::submit_for_name(const writes::Clause& clause) {
  check_key(clause.key);
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  context_.submitter.add(writer_, [&](Buffer& requests) { writes::encode_write({&clause, 1}, requests); });
  clause.verb == writes::Verb::receipt ? replies_.await_answer() : replies_.await();
  return Wait::nothing;
}

Wait Session::claim(Words words) {
  const std::uint64_t from = words.size() == 2 ? writes::kAnyClaim : to_claim(words[2]);
  return submit_for_name({.verb = writes::Verb::claim, .key = words[1], .claim = from});
}

Wait Session::release(Words words) {
  return submit_for_name({.verb = writes::Verb::release, .key = words[1], .claim = to_claim(words[2])});
}

Wait Session::receipt(Words words) {
  const std::int64_t request = to_number(words[2], "a request number", 1, kMaxSequence);
  return submit_for_name({.verb = writes::Verb::receipt, .key = words[1], .number = request});
}

}  // namespace tidecast::resp
