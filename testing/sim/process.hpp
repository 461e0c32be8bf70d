#pragma once

#include "sim/desk.hpp"
#include "sim/drive.hpp"
#include "sim/fetch.hpp"
#include "sim/machine_clock.hpp"
#include "sim/two_networks.hpp"
#include "sim/watcher.hpp"

namespace tidecast::sim {

struct Machine;

// One incarnation of one node: the real protocol and table, turned as node::Node turns them when it may
// sleep.
class Process final : public Port, public replication::Host {
 public:
  // Throws an Error if the machine's folder is damaged. `earlier` is null, or has kept its table.
  Process(Cluster& cluster, Machine& machine, Process* earlier);

  const Format release;

  bool is_alive() const { return peer_.has_value(); }
  bool is_paused() const;
  // While it is alive.
  const replication::Peer& peer() const { return *peer_; }
  replication::Peer& peer() { return *peer_; }
  Drive* drive() { return drive_ ? &*drive_ : nullptr; }
  Fetch* transfer(log::Transfer kind) { return slot(kind) ? &*slot(kind) : nullptr; }
  table::Table& table() { return table_; }
  const Version& version() const { return watcher_.version(); }
  const Version& shown() const { return watcher_.shown(); }
  Machine& machine() { return machine_; }
  MachineClock& clock() { return clock_; }
  Instant last_turn() const { return last_turn_; }
  bool is_serving() const {
    return clock_.now() < table_.publisher().deadline() && !table_.view().was_held();
  }
  struct Effort {
    Duration busy{}, longest_turn{};
  };
  // Since the last call.
  Effort take_effort() { return std::exchange(effort_, {}); }
  void send_next_fetch_to(const Address& donor) { detour_ = donor; }

  void receive(Instant arrival, std::size_t side, const Frame& frame) override;
  void submit(std::shared_ptr<Batch> batch);
  void hand_over(std::optional<NodeId> to);
  bool raise_capacity(const replication::Rise& rise);

  // For those who fetch from it.
  const Folder* folder() const;
  snapshot::Feed& feed() { return feed_; }
  log::Offer offer() const { return offer_; }

  void wake(Instant time);
  void pause_until(Instant time);
  // One of its applier or sequencer threads stops for so long, inside its work or between two pieces.
  enum class Helper { applier, idle_applier, sequencer };
  bool stall(Helper helper, Duration length);
  void end_stall() { stall_.reset(); }
  // A turn is charged as it begins, so a lower slowdown also shortens what is left of this one.
  void set_slowdown(double slowdown);
  // Changes the table behind the protocol's back: through its methods, or in its memory.
  bool make_stray_write();
  bool flip_bit();
  // Of a key that it may not have. No write takes that damage away.
  void damage_value();
  // Until a load, unless it is harmless.
  bool has_flipped_bit();
  // Its disk never has room for the last bytes of the next snapshot.
  void refuse_next_snapshot() { refuses_snapshot_ = true; }
  // Deletes some of a voter's files, which it notices after `delay`.
  void lose_files(Duration delay);
  // Just before end(), for a clean stop. False if the table is not worth keeping.
  bool keep_table();
  void send_death_notice();
  // As kill -9 or a power cut. The feed remains, for transfers that have yet to notice.
  void end();
  // Those that it has yet to read.
  void drop_frames() { inbox_.clear(); }
  void drop_fetch() {
    log_fetch_.reset();
    snapshot_fetch_.reset();
  }

 private:
  struct Arrival {
    Instant time;
    std::size_t side;
    Frame frame;
  };

  struct Stall {
    Helper helper;
    Instant end;
    writes::Latch::Stay stay;
  };

