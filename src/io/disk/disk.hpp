#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "base/doorbell.hpp"
#include "base/io.hpp"
#include "disk/options.hpp"
#include "log/durable.hpp"
#include "log/ring.hpp"
#include "log/time_search.hpp"
#include "snapshot/feed.hpp"

namespace tidecast::disk {

// A voter's folder, with the threads that write its log and checkpoints.
class Disk {
 public:
  // Locks the folder, which it creates if need be, and recovers it into `table` and `ring`. Throws on damage.
  // Rings `progressed` whenever progress() has changed.
  Disk(const Options& options, table::Table& table, log::Ring& ring, snapshot::Feed& feed,
       Doorbell& progressed);
  ~Disk();
  const log::Recovered& recovered() const;

  // For the node's thread. None waits for the disk, and they take effect in the order called.

  // The ring holds whole records up to `end`, and keeps them until they are synced, or a command drops them.
  void write_to(Position end);
  // Commands: each counts in commands_done once durable. A promise alone does not wait for earlier records.
  void save(const log::Promise& promise);
  // Drops the records beyond `end`.
  void truncate(Position end);
  // Makes the snapshot received last the only checkpoint, and restarts the log at its end.
  // `synced` reads 0 until this is done. The old log is of that history up to `shared`, and that part is
  // retained for read_from(Sequence).
  void install(const log::Point& end, Position shared = {});
  // Drops the records that are not yet written, and leaves the folder as it is. Then takes a checkpoint that
  // needs no log, and reports its end as `resumable`. Only an install or resume() ends the pause.
  void pause();
  // Installs that checkpoint.
  void resume(Position shared = {});
  bool is_paused() const;
  // A checkpoint counts only once its end is acknowledged.
  void set_acknowledged(Position acknowledged);
  // With no primary the log does not grow, and an election waits for it. So no checkpoint holds it back.
  void set_electing(bool is_electing);
  // With no whole table and no open epoch there is no checkpoint, so the log is not kept waiting for one.
  void set_stranded(bool is_stranded);
  // Table::used(), by which it tells whether a checkpoint would be much smaller than the log.
  void set_table_bytes(std::uint64_t used);
  // The table may grow by all the log beyond that.
  void set_applied(Position applied);
  // Before the stream of a snapshot ends: Table::used() once it is loaded.
  void set_loaded_bytes(std::uint64_t used);
  // The snapshot that is being received waits for room.
  bool is_snapshot_blocked() const;
  // Throws once any write or sync has failed. If a file has gone, it says `is_lost` instead.
  log::DiskProgress progress();
  // Call it on every turn in which the table holds the state at `applied`, and the ring the log from there to
  // `end`. If a file has gone, it writes the folder anew from those. It does nothing otherwise.
  void remake(const log::Point& applied, Position end);
  // For a stop: looks at the files now, and says whether a start would find all that was synced. If not,
  // remake() is still at work. Throws if that has failed. It may wait for the disk.
  bool could_start();
  // Fills the table anew with the state at `to`, which is committed and synced. This one blocks, and throws.
  void reload(table::Table& table, Position to);
  // The same, or with the checkpoint's state if that is later. It then saves that state as the checkpoint, if
  // there is room, so that the log before it can go. Returns the state.
  log::Point fold(table::Table& table, Position to);

  // For other threads. These block, and throw.

  // Runs `receive` with a sink that saves a snapshot's stream, then syncs it, ready for install(). On a full
  // disk it waits for room, or for `stop`.
  void receive_snapshot(const std::function<void(const Sink&)>& receive, const std::stop_token& stop = {});

  // Reads the synced log in order, and keeps it from being trimmed, within limits of bytes and idle time.
  class Cursor {
   public:
    virtual ~Cursor() = default;
    // Where the next read starts.
    virtual Position position() const = 0;
    // Some whole records that end at or before `limit`, a committed record boundary. Empty if there are none
    // yet. Valid until the next call. Throws if they are gone or damaged.
    virtual Bytes read(Position limit) = 0;
  };
  // From a record boundary. Null if the log no longer reaches back that far, or a snapshot would be quicker.
  std::unique_ptr<Cursor> read_from(Position from);
  // From the record that holds this number, or one shortly before it. Null if that is gone. In a log that a
  // snapshot has replaced, the cursor throws at the end of what is retained, even if that is before the
  // number.
  std::unique_ptr<Cursor> read_from(Sequence from);
  // From shortly before the last early record before `end`, or from the log's start. Null without a folder.
  std::unique_ptr<Cursor> read_from(const log::IsEarly& is_early, Position end);

  struct Statistics {
    std::uint64_t syncs = 0;
    std::uint64_t checkpoints = 0;
    std::uint64_t log_bytes = 0;  // On disk now.
    std::uint64_t log_bound_bytes = 0;
    std::uint64_t free_bytes = 0;           // Of the file system, a moment ago.
    std::uint64_t needed_bytes = 0;         // Of those, to go on taking checkpoints.
    Sequence oldest;                        // The first number that the log holds.
    std::chrono::milliseconds log_lasts{};  // At the last minute's rate. Zero if that wrote nothing.

    bool is_log_too_long() const { return log_bytes > log_bound_bytes; }
    bool is_filling() const { return free_bytes < needed_bytes; }
  };
  Statistics statistics() const;
  // The same, for the node's thread alone. It takes no lock, which a thread without a core might hold.
  Statistics glance() const;
  // How much more its files may need of the file system that holds `folder`.
  std::uint64_t growth_bytes_beside(const std::filesystem::path& folder) const;
  // Which file has gone, or why the folder cannot be made again. Empty if all is well.
  std::string trouble() const;
  // It takes no lock.
  bool has_trouble() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::disk
