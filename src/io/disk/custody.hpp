#pragma once

#include <array>

#include "log/durable.hpp"

namespace tidecast::disk {

// What a voter may say of its folder while that is lost and made again from memory. It outlasts any one set
// of files, and has no I/O, thread or clock, so the simulator runs it too.
class Custody {
 public:
  enum class State {
    whole,
    lost,           // There are no files. Commands are only counted, and none is done.
    logging,        // New files are going through kRemakeSteps, as one command that stands for all of those.
    checkpointing,  // They take commands again, but a start would ignore their log.
  };

  // The promise comes first, since its Manifest tells a start to ignore the new log. So what is left of the
  // old files stays as good as it was, until the new checkpoint replaces it all with one rename.
  enum class Step { publish_promise, write_log, demand_checkpoint };
  static constexpr std::array kRemakeSteps{Step::publish_promise, Step::write_log, Step::demand_checkpoint};

  explicit Custody(const log::Promise& promise) : promise_(promise) {}

  State state() const { return state_; }
  // What new files must be given: this promise, and then a pause if the log is paused.
  const log::Promise& promise() const { return promise_; }
  bool is_paused() const { return is_paused_; }

  // One call for each command. A resumption is an install.
  void on_save(const log::Promise& promise);
  void on_truncate() { ++commands_; }
  void on_pause();
  void on_install();

  // Without its files, this node's memory may hold the last copy of a write. So no error ends it then.
  bool outlives_errors() const { return state_ != State::whole; }
  void on_lost();
  void on_remake();
  // What the present files report. They count commands from their own first.
  void on_progress(const log::DiskProgress& own, bool is_checkpoint_demanded);
  const log::DiskProgress& progress() const { return progress_; }

 private:
  // The only place where the state changes.
  void enter(State next);

  State state_ = State::whole;
  log::Promise promise_;
  bool is_paused_ = false;
  std::uint64_t commands_ = 0;
  std::uint64_t commands_before_ = 0;  // What the present files' count falls short by.
  log::DiskProgress progress_;
};

}  // namespace tidecast::disk
