#pragma once

#include "base/clock.hpp"
#include "site/rules.hpp"
#include "table/condition.hpp"

namespace tidecast::site {

// What a primary knows of the two sites, for `status` and the metrics.
struct Status {
  // A warm site's live one. A live site's partner, or while it has none, any warm copy that answers it.
  struct Other {
    ClusterId cluster;
    Duration silence{};
    Sequence acknowledged;
  };

  Role role = Role::alone;
  log::Site site;                          // Its `book` and `live` are never zero.
  std::optional<table::Condition> closed;  // Why this site serves nothing.
  Sequence acknowledged;
  Sequence confirmed;  // As Liaison::confirmed().
  std::optional<Other> other;
  // The writes that the copy lacks, once `other` is known. A live site also knows the age of the oldest, as
  // far back as its primary's election.
  std::uint64_t lacking = 0;
  Duration lag{};
  std::uint64_t needed_capacity = 0;  // The copy has stopped until its capacity is raised to this.
  bool differs = false;               // The two state hashes did, when they were last compared.
  bool is_stranded = false;           // The copy can never go on.
  Sequence copy_ahead_to;  // Zero, unless the copy has writes up to here that this live site lacks.
};

}  // namespace tidecast::site
