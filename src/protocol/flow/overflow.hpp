#pragma once

#include <optional>

#include "flow/constants.hpp"

namespace tidecast::flow {

// Finds a full link whose queue is too shallow to make frames late, by the new frames that it drops.
//
// A bad cable drops frames too, so it takes the loss of half of them to raise the suspicion. A full link
// always gets there, since repairs add to its load. The pace then tests it: a full link stops dropping
// frames once it is sent less than it delivered, and a bad cable drops the same share of any load.
class Overflow {
 public:
  // Of one turn, in bytes of log.
  struct Traffic {
    std::uint64_t sent;       // New bytes, by the primary.
    std::uint64_t arrived;    // Of those, as they were first sent.
    std::uint64_t delivered;  // With repairs.
  };
  void on_turn(const Traffic& traffic);
  // Returns the bytes a second that the link delivered, if it has just been found full.
  std::optional<double> end_round(Duration length);

  // What it has counted since its last verdict says nothing of the link.
  void discard() { window_ = {}; }
  // The link has not been full for long.
  void forget() { most_delivered_ = 0; }

 private:
  struct Window {
    int steps = 0;  // Turns that learned of new bytes.
    double sent = 0, arrived = 0, delivered = 0;
    double longest_gap = 0;  // Left out, since it may be a stall or a cut.
    Duration time{};         // Of the rounds in which the link delivered anything.
  };

  bool was_full() const { return most_delivered_ > 0; }
  std::optional<double> judge(const Window& window);

  Window window_;
  bool is_in_use_ = false;  // In this round.
  double usual_share_ = 1;     // That arrives whatever the load is.
  double most_delivered_ = 0;  // In a second, while it was full. Zero if it has not been lately.
};

}  // namespace tidecast::flow
