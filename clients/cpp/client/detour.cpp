#include "client/detour.hpp"

namespace tidecast::client {

Reading Detour::ask_any(Scratch& scratch) {
  std::optional<Neighbours::Loan> loan = neighbours_->borrow(book_, scratch.pattern);
  if (!loan) return kUnreachable;
  horizon_ = loan->horizon();
  const auto on_silence = [&](Duration) {
    const Duration left = deadline_ - Clock::now();
    if (left <= Duration{}) throw ConnectionLost("the read's time is up");
    return left;
  };
  try {
    Connection& connection = loan->connection();
    connection.set_timeout(longest_silence_);
    queue(connection, scratch);
    std::string reason;
    Reading answer = hear(connection, scratch, reason, [] {}, std::cref(on_silence));
    const bool has_failed =
        is_lag(answer) || answer.refusal == Refusal::no_index || answer.age_us > max_age_us_;
    if (!scratch.pattern.empty() && (answer || answer.refusal == Refusal::no_index))
      loan->on_find(scratch.pattern, static_cast<bool>(answer));
    has_failed ? loan->on_refused() : loan->on_served();
    if (!answer) answer.reason = scratch.reason.copy_text(answer.reason);
    return answer;
  } catch (const Forbidden&) {
    if (scratch.batch) loan->on_refused();  // Otherwise replies may be left.
  } catch (const Error&) {                  // NOLINT(bugprone-empty-catch): the loan drops the connection.
  }
  return kUnreachable;
}

}  // namespace tidecast::client
