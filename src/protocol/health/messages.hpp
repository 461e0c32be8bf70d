#pragma once

#include "base/address.hpp"
#include "base/types.hpp"
#include "health/symptoms.hpp"

namespace tidecast::health {

// What a voter's host knows of the ways by which clients and the other site come.
struct Access {
  std::uint8_t has_bad_certificate = 0;
  std::uint8_t lacks_other_site =
      0;                         // It does not reach that site's primary, or that site does not reach it.
  std::uint8_t reaches = 0;      // A bit for each voter to whose client port it can connect.
  std::uint8_t has_clients = 0;  // On other hosts, lately.
};

// An operator's HANDOVER, which a standby passes on to the primary of its beacon's epoch.
struct Plea {
  std::uint8_t is_made = 0;
  std::uint8_t successor = 0;  // One more than its number, or zero for any.
};

// Every voter broadcasts these at a steady rate, whatever its role. Padding follows.
struct Beacon {
  Epoch epoch;
  std::uint64_t number = 0;       // Its clock, in beacons.
  std::int64_t sync_ns = 0;       // How long its disk took over the last sync, or has taken over this one.
  NodeId primary = kEveryone;     // The one that it hears, or is.
  std::uint16_t backers = 0;      // The nodes that hear it better than they hear that primary.
  std::uint8_t doubts_clock = 0;  // Its clock and the primary's disagree.
  std::uint8_t can_lead = 0;
  std::uint16_t trial_mtu = 0;  // If not zero, this is no beacon, but a frame padded to that size.
  Address catchup;              // Where a voter that gets stuck can ask it whether the cluster still serves.
  std::uint16_t count = 0;      // Of its beacons so far, wrapping. It lags `number` by those never sent.
  std::uint16_t missed_permille = 0;  // Of its trial commits.
  Waits waits{};                      // From the primary.
  // Its longest sync beside its last checkpoint, or the one under way. Zero if it has begun none.
  std::int64_t checkpoint_sync_ns = 0;
  Address catchup_b;         // On a second network.
  std::uint8_t is_copy = 0;  // Unpadded: for a primary that echoes no real one, or to tell of a new replica.
  std::uint8_t unused = 0;
  Tenures newest{};                           // That it has synced.
  std::array<Incarnation, kVoters> roster{};  // At the end of its log.
  Address clients;
  Access access;
  Plea plea;
  // Since the last retirement that `newest` shows for each seat. Zero if that is not known.
  std::array<std::int64_t, kVoters> retired_ns_ago{};
  std::uint64_t pace = 0;  // From the primary: in bytes of log a second, if it has one.
};

// A voter's immediate answer to another's beacon.
struct Echo {
  Epoch epoch;
  std::uint64_t number = 0;
  std::int64_t unix_ns = 0;  // The sender's date.
};

// How a node hears the voters. It is part of the node's probe.
struct Hearing {
  NodeId primary = kEveryone;
  std::uint8_t better = 0;  // A bit for each voter that it hears better than that primary,
  std::uint8_t worse = 0;   // and for each that it hears worse.
  std::uint32_t mtu = 0;    // The largest of the primary's frames that reach it. Zero if it cannot tell yet.
};

}  // namespace tidecast::health
