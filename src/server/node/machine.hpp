#pragma once

#include <memory>
#include <optional>

#include "config/config.hpp"
#include "feed/raw_readers.hpp"
#include "link/network.hpp"
#include "log/stamper.hpp"
#include "node/disk_probe.hpp"
#include "node/holds.hpp"
#include "node/kept_table.hpp"
#include "node/long_task.hpp"
#include "node/table_file.hpp"
#include "node/twins.hpp"
#include "node/witness_file.hpp"
#include "replication/peer.hpp"
#include "trace/trace.hpp"
#include "transfer/donor.hpp"
#include "transfer/fetcher.hpp"
#include "transfer/saver.hpp"

namespace tidecast::node {

// For catch-up, on each network: each voter's, from its beacons, and last that of the donor whom a welcome
// named. A voter may serve before it has heard any beacon, but not before a welcome.
using VoterAddresses = std::array<std::array<Address, frame::kSides>, kVoters + 1>;

std::vector<link::Options> sides_of(const config::Config& config);

// The real world behind the protocol: the link, the table, the disk and catch-up connections.
// The node's thread only, unless a method says otherwise.
class Machine final : public replication::Host {
 public:
  // Told of each change to either, before the peer is.
  using OnVoters = std::function<void(ClusterId, const VoterAddresses&)>;

  // Opens everything, and recovers a voter's folder. Other threads ring `bell` when they have news.
  Machine(const config::Config& config, Incarnation incarnation, Doorbell& bell,
          std::function<void()> prolong_stop, OnVoters on_voters);
  ~Machine() override;

  replication::Peer make_peer(const Address& clients);

  // Gives the peer what has arrived. True if there was anything.
  bool deliver(Instant now, replication::Peer& peer);
  // When to look again, if neither a frame nor the bell comes.
  Instant wakeup(Instant now) const;
  // Makes the destructor leave the table, if it has a `place`, for the next start. At first it has the
  // one at which it was taken back.
  void keep_table(const std::optional<log::Kept>& place);

  const link::Network& network() const { return network_; }
  // The catch-up addresses of the other voters, where known.
  const VoterAddresses& voters() const { return voters_; }
  const Twins& twins() const { return twins_; }
  Tenure tenure() const { return tenure_; }
  const table::Table& table() const { return table_; }
  table::Table& table() { return table_; }
  const frame::Rejections& rejections() const { return network_.envelope().rejections(); }
  // When it last ignored a frame as unauthentic, and one of another version.
  const std::array<Instant, 2>& last_ignored() const { return last_ignored_; }
  // For `status`, about a witness that this voter cannot hear.
  std::optional<std::string> warning(Instant now) const;

  // Any thread.
  Incarnation incarnation() const { return incarnation_; }
  const log::Ring& ring() const { return ring_; }
  snapshot::Feed& feed() { return feed_; }
  feed::RawReaders& raw_readers() { return raw_readers_; }
  const disk::LogDuties& log_duties() const { return *log_duties_; }
  disk::Disk* disk() { return disk_ ? &*disk_ : nullptr; }
  const disk::Disk* disk() const { return disk_ ? &*disk_ : nullptr; }
  const transfer::Donor& donor() const { return *donor_; }
  // Its keys may be replaced, and the frames then follow.
  const transfer::Options& transfer_options() const { return transfer_options_; }
  // Whether the node's thread is loading the table from the disk, and has got on since the last call.
  bool is_reloading() { return reloading_.has_got_on(); }
  // Bits of Trouble, to report beside those that it knows itself.
  void set_troubles(std::uint32_t troubles) { troubles_.store(troubles, std::memory_order_relaxed); }
  void set_access(health::Access access) { access_ = access; }
  // An operator has shown that this voter's client port can be reached, whatever the other voters find.
  void set_vouched(bool is_vouched) { is_vouched_ = is_vouched; }

