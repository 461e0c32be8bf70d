#pragma once

#include <deque>

#include "feed/source.hpp"

namespace tidecast::feed {

// The newest pages, which all the consumers of one client thread share. It reads the ring only when one of
// them needs more.
//
// Invariant: each page starts where the one before it ends.
class Tail {
 public:
  enum class Reach { lacking, more, end };

  explicit Tail(const Source& source) : source_(source) {}

  // Consumers see the log as of the last look, so that each finds a batch and not a trickle.
  void look();
  const Ends& ends() const { return ends_; }
  // Looks, and says whether the log has grown since the last call.
  bool take_news() { return look(), std::exchange(has_news_, false); }
  // Scans a turn's worth of the log for one consumer.
  Reach scan(const Filter& filter, Place& place, Output& output);
  // Frees the pages, unless one was added since the last call.
  void tidy();

 private:
  // Gives the place a spot from which these pages lead on. False if it cannot.
  bool locate(Place& place, bool is_raw);
  bool extend(Position from, Position end);
  void drop_oldest();

  const Source& source_;
  Ends ends_;
  std::deque<Page> pages_;
  std::size_t memory_ = 0;
  bool has_news_ = false;
  bool has_grown_ = false;
};

}  // namespace tidecast::feed
