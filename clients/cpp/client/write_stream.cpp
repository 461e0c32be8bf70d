#include "client/write_stream.hpp"

#include "tidecast/client.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kLongestWait = 50ms;  // Between looks at the stop token.
// A program that seldom polls may not have given any node the time to answer, so the last call waits.
constexpr Duration kLastChance = 250ms;

const char* word_for(FeedBroken::Cause cause) {
  using enum FeedBroken::Cause;
  return cause == gone ? "gone" : cause == other_book ? "other_book" : "discarded";
}

}  // namespace

WriteStream::WriteStream(Origin origin, const std::optional<Cursor>& start, const FeedOptions& options)
    : origin_(std::move(origin)),
      feed_(*origin_.cluster, start ? to_string(*start) : "NOW", options),
      most_silence_(origin_.timeout),
      cursor_(start.value_or(Cursor{})),
      time_(options.time) {
  while (!fetch(Deadline())) continue;
  most_silence_ += 2 * options.wait;  // Nodes hold every request but the first.
  first_server_ = feed_.server();
  // The reply does not say where it began, so "now" is where it ends.
  while (!start && !is_drained()) pop();
}

bool WriteStream::fetch(const Deadline& deadline) {
  if (failure_) std::rethrow_exception(failure_);
  const Instant began = Clock::now();
  silent_since_ = silent_since_.value_or(began);
  const Duration last_chance = std::min(kLastChance, origin_.timeout / 2);
  const bool is_last = began - *silent_since_ >= most_silence_ - last_chance;
  std::optional<Bytes> packed;
  try {
    packed = feed_.next(began + (is_last ? last_chance : std::min(deadline.left(), kLongestWait)));
    if (packed) unpack(*packed);
  } catch (const FeedBroken& broken) {
    failure_ = std::make_exception_ptr(tidecast::FeedBroken(word_for(broken.cause), broken.what()));
    std::rethrow_exception(failure_);
  } catch (...) {
    if (packed) failure_ = std::current_exception();
    taken_ = reply_->writes.size();
    throw;
  }
  if (packed) {
    silent_since_.reset();
    taken_ = 0;
    server_ = feed_.server();
    asked_at_ = began;
    if (is_drained()) reach_end_of_reply();
    return true;
  }
  if (!is_last && !origin_.stop.stop_requested()) return false;
  silent_since_.reset();
  throw Unavailable("no node gives the feed: " + feed_.trouble());
}

void WriteStream::unpack(Bytes packed) {
  if (std::exchange(is_held_, false)) reply_.swap(held_);
  reply_->bytes.assign(packed.begin(), packed.end());
  reply_->unpack(reply_->bytes, cursor_.sequence, feed_.cursor());
}

void WriteStream::reach_end_of_reply() {
  cursor_ = feed_.cursor();
  time_ = feed_.time();
  fresh_as_of_ = feed_.fresh_as_of();
}

}  // namespace tidecast::client
