// Reads the acknowledged log of a running cluster, through its change feed.
#pragma once

#include <functional>

#include "bulk/contacts.hpp"
#include "log/record.hpp"

namespace tidecast::bulk {

struct TailOptions {
  Sequence from;
  Sequence until{UINT64_MAX};
  bool follow = false;
  // A record that was given earlier. The first one given now must follow it, and `from` is ignored.
  std::optional<log::RecordHeader> after;
  // If that uses no number: the time of the last that did, or zero. It tells two histories apart.
  std::int64_t numbered_unix_ns = 0;
  ClusterId cluster;  // Other clusters' voters are passed over. Default: the primary's.
  // At a site that has yielded, it also gives the writes that the promotion lost, and takes their end for the
  // newest. Otherwise it throws before them. To follow such a site past its end always throws.
  bool gives_lost_writes = false;
  // Waits through outages and refused logins, and says why on standard error.
  bool endures = false;
  // Once three voters lack the next write, how long such a tail waits for others that are down or refuse.
  Duration waits_for_the_rest{};
  // If `from` is no longer kept, it starts at the oldest write that is, unless that is later than this.
  std::optional<Sequence> latest_start;
  // Is told the epoch of each voter, before any record of its log is given.
  std::function<void(Epoch)> on_voter = [](Epoch) {};
};

// The voters no longer have the next write.
struct Trimmed : Error {
  Trimmed(const std::string& text, Sequence start) : Error(text), oldest(start) {}
  Sequence oldest;  // That they do have.
};

// Gives `take` whole records, each once and in order, but none that only seats a voter. The first may begin
// before `from`. While there are none it is called with none, and can throw to end the wait. Throws if no
// voter has the next write.
//
// Returns the primary's time, in microseconds since 1970, before which it has given every write, or the
// latest of times if it reached `until`. Empty if it ended without a primary, so that newer writes may exist.
std::optional<std::int64_t> tail_log(Contacts& contacts, const TailOptions& options,
                                     const std::function<void(Bytes records)>& take);

// The oldest write from which the voters' logs together are unbroken to their end. Throws if none answers.
Sequence oldest_logged(Contacts& contacts);

// The last number before the first write that is stamped then or later, or a slightly earlier one. Empty if
// the voters' logs begin too late to tell.
std::optional<Sequence> find_time(Contacts& contacts, std::int64_t unix_us);

}  // namespace tidecast::bulk
