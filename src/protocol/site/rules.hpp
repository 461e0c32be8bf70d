// The rules of two sites that depend only on a log's last site record. See docs/design/sites.md.
#pragma once

#include "base/clock.hpp"
#include "log/point.hpp"

namespace tidecast::site {

// What a cluster is. The first four are the bonds of a cluster that its log names as live.
enum class Role : std::uint8_t { alone, paired, held, yielded, warm };

std::string_view name(Role role);
Role role_of(const log::Site& site, ClusterId own);
inline bool is_live(Role role) { return role <= Role::held; }

// An operator's command.
struct Order {
  enum class Kind : std::uint8_t { pair, alone, switch_over, promote };

  Kind kind{};
  bool strict = false;  // For `pair`.
  // For `promote`: the operator states that the other site serves nothing, and that nobody has ended the
  // pairing there.
  bool other_is_stopped = false;
};

// A site record that is to be logged.
struct Entry {
  log::Site site;
  std::uint64_t numbers = 1;  // All but the last are discarded.
};

// More numbers than a site can use in 18 hours, and as many as 3 million writes a second use in four days.
constexpr std::uint64_t kJump = std::uint64_t{1} << 40;

// No node of a strict site serves by a proof for longer than this, whatever its own staleness bound. So the
// primary, which cannot know the others' settings, can close the site in time.
constexpr Duration longest_proof(Duration lease) { return lease / 8; }

// Whether a copy with the same moves, which has reached `copied` and `skipped` so many numbers, has records
// that the log which ends at `end` lacks. It is sure to tell as long as that log has gained only openings
// since it parted from the copy, as while its site is held.
bool is_ahead_of(const log::Point& end, Sequence copied, std::uint64_t skipped);

// Throws an Error for the operator, unless a cluster whose log ends with `site` may obey.
void check(const Order& order, const log::Site& site, ClusterId own);

// Each gives the record that follows `site`.
Entry paired(log::Site site, ClusterId partner, bool strict);
Entry dropped(log::Site site);
Entry switched(log::Site site);
Entry yielded(log::Site site, Sequence kept);
// For the log that ends at `end`, at that date.
Entry promoted(const log::Point& end, std::int64_t unix_ns);

}  // namespace tidecast::site
