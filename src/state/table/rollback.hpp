#pragma once

#include "table/storage.hpp"
#include "table/undo_log.hpp"

namespace tidecast::table {

// A primary's table runs ahead of what it has published. This knows how far, and how to get back. It is for
// the thread that makes the changes. See docs/design/primary.md.
class Rollback {
 public:
  explicit Rollback(Storage& storage) : storage_(storage) {}

  void start() { log_.emplace(); }
  bool is_started() const { return log_.has_value(); }
  UndoLog& log() { return *log_; }
  // Returns the log, for its caller to unwind. begun() stays until end_writes().
  UndoLog stop() {
    UndoLog log = std::move(*log_);
    log_.reset();
    return log;
  }

  // They bracket each run of writes, of which there may be fewer than `most` allows.
  void begin_writes(Sequence most) {
    begun_ = most;
    storage_.header().begun.store(most.value, std::memory_order_relaxed);
    fence<std::memory_order_release>();
  }
  void end_writes(Sequence last) {
    decided_ = begun_ = last;
    storage_.header().decided.store(last.value, std::memory_order_release);
    storage_.header().begun.store(last.value, std::memory_order_release);
  }
  Sequence decided() const { return decided_; }
  Sequence begun() const { return begun_; }

 private:
  Storage& storage_;
  Sequence decided_, begun_;
  std::optional<UndoLog> log_;
};

}  // namespace tidecast::table
