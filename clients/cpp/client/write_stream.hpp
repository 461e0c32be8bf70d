#pragma once

#include <stop_token>

#include "client/feed.hpp"
#include "client/numbers_shown.hpp"
#include "client/packed.hpp"

namespace tidecast::client {

class Replicas;

// Where feeds and mirrors come from.
struct Origin {
  std::shared_ptr<Cluster> cluster;
  Duration timeout;      // For some node to answer.
  std::stop_token stop;  // Ends long waits, with Unavailable.
  std::shared_ptr<NumbersShown> shown{};
  std::shared_ptr<Replicas> replicas{};
};

// It counts from the first look at it, so a write that has already come costs no reading of the clock.
class Deadline {
 public:
  // "For ever" would overflow the clock.
  explicit Deadline(std::chrono::microseconds timeout = std::chrono::microseconds::max())
      : timeout_(std::clamp<std::chrono::microseconds>(timeout, 0us, std::chrono::years(100))) {}

  Duration left() const {
    const Instant now = Clock::now();
    if (!end_) end_ = now + timeout_;
    return *end_ - now;
  }

 private:
  Duration timeout_;
  mutable std::optional<Instant> end_;
};

// A Feed's writes one at a time, and its failures as the library's users know them. For one thread.
class WriteStream {
 public:
  // Waits until a node has vouched that `start` is acknowledged. Without one, it starts now.
  WriteStream(Origin origin, const std::optional<Cursor>& start, const FeedOptions& options);

  // The next write, or null if none has come by `deadline`. It also returns after each reply that has none,
  // since the cursor or the freshness may have moved. Any earlier write's views end here, unless it is held.
  const Event<Change>* peek(const Deadline& deadline) {
    if (is_drained()) fetch(deadline);
    return is_drained() ? nullptr : &reply_->writes[taken_];
  }
  // Moves past that write.
  void pop() {
    cursor_.sequence = {reply_->writes[taken_].sequence};
    time_ = {feed_.time().cluster, reply_->writes[taken_++].unix_us};
    if (is_drained()) reach_end_of_reply();
  }
  // Keeps the views of the write that peek() gave last, until the next call of this.
  void hold() { is_held_ = true; }
  // Whether peek() would have to ask a node.
  bool is_drained() const { return taken_ == reply_->writes.size(); }
  // Of the last reply, so also of writes that follow.
  std::span<const Change> changes() const { return reply_->changes; }

  // These three cover only the writes that were popped.
  const Cursor& cursor() const { return cursor_; }
  const CursorTime& time() const { return time_; }
  Instant fresh_as_of() const { return fresh_as_of_; }
  bool has_failed() const { return failure_ != nullptr; }
  // Where the last reply ends, and the node that gave it.
  Sequence reach() const { return feed_.cursor().sequence; }
  const std::string& server() const { return server_; }
  Instant asked_at() const { return asked_at_; }  // The start of the call that got it.
  // The node that answered the constructor.
  const std::string& first_server() const { return first_server_; }

 private:
  // With its own bytes, since the connection reuses its buffer.
  struct Batch : Unpacked {
    Buffer bytes;
  };

  bool fetch(const Deadline& deadline);
  void unpack(Bytes packed);
  void reach_end_of_reply();

  const Origin origin_;
  Feed feed_;
  Duration most_silence_;
  std::optional<Instant> silent_since_;  // The first call after the last reply.
  std::unique_ptr<Batch> reply_ = std::make_unique<Batch>(), held_ = std::make_unique<Batch>();
  bool is_held_ = false;  // The last reply is, in place of `held_`.
  std::size_t taken_ = 0;
  Cursor cursor_;
  CursorTime time_;
  Instant fresh_as_of_ = Instant::min();
  Instant asked_at_{};
  std::string first_server_, server_;
  std::exception_ptr failure_;  // For good: the feed may have passed writes that were not given.
};

}  // namespace tidecast::client
