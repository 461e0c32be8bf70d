#pragma once

#include <functional>

#include "log/record.hpp"

namespace tidecast::log {

// It holds of a log's records up to some point, and of none after that.
using IsEarly = std::function<bool(const RecordHeader&)>;

// Whether it holds writes that are stamped then or later. No other record shows that a time has come: a
// primary may be elected while its date is ahead, or at a site that another has taken over from.
inline bool reaches_time(const RecordHeader& header, std::int64_t unix_ns) {
  return header.kind == RecordKind::writes && header.unix_ns >= unix_ns;
}

// Whether a record that is stamped before some time shows that all earlier writes are too.
bool vouches_for_earlier(const RecordHeader& header);

// The number of the last early record before the first write that is stamped at `unix_ns` or later. Empty if
// the log may lack such a write, before its start or in a gap. A restore takes effect with the record after
// it, and has that one's time.
//
// `go_to` moves to shortly before the last early record, or to the log's start. `next` gives whole records
// from there on, and none at the end.
//
// Each primary has its own clock, which may be set back, so this bisects one stretch after another (see
// stamper.hpp). It reads all the records that name no stretch.
std::optional<Sequence> find_time(std::int64_t unix_ns, const std::function<void(const IsEarly&)>& go_to,
                                  const std::function<Bytes()>& next);

// The last number before the first such write that this log has, whatever it lacks. Empty if it has none.
std::optional<Sequence> find_time_in_part(std::int64_t unix_ns,
                                          const std::function<void(const IsEarly&)>& go_to,
                                          const std::function<Bytes()>& next);

}  // namespace tidecast::log
