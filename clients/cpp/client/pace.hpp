#pragma once

#include <optional>

#include "base/clock.hpp"

namespace tidecast::client {

// Judges the node that a feed reads: is it dead, is it slow, or is it only far away? It does no I/O.
//
// Silence is measured by the clock, so it shows however the feed is polled. Slowness counts only the time
// spent waiting for the node, so a slow consumer blames nobody.
class Pace {
 public:
  enum class Verdict { sound, dead, slow, behind };

  struct Terms {
    Duration wait;        // For which the node may keep a request.
    Duration round_trip;  // As measured.
    Duration patience;    // With silence beyond those two, until the feed has reached the log's end.
    int tolerance = 1;    // Multiplies the limits on slowness, after other nodes were no better.
  };

  // What a reply has shown.
  struct Progress {
    std::optional<std::uint64_t>
        backlog;  // From its cursor to what a read would see, unless that is refused.
    bool has_moved = false;
    bool is_large = false;  // The node probably has more.
    bool is_at_tail = false;
  };

  // On small disks, the log lasts only seconds at full rate.
  static constexpr Duration kLeastPatience = 250ms;
  // A write is acknowledged within two syncs. All nodes wait for the same ones, so moving gains nothing.
  static constexpr Duration kLongestAcknowledgement = 4s;
  // A consumer that looks less often is busy with something else.
  static constexpr Duration kLongestLook = 50ms;

  // How long to wait for an answer that a node gives at once.
  static Duration allowance(Duration patience, Duration round_trip) { return patience + 2 * round_trip; }

  // `now` is when the first request was sent.
  Pace(const Terms& terms, Instant now) : terms_(terms), heard_(now), span_{.began = now} {}

  // The socket, read at or after `now`, held no whole reply. `has_news` says whether it held any new byte.
  void on_look(Instant now, bool has_news);
  void on_reply(Instant now, const Progress& progress);
  Verdict verdict() const { return verdict_; }
  bool is_at_tail() const { return is_at_tail_; }
  Duration silence_limit() const;

 private:
  // A stretch of time in which the feed has not kept up.
  struct Span {
    Instant began;
    Duration waited{};
    std::optional<std::uint64_t> backlog{};  // At its start.
  };

  void count_wait(Instant now);
  Duration longest_span() const;
  void judge_speed(Instant now, const Progress& progress);

  Terms terms_;
  Verdict verdict_ = Verdict::sound;
  bool is_at_tail_ = false;
  Instant heard_;
  std::optional<Instant> looked_;       // In vain, since the last reply.
  Duration waited_{};                   // For the next reply.
  std::optional<Duration> first_byte_;  // How much of that had passed when the reply began to arrive.
  Duration stalled_{};                  // Waited since the node was last current and gave what it had.
  Span span_;
};

}  // namespace tidecast::client
