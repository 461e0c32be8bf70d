#pragma once

#include <deque>
#include <variant>

#include "sim/folder.hpp"
#include "sim/oracle.hpp"
#include "sim/pipe.hpp"
#include "sim/scenario.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::sim {

// Stands in for disk::Disk during one incarnation: one slow operation at a time, and checkpoints beside them.
class Drive {
 public:
  struct Parts {
    World& world;
    const Scenario& scenario;
    Oracle& oracle;
    NodeId node;
    Folder& folder;
    const log::Ring& ring;
    snapshot::Feed& feed;
  };
  explicit Drive(const Parts& parts) : parts_(parts), asked_(parts.folder.log_end()) {}

  void write_to(Position end) { asked_ = std::max(asked_, end); }
  void save(const log::Promise& promise) { commands_.push_back({asked_, promise}); }
  void truncate(Position end);
  void install(const log::Point& end, Buffer snapshot);
  void pause();
  void resume();
  void set_acknowledged(Position acknowledged) { acknowledged_ = acknowledged; }
  log::DiskProgress progress() const;
  void abandon_checkpoint() { checkpoint_.reset(); }

  // Finishes the operation that is due. False if the disk has failed, which ends the process.
  [[nodiscard]] bool finish_due(bool may_checkpoint);
  // Starts the next, and returns when to come back.
  Instant start_next();

  void hang_until(Instant time) { hung_until_ = time; }
  // Until then, each operation takes `extra` longer.
  void slow_until(Instant time, Duration extra) {
    slow_until_ = time;
    slowness_ = extra;
  }
  void set_full(bool is_full) { is_full_ = is_full; }
  // As a clean stop does, unless the disk hangs or is full.
  void finish_all();
  // The operation under way ends anywhere between untouched and done.
  void crash();

  bool is_checkpoint_long = false;  // A scenario sets it to stand in for the checkpoint of a large table.

 private:
  struct Install {
    log::Point end;
    Buffer snapshot;
  };
  struct Pause {};
  struct Command {
    Position after;  // The log is written up to here first.
    std::variant<log::Promise, Position, Install, Pause> action;
  };
  struct Checkpoint {
    Checkpoint(snapshot::Feed& feed, Position least_end, std::size_t chunk)
        : writer(feed, least_end, chunk) {}
    snapshot::SnapshotWriter writer;
    Pipe file;
    bool is_written = false;
  };

  // For a command after which the ring beyond `limit` may change.
  void stop_reading_at(Position limit);
  // What the write under way takes from the ring.
  Bytes writing() const;
  void append_records(Bytes records);
  void carry_out(Command& command);
  void continue_checkpoint();
  void continue_fresh_checkpoint();

  Parts parts_;
  Position asked_, acknowledged_;
  std::deque<Command> commands_;
  std::uint64_t commands_done_ = 0;
  std::optional<Instant> due_;
  Position writing_to_;           // If that is beyond the log's end, the operation under way is a write.
  bool is_scanning_ = false;      // It is neither a write nor a command, but part of a fresh checkpoint.
  std::optional<Buffer> staged_;  // That write's records, once the ring may have changed.
  std::optional<Checkpoint> checkpoint_;
  bool is_paused_ = false;  // The folder's log is, by the commands that are done.
  std::optional<Install> fresh_;
  Instant hung_until_{}, slow_until_{};
  Duration slowness_{};
  bool is_full_ = false;
};

}  // namespace tidecast::sim
