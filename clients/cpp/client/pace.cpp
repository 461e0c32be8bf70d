#include "client/pace.hpp"

#include <algorithm>

namespace tidecast::client {
namespace {

// A node that is reading old log may be waiting for its disk, and no other would be quicker.
constexpr int kPatienceForHistory = 8;
constexpr Duration kJitter = 100ms;
constexpr Duration kLeastSpan = 500ms;
// TCP needs six to open its window for the largest reply.
constexpr int kRoundTripsPerSpan = 8;

}  // namespace

Duration Pace::silence_limit() const {
  return terms_.wait +
         allowance(terms_.patience * (is_at_tail_ ? 1 : kPatienceForHistory), terms_.round_trip);
}

Duration Pace::longest_span() const {
  return terms_.tolerance * (kLeastSpan + kRoundTripsPerSpan * terms_.round_trip);
}

void Pace::count_wait(Instant now) {
  if (looked_) waited_ += std::min(now - *looked_, kLongestLook);
  looked_ = now;
}

void Pace::on_look(Instant now, bool has_news) {
  count_wait(now);
  if (has_news) {
    heard_ = now;
    first_byte_ = first_byte_.value_or(waited_);
    if (waited_ - *first_byte_ >= longest_span()) verdict_ = Verdict::slow;
  } else if (now - heard_ >= silence_limit()) {
    verdict_ = Verdict::dead;
  }
}

void Pace::on_reply(Instant now, const Progress& progress) {
  count_wait(now);
  judge_speed(now, progress);

  const bool is_healthy = progress.backlog && (progress.has_moved || progress.backlog == 0U);
  stalled_ = is_healthy ? Duration{} : stalled_ + waited_;
  const Duration longest_stall = progress.backlog ? kLongestAcknowledgement : kLeastPatience;
  if (stalled_ >= terms_.tolerance * allowance(longest_stall, terms_.round_trip)) verdict_ = Verdict::behind;

  is_at_tail_ = progress.is_at_tail;
  if (is_at_tail_) terms_.patience = kLeastPatience;
  heard_ = now;
  looked_.reset();
  waited_ = {};
  first_byte_.reset();
}

// A node is slow if the feed mostly waits for it, and yet neither keeps up nor gains.
void Pace::judge_speed(Instant now, const Progress& progress) {
  const bool is_prompt = waited_ <= terms_.wait + allowance(kJitter, terms_.round_trip);
  const bool keeps_up = is_prompt && (progress.is_at_tail || !progress.is_large);
  if (!keeps_up && span_.backlog && progress.backlog) {
    span_.waited += waited_;
    if (span_.waited < longest_span()) return;
    const bool gains = !progress.is_at_tail && *progress.backlog < *span_.backlog;
    const bool has_arrived = progress.is_at_tail && !is_at_tail_;
    if (!gains && !has_arrived && 2 * span_.waited > now - span_.began) verdict_ = Verdict::slow;
  }
  span_ = {.began = now, .backlog = progress.backlog};
}

}  // namespace tidecast::client
