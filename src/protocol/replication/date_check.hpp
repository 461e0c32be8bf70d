#pragma once

#include <array>
#include <optional>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::replication {

// Whether this voter's date is fit to judge RECENT by. The others put theirs in the echoes of its beacons.
//
// Each date is kept as its lead over this node's steady clock, so a step of the own date shows at once.
class DateCheck {
 public:
  void on_beacon_sent(Instant now, std::uint64_t number) { beacon_ = {number, now}; }
  void on_echo(Instant now, NodeId voter, std::uint64_t number, std::int64_t voters_unix_ns);

  // The lead of this node's date. Empty unless it and those that agree are a majority of the voters, or while
  // it is before a date that they have agreed on. Call it now and then, so that it knows of those.
  std::optional<Duration> trusted_lead(Instant now, std::int64_t unix_ns);
  // For each voter, whether too few agree with its date. One that was not measured counts as this voter does.
  std::array<bool, kVoters> outliers(Instant now, std::int64_t unix_ns) const;
  // Whether it has measured enough others to tell.
  bool has_evidence(Instant now) const;

 private:
  struct Sent {
    std::uint64_t number = UINT64_MAX;
    Instant when;
  };
  struct Heard {
    Duration lead{};
    Instant when = Instant::min();
  };

  // Of the other voters.
  std::size_t agreeing_with(Instant now, Duration lead) const;

  Sent beacon_;
  std::array<Heard, kVoters> voters_;
  std::int64_t latest_agreed_ns_ = 0;
};

}  // namespace tidecast::replication
