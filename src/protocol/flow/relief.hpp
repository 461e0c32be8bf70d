#pragma once

#include <optional>

#include "base/budget.hpp"
#include "flow/reports.hpp"

namespace tidecast::flow {

// The rate of the repairs for a crowd that has fallen far behind. They cross every link, and no link shows
// what it carries until it is full. So the rate starts low, and rises to the least of these:
//
// - what the crowd can apply, since new frames only wait in its rings;
// - what writers leave of full links, or a tenth of those if that is more.
//
// In an overload writers leave nothing, so they share the pace with these repairs instead. So they do if they
// leave too little for a crowd that needs every new frame again, and would fall out of the primary's buffer.
class Relief {
 public:
  explicit Relief(const Timing& timing) : timing_(timing), budget_(timing.heartbeat) {}

  // From when many are far behind until only a few of them have yet to return.
  bool is_on() const { return is_on_; }
  bool is_outrun() const { return is_outrun_; }
  bool allows(Instant now);
  void on_repaired(Instant now, std::uint64_t bytes);
  void on_written(std::uint64_t bytes) { written_ += bytes; }

  struct Round {
    Duration length;
    double pace;
    std::optional<double> link;  // None unless links are full and writers may leave some of them.
  };
  void end_round(const Summary& summary, const Round& round);

 private:
  double first_rate() const { return kFirstRelief / to_seconds(timing_.heartbeat); }
  double most(const Round& round) const;

  const Timing timing_;
  Budget budget_;
  double rate_ = first_rate(), write_rate_ = 0;  // Bytes a second.
  bool is_on_ = false, is_outrun_ = false;
  // In this round.
  std::uint64_t written_ = 0;
  bool was_reached_ = false;
};

}  // namespace tidecast::flow
