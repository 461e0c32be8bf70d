// Judges a history as it arrives. It holds only the operations that overlap the oldest unanswered one.
#pragma once

#include <deque>

#include "torture/replay.hpp"

namespace tidecast::torture {

class Checker {
 public:
  // Operations may come in any order that keeps each client's own, and respects the horizons. Those after a
  // violation are ignored.
  void add(Operation operation);

  const std::optional<Violation>& violation() const { return violation_; }
  bool has_ended() const { return ended_; }
  // What was checked, or else the promise broken, the operations that show it and the faults before them.
  std::string report() const;

 private:
  void take(Operation operation);
  void advance(Instant horizon);
  void admit_write(Operation write);
  void admit_read(Operation read);
  void admit_listing(Operation listing);
  void check_sole_outcome(const Operation& write);
  void note_witness(const Facts& facts);
  // The operation that had returned the highest number before `time`, if any.
  const Facts* witness_before(Instant time) const;
  void check_usefulness(Instant end) const;

  Replay replay_;
  std::vector<Operation> waiting_;  // Until all that ended before them is known.
  std::deque<Facts> witnesses_;     // Both `done` and `sequence` rise.
  std::map<std::uint32_t, Facts> last_acknowledged_;
  std::map<std::uint64_t, Facts> rivals_outcomes_;  // The latest, by request.
  std::vector<Facts> without_quorum_;
  std::deque<std::string> recent_faults_;
  Operation begin_;
  Duration staleness_{};
  std::optional<Violation> violation_;
  bool ended_ = false;
  std::string closing_words_;

  std::uint64_t acknowledged_ = 0;
  std::uint64_t guarded_ = 0;
  std::uint64_t unknown_ = 0;
  std::uint64_t served_ = 0;
  std::uint64_t served_locally_ = 0;
  std::uint64_t served_in_part_ = 0;
  std::uint64_t claims_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t faults_ = 0;
};

}  // namespace tidecast::torture
