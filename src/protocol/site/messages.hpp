// What the primaries of two sites say to each other. Both messages are plain, and cross as their bytes.
// A later release may add fields at their ends.
#pragma once

#include "log/durable.hpp"

namespace tidecast::site {

// An answer repeats its question's, so that the link need remember nothing.
struct Nonce {
  std::uint64_t reign = 0;    // Random.
  std::int64_t asked_ns = 0;  // On the asker's clock.
};

struct Question {
  Nonce nonce;
  ClusterId book;
  ClusterId cluster;
  Sequence acknowledged;
  std::uint64_t skipped = 0;
  log::Hashed hashed;  // For the copy to compare with its own.
  log::Site settled;   // The asker's last site record. Zero while that is not acknowledged.
  // The reign of the partner's primary, if the pairing is known to have stood after that began.
  std::uint64_t assures = 0;
  std::uint64_t users = 0;  // The fingerprint of the asker's passwords, or zero if it has none.
};

struct Answer {
  Nonce nonce;
  ClusterId book;
  ClusterId cluster;
  ClusterId live;  // By its own log.
  ClusterId partner;
  std::uint64_t moves = 0;
  Sequence kept;
  Sequence acknowledged;
  std::uint64_t skipped = 0;
  std::uint64_t capacity = 0;
  std::uint64_t needed_capacity = 0;  // If it has stopped copying for want of that much.
  std::uint64_t differs = 0;          // Its state hash was not the live site's when they were last compared.
  std::uint64_t stranded = 0;
  std::uint64_t reign = 0;  // Of the primary that answers.
  std::uint64_t drops = 0;
  std::uint64_t may_be_strict = 0;  // By its timers.
  std::uint64_t format = 0;         // That its cluster writes, and so can copy.
};

}  // namespace tidecast::site