  void send(NodeId to, frame::Kind kind, Bytes head, Bytes tail) override;
  void flush() override {}
  void set_affiliation(const frame::Affiliation& own) override;
  Format newest_format() const override { return release; }
  void set_format(Format own) override { format = own; }
  void write_log(Position end) override { drive_->write_to(end); }
  void save(const log::Promise& promise) override;
  void truncate_log(Position end) override;
  void install_snapshot(const log::Point& end, Position shared) override {
    drive_->install(end, shared, std::move(received_));
  }
  void pause_log() override { drive_->pause(); }
  void resume_log(Position shared) override { drive_->resume(shared); }
  void reload_table(Position to) override;
  log::Point fold_log(Position to) override;
  void fetch(log::Transfer kind, const Address& donor, Epoch epoch, Position from) override;
  void cancel_fetch(log::Transfer kind) override;
  log::Fetched fetched(log::Transfer kind) override { return slot(kind)->fetched(); }
  void consume(log::Transfer kind, std::size_t bytes) override { slot(kind)->consume(bytes); }
  bool can_save_snapshot() override { return world_.now() >= saves_at_ && drive_->has_room_for_table(); }
  void save_snapshot(Bytes bytes) override;
  bool sync_snapshot() override;
  void stop_saving_snapshot() override { received_.clear(); }
  void show_table(const log::Point& applied, Position end, snapshot::Agreement agreement) override;
  void hide_table() override { feed_.abort(); }
  void show_log(const LogStatus& status) override;
  void show_witness(const log::Witness& witness) override;
  void on_applied(Bytes records) override;
  void complete(replication::Report& report) override;
  health::Access access() override;
  std::int64_t unix_ns() override;
  void note(Level level, std::string_view text) override;

  // One that missed a rise of the capacity exits, and starts again with its new settings. So does one that
  // loses its table while its log is paused or its files are gone.
  void turn_or_exit();
  void show_decisions();
  bool run_sequencer();
  bool run_appliers();
  void turn();
  // Its thread is busy for that long, on a machine that is not slowed.
  void work_for(Duration cost);
  void deliver(Instant now, const frame::Message& message);
  void land(frame::Message& message);
  void deliver_frames(Instant now);
  void arbitrate_frames(Instant now);
  std::optional<Fetch>& slot(log::Transfer kind) {
    return kind == log::Transfer::log ? log_fetch_ : snapshot_fetch_;
  }
  void check_snapshots();
  void scrub(Instant now);
  void on_bit_flipped();
  void check_confirmed_reads();
  void check_age();
  void on_loaded(const log::Point& point);

  Cluster& cluster_;
  World& world_;
  Machine& machine_;
  MachineClock clock_;
  const std::size_t applier_threads_;

  table::Table table_;
  log::Ring ring_;
  snapshot::Feed feed_;
  Watcher watcher_;
  Desk desk_;
  std::optional<TwoNetworks> networks_;  // If there are two.
  std::optional<Drive> drive_;
  std::optional<Fetch> log_fetch_, snapshot_fetch_;
  std::optional<replication::Peer> peer_;

  std::optional<Stall> stall_;

  std::optional<log::Kept> kept_;

  std::deque<Arrival> inbox_;  // In order of time.
  Buffer received_;            // The snapshot that was fetched last.
  Instant saves_at_{};         // Its disk is busy with it until then.
  std::uint64_t snapshots_loaded_ = 0, snapshots_refused_ = 0;
  log::Offer offer_;
  Instant wakes_ = Instant::max(), paused_until_{}, busy_until_{};
  Instant last_turn_;  // On its own clock.
  Effort effort_;
  std::optional<Address> detour_;
  std::vector<std::uint64_t> keyed_;  // By sender: the incarnation whose key it has.
  std::uint64_t clock_faults_ = 0;
  Instant proven_, deadline_;         // At the last check_age().
  std::map<Instant, Instant> pings_;  // When each left: by its own clock, and truly.
  Instant syncs_witness_{};
  Instant last_scrub_ = last_turn_;
  bool refuses_snapshot_ = false;
  bool has_met_later_frame_ = false;
  bool has_flipped_bit_ = false;
  bool had_wrong_hash_ = false;  // For a snapshot that ended in this turn.
};

}  // namespace tidecast::sim
