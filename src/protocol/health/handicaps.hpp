#pragma once

#include <optional>

#include "health/messages.hpp"

namespace tidecast::health {

// How ill each voter would serve clients and the other site as primary, by the voters' beacons. Handicaps are
// only compared, and elections never ask for them. So a fault that all five share changes nothing.
class Handicaps {
 public:
  // The gravest first.
  struct Handicap {
    bool has_bad_certificate = false;
    int lacking_callers = 0;      // Of the other voters that should reach its client port.
    bool has_wrong_date = false;  // So it would fail every RECENT.
    bool lacks_other_site = false;
    auto operator<=>(const Handicap&) const = default;
  };

  // A beacon holds for `life`. A difference counts once it has held for `lasting`.
  Handicaps(NodeId own, Duration life, Duration lasting) : own_(own), life_(life), lasting_(lasting) {}

  // For this voter's own beacons too, at each of which it judges afresh.
  void on_beacon(Instant now, NodeId voter, const Access& access);

  // As this voter finds them.
  void set_wrong_dates(const std::array<bool, kVoters>& wrong) { wrong_dates_ = wrong; }

  Handicap of(NodeId voter) const { return voters_[voter].handicap; }
  // Of that voter's handicap with this one's. They are equal until a difference has lasted.
  std::strong_ordering compare(Instant now, NodeId voter) const {
    return now >= voters_[voter].since + lasting_ ? voters_[voter].order : std::strong_ordering::equal;
  }
  // Whether the voters have long reached another's client port better than this one's.
  bool is_unreached(Instant now) const { return unreached_since_ && now >= *unreached_since_ + lasting_; }

 private:
  struct Voter {
    Access access;
    Instant heard = Instant::min();
    Instant had_site = Instant::min(), lacked_site = Instant::min();  // When it last said so.
    bool is_reached = false;                                          // By another voter.
    Handicap handicap;
    std::strong_ordering order = std::strong_ordering::equal;
    Instant since;
  };

  void judge(Instant now);
  std::strong_ordering rank(Instant now, const Voter& voter) const;

  NodeId own_;
  Duration life_, lasting_;
  std::array<Voter, kVoters> voters_;
  std::array<bool, kVoters> wrong_dates_{};
  std::optional<Instant> unreached_since_;
};

}  // namespace tidecast::health