  void send(NodeId to, frame::Kind kind, Bytes head, Bytes tail) override {
    exit_if_rolled_back();
    network_.send(to, kind, head, tail);
  }
  void send_log(Bytes marks, Bytes bytes) override {
    exit_if_rolled_back();
    network_.send(kEveryone, frame::Kind::data, marks, bytes, true);
  }
  void recall_log() override { network_.recall(); }
  void flush() override { network_.flush(); }
  bool is_backed_up() const override { return network_.is_backed_up(); }
  void set_affiliation(const frame::Affiliation& affiliation) override;
  void set_format(Format format) override;
  void write_log(Position end) override { disk_->write_to(end); }
  void save(const log::Promise& promise) override { disk_->save(promise); }
  void pause_log() override { disk_->pause(); }
  void resume_log(Position shared) override { disk_->resume(shared); }
  void truncate_log(Position end) override { disk_->truncate(end); }
  void install_snapshot(const log::Point& end, Position shared) override { disk_->install(end, shared); }
  void reload_table(Position to) override;
  log::Point fold_log(Position to) override;
  void fetch(log::Transfer kind, const Address& donor, Epoch epoch, Position from) override;
  void cancel_fetch(log::Transfer kind) override;
  log::Fetched fetched(log::Transfer kind) override { return fetcher(kind).fetched(); }
  void consume(log::Transfer kind, std::size_t bytes) override { fetcher(kind).consume(bytes); }
  Helpers loaders() const override;
  bool can_save_snapshot() override { return saver_->has_room(); }
  void save_snapshot(Bytes bytes) override { saver_->append(bytes); }
  bool sync_snapshot() override;
  void stop_saving_snapshot() override { saver_->cancel(); }
  void show_table(const log::Point& applied, Position end, snapshot::Agreement agreement) override;
  void hide_table() override { feed_.abort(); }
  void show_log(const LogStatus& status) override;
  void show_witness(const log::Witness& witness) override { witness_file_->show(witness); }
  void on_numbered(Sequence last, Instant admitted) override { trace_->note(last, admitted); }
  void on_applied(Bytes records) override { feed_.on_applied(records); }
  void complete(replication::Report& report) override;
  health::Access access() override {
    health::Access access = access_;
    if (is_vouched_) access.reaches |= 1U << config_.node;
    return access;
  }
  std::int64_t unix_ns() override;
  void note(Level level, std::string_view text) override;

 private:
  // Such a node has forgotten its votes, its confirmations and which nonces it has used. Asked before each
  // frame is sealed or believed, so whatever it still sends is a copy of what it sent the first time.
  void exit_if_rolled_back() const {
    if (vmclock_.may_be_rolled_back()) [[unlikely]]
      exit_as_rolled_back();
  }
  [[noreturn]] static void exit_as_rolled_back();
  void note_voters(const frame::Message& message);
  void note_replica(Instant now, const frame::Message& probe);
  std::optional<log::Kept> kept_place() const;
  bool is_no_witness();
  // On network B, for as long as there is none on A.
  const Address& catchup_address() const {
    return (*catchup_addresses_)[catchup_addresses_->front() ? 0 : 1];
  }
  transfer::Fetcher& fetcher(log::Transfer kind) {
    return kind == log::Transfer::log ? log_fetcher_ : snapshot_fetcher_;
  }

  const config::Config& config_;
  const Fd vmclock_device_;
  const table::Vmclock vmclock_ = vmclock_device_ ? table::Vmclock(vmclock_device_) : table::Vmclock();
  const ClockSourceWatch clock_source_{config_};
  const Incarnation incarnation_;
  const OnVoters on_voters_;
  const transfer::Options transfer_options_;
  std::shared_ptr<const frame::Keyring> keys_ = transfer_options_.keys.shared().get();  // Those of network_.
  log::Ring ring_;  // It outlasts the threads that seal its bytes.
  link::Network network_;
  std::shared_ptr<const transfer::Listeners::Addresses> catchup_addresses_;
  std::uint64_t other_version_frames_ = 0;
  frame::Rejections rejected_;  // As of `last_ignored_`.
  std::array<Instant, 2> last_ignored_{};
  Instant other_key_heard_ = Instant::min();
  std::uint8_t dead_networks_ = 0;
  bool is_date_disputed_ = false;

  std::optional<KeptTable> kept_;  // From the last run, until the peer is made.
  table::Table table_;
  TableKeeper keeper_;
  TableFile table_file_;
  std::jthread scrubbing_;
  snapshot::Feed feed_;
  feed::RawReaders raw_readers_;
  std::shared_ptr<disk::LogDuties> log_duties_ = std::make_shared<disk::LogDuties>();
  std::optional<disk::Disk> disk_;
  std::optional<DiskProbe> disk_probe_;
  std::optional<WitnessFile> witness_file_;
  std::string witness_trouble_;  // As last logged.
  std::optional<trace::TraceWriter> trace_;
  std::optional<transfer::Listeners> listeners_;  // Open only while the donor answers.
  std::optional<transfer::Donor> donor_;
  const Helpers spare_;
  transfer::Fetcher log_fetcher_, snapshot_fetcher_;
  std::optional<transfer::Saver> saver_;
  std::jthread populator_;  // Of the ring, so that a restart does not wait for that.
  ClusterId cluster_;
  Tenure tenure_ = 0;
  VoterAddresses voters_;
  Twins twins_;
  log::Stamper stamper_;

  const Instant started_ = Clock::now();
  LongTask reloading_;
  std::atomic<std::uint32_t> troubles_{0};
  std::atomic<health::Access> access_;
  std::atomic<bool> is_vouched_{false};
};

}  // namespace tidecast::node
