#pragma once

#include <string>

#include "base/error.hpp"
#include "log/durable.hpp"
#include "log/ring.hpp"
#include "writes/applier.hpp"

namespace tidecast::disk {

// A record of a voter's own log does not fit its table.
struct DoesNotFit : Error {
  using Error::Error;
};

// Recovery's pass over the log that follows a checkpoint. No I/O, so the simulator runs it too.
//
// A record is applied only once a later one says that it was committed. The rest wait in the ring.
class Replay {
 public:
  // The table holds the state at `start`. Errors name `folder`.
  Replay(table::Table& table, log::Ring& ring, const log::Point& start, std::string folder,
         writes::Applier::Misfits misfits = writes::Applier::Misfits::stop)
      : applier_(table, misfits), ring_(ring), folder_(std::move(folder)), applied_(start), end_(start) {}

  // The next record. Throws if it does not follow, or if the table or the ring is too small.
  void add(const log::Record& record);
  const log::Point& end() const { return end_; }
  log::Recovered finish(const log::Promise& saved) const;

 private:
  writes::Applier applier_;
  log::Ring& ring_;
  std::string folder_;
  log::Point applied_, end_;
};

// What a folder holds, as far as a kept table cares.
struct LogExtent {
  Position checkpoint_end, end;
  Epoch last_epoch;
  Sequence last_sequence;
};

// Whether recovery may start from a kept table, in place of the checkpoint: only if the folder's log is the
// very one that the node stopped with. So the table never stands in for a folder that is empty, old or
// another's.
bool may_resume(const log::Kept& kept, const log::Promise& promise, const LogExtent& log);

}  // namespace tidecast::disk
