#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "base/address.hpp"
#include "disk/disk.hpp"
#include "log/transfer.hpp"
#include "snapshot/writer.hpp"
#include "transfer/outlet.hpp"

namespace tidecast::transfer {

// Serves the log and snapshots to nodes that are catching up, from threads of its own.
class Donor {  // NOLINT(clang-analyzer-optin.performance.Padding): the offer has its own cache line.
 public:
  static constexpr std::size_t kMostSnapshots = snapshot::Feed::kMostCatchUps;
  static constexpr std::size_t kMostLogs = 128;

  // `disk` is null on a plain replica, which gives only snapshots.
  Donor(const Options& options, Listeners& listeners, snapshot::Feed& feed, const log::Ring& ring,
        disk::Disk* disk);
  ~Donor();

  // For the node's thread; cheap enough for every turn.
  void offer(const log::Offer& offer);

  // Any thread. It gives only to nodes of this cluster.
  void set_cluster(ClusterId cluster) { cluster_ = cluster; }
  bool is_busy() const { return snapshots_running_ >= kMostSnapshots; }  // It would turn a snapshot away.
  // How many more it should be asked for. Commits may be waiting for a voter, so that shares with nobody.
  std::size_t free_places() const { return voters_loading_ > 0 ? 0 : kMostSnapshots - snapshots_running_; }
  std::size_t snapshots_running() const { return snapshots_running_; }
  std::uint64_t snapshots_given() const { return snapshots_given_; }  // Sent to their end.
  std::uint64_t logs_given() const { return logs_given_; }            // Begun.

 private:
  struct Session {
    std::atomic<bool> has_ended{false};
    std::jthread thread;
  };

  void run(const std::stop_token& stop);
  void start(Accepted guest, const std::stop_token& stop);
  void serve(Accepted& guest, std::atomic<std::size_t>& running, const std::stop_token& stop);
  void give_snapshot(Outlet& outlet, Position least_start);
  void give_rest(Outlet& outlet, snapshot::SnapshotWriter& writer) const;
  void give_log(Outlet& outlet, const Request& request);
  // Until the ring holds the rest, which starts at the position returned. Nothing if the log is gone.
  std::optional<Position> give_from_disk(Outlet& outlet, const Request& request);
  void give_from_memory(Outlet& outlet, Epoch epoch, Position from);
  void idle(Outlet& outlet) const;
  log::Offer offered() const;

  const Options options_;
  snapshot::Feed& feed_;
  const log::Ring& ring_;
  disk::Disk* disk_;
  Throttle throttle_;
  Acceptor acceptor_;
  Doorbell stopping_;
  std::atomic<ClusterId> cluster_{};

  alignas(kCacheLine) std::atomic<Epoch> offered_epoch_{};
  std::atomic<Position> offered_end_{};

  alignas(kCacheLine) std::atomic<std::size_t> snapshots_running_{0};
  std::atomic<std::size_t> logs_running_{0}, voters_loading_{0};
  std::atomic<std::uint64_t> snapshots_given_{0};
  std::atomic<std::uint64_t> logs_given_{0};

  std::list<Session> sessions_;  // The acceptor's thread only. They stop with it.
  std::jthread acceptor_thread_;
};

}  // namespace tidecast::transfer
