#pragma once

#include <string_view>

#include "base/gang.hpp"
#include "frame/header.hpp"
#include "log/durable.hpp"
#include "log/transfer.hpp"
#include "replication/messages.hpp"
#include "snapshot/feed.hpp"

namespace tidecast::replication {

// Everything that the protocol asks of the world: a real node or the simulator. No call calls back.
// Three can block: reload_table(), fold_log(), and set_affiliation() as a plain replica first joins a
// cluster.
class Host {
 public:
  virtual ~Host() = default;

  // Frames may wait until flush(), which Peer::poll() calls before it returns.
  virtual void send(NodeId to, frame::Kind kind, Bytes head, Bytes tail) = 0;
  virtual void flush() = 0;
  // The same for a broadcast of new bytes of the ring, which the host may read later. They stay as they are
  // for the next 32 such frames, or until recall_log().
  virtual void send_log(Bytes marks, Bytes bytes) { send(kEveryone, frame::Kind::data, marks, bytes); }
  virtual void recall_log() {}
  // Earlier frames are waiting to leave, so those that can wait should.
  virtual bool is_backed_up() const { return false; }
  // What frames and catch-up connections say of this node from now on.
  virtual void set_affiliation(const frame::Affiliation& affiliation) = 0;
  // The newest that this node's release runs, and the one that it may send and store from now on.
  virtual Format newest_format() const { return kNewestFormat; }
  virtual void set_format(Format /*format*/) {}

  // Voters only. These mean what they do in disk::Disk, and are answered by Peer::on_disk().
  virtual void write_log(Position end) = 0;
  virtual void save(const log::Promise& promise) = 0;
  virtual void truncate_log(Position end) = 0;
  virtual void install_snapshot(const log::Point& end, Position shared) = 0;
  virtual void pause_log() = 0;
  virtual void resume_log(Position shared) = 0;

  // The same as in disk::Disk. They last for a whole load of the table, so they are called only while the
  // cluster has no primary, or this voter cannot confirm.
  virtual void reload_table(Position to) = 0;
  virtual log::Point fold_log(Position to) = 0;

  // These mean what they do in transfer::Fetcher. A snapshot starts at `from` or later, and needs no epoch.
  virtual void fetch(log::Transfer kind, const Address& donor, Epoch epoch, Position from) = 0;
  virtual void cancel_fetch(log::Transfer kind) = 0;
  virtual log::Fetched fetched(log::Transfer kind) = 0;
  virtual void consume(log::Transfer kind, std::size_t bytes) = 0;
  // The threads that may help to load a snapshot.
  virtual Helpers loaders() const { return {}; }
  // Voters only, from a snapshot's fetch() to its cancel_fetch(). These mean what they do in transfer::Saver.
  virtual bool can_save_snapshot() = 0;
  virtual void save_snapshot(Bytes bytes) = 0;
  virtual bool sync_snapshot() = 0;
  // The fetch goes on, and none of those three is called again for it.
  virtual void stop_saving_snapshot() = 0;

  // At the end of each turn in which the table holds the state at `applied`, and the ring the log from there
  // to `end`.
  virtual void show_table(const log::Point& applied, Position end, snapshot::Agreement agreement) = 0;
  // The next show_table() may follow records that on_applied() has not seen.
  virtual void hide_table() = 0;
  struct LogStatus {
    log::Offer offer;                      // What it may give to others.
    std::optional<Position> acknowledged;  // Empty unless its log is that of an open epoch.
    bool is_electing;                      // It hears no primary whose epoch is open.
    bool is_stranded;  // It has no table and hears no open epoch, so no checkpoint is on its way.
  };
  // Voters only, at the end of every turn.
  virtual void show_log(const LogStatus& status) = 0;

  // Plain replicas only, at the end of every turn. It is for the next start, and need not get there.
  virtual void show_witness(const log::Witness& witness) = 0;

  // The writes up to `last`, which were admitted at `admitted`, are in this primary's log.
  virtual void on_numbered(Sequence /*last*/, Instant /*admitted*/) {}
  // Whole records that the table has just applied.
  virtual void on_applied(Bytes records) = 0;
  // Adds ring_drops and catchup_bytes, and lowers can_donate by the snapshots that it is giving.
  virtual void complete(Report& report) = 0;
  // Voters only, for each beacon.
  virtual health::Access access() { return {}; }
  virtual std::int64_t unix_ns() = 0;

  enum class Level { info, warning, error };
  virtual void note(Level level, std::string_view text) = 0;
};

}  // namespace tidecast::replication
