#include "transfer/donor.hpp"

#include <spdlog/spdlog.h>

#include "base/start_thread.hpp"
#include "transfer/pump.hpp"
#include "transfer/witness.hpp"

namespace tidecast::transfer {
namespace {

// A chunk fits the 64 KiB that Linux handles as one packet.
constexpr std::size_t kPacketChunkBytes = 56 * 1024;

// Waiting by sleeping costs the node's thread nothing. The longer the silence, the longer the sleep.
Duration nap_after(Duration silence) { return std::clamp<Duration>(silence / 4, 200us, 5ms); }

}  // namespace

Donor::Donor(const Options& options, Listeners& listeners, snapshot::Feed& feed, const log::Ring& ring,
             disk::Disk* disk)
    : options_(options),
      feed_(feed),
      ring_(ring),
      disk_(disk),
      throttle_(options.bytes_per_second),
      acceptor_(options_, listeners) {
  if (options.bytes_per_second == 0) fail("the rate of catch-up transfers must be above zero");
  stopping_.arm();
  acceptor_thread_ =
      start_thread("donor", options_.cores, [this](const std::stop_token& stop) { run(stop); });
}

Donor::~Donor() {
  acceptor_thread_.request_stop();
  stopping_.ring();
}

// offered() reads the epoch on both sides of the end. Epochs only rise, so if both readings agree, the end
// between them was offered with that epoch.
void Donor::offer(const log::Offer& offer) {
  const auto [epoch, committed] = offer;
  if (epoch == offered_epoch_.load(std::memory_order_relaxed)) {
    if (epoch != Epoch{}) offered_end_.store(committed, std::memory_order_release);
    return;
  }
  offered_epoch_ = Epoch{};
  if (epoch == Epoch{}) return;
  offered_end_ = committed;
  offered_epoch_ = epoch;
}

log::Offer Donor::offered() const {
  const Epoch before = offered_epoch_;
  const Position end = offered_end_;
  return offered_epoch_.load() == before ? log::Offer{before, end} : log::Offer{};
}

void Donor::run(const std::stop_token& stop) {
  // A failure here, such as a shortage of threads, costs the transfers at hand and never the node.
  while (!stop.stop_requested()) {
    try {
      std::vector<Accepted> guests = acceptor_.admit(stopping_.fd());
      sessions_.remove_if([](const Session& each) { return each.has_ended || !each.thread.joinable(); });
      for (Accepted& guest : guests) start(std::move(guest), stop);
    } catch (const std::exception& error) {
      spdlog::error("cannot start a catch-up transfer: {}", error.what());
    }
  }
}

void Donor::start(Accepted guest, const std::stop_token& stop) {
  const bool is_snapshot = guest.want == MessageKind::want_snapshot;
  std::atomic<std::size_t>& running = is_snapshot ? snapshots_running_ : logs_running_;
  if (running >= (is_snapshot ? kMostSnapshots : kMostLogs)) {
    Outlet(guest, options_, throttle_, stop).refuse("the donor is busy with other transfers");
    return;
  }
  Session& session = sessions_.emplace_back();
  ++running;
  try {
    session.thread = std::jthread([this, &session, &running, stop, guest = std::move(guest)]() mutable {
      serve(guest, running, stop);
      session.has_ended = true;
    });
  } catch (const std::system_error&) {
    --running;
    throw;
  }
}

void Donor::serve(Accepted& guest, std::atomic<std::size_t>& running, const std::stop_token& stop) {
  Outlet outlet(guest, options_, throttle_, stop);
  const bool is_snapshot = guest.want == MessageKind::want_snapshot;
  voters_loading_ += is_snapshot && guest.is_voter;
  try {
    if (guest.request.cluster != cluster_.load()) fail("the donor belongs to another cluster");
    if (guest.want == MessageKind::want_witness) {
      if (!was_just_proven(feed_.table())) fail("the donor is not serving");
      outlet.tell(MessageKind::serving);
    } else if (is_snapshot) {
      give_snapshot(outlet, guest.request.position);
    } else {
      give_log(outlet, guest.request);
    }
  } catch (const std::exception& error) {
    // A log transfer has no end of its own: its fetcher hangs up.
    spdlog::log(is_snapshot ? spdlog::level::warn : spdlog::level::debug, "stopped giving {}: {}",
                is_snapshot ? "a snapshot" : "the log", error.what());
    outlet.refuse(error.what());
  }
  voters_loading_ -= is_snapshot && guest.is_voter;
  --running;
}

// One thread scans, seals and sends, so each block stays in its core's cache. A long transfer leaves the scan
// to a second, if there is a core for that. The node's thread only counts the bytes of log that pass: the
// fetcher has them from the broadcast.
void Donor::give_snapshot(Outlet& outlet, Position least_start) {
  using Step = snapshot::SnapshotWriter::Step;
  snapshot::SnapshotWriter writer(feed_, least_start, kPacketChunkBytes, snapshot::Records::omitted,
                                  snapshot::Purpose::catch_up);
  std::uint64_t sent = 0;
  const Sink sink = [&](Bytes bytes) {
    outlet.send_bytes(bytes);
    sent += bytes.size();
  };
  const std::size_t cores = allowed_cores().size();
  for (Step step = writer.step(sink); step != Step::done; step = writer.step(sink)) {
    outlet.flush();
    if (sent >= Pump::kWorthIt && cores >= 2 * snapshots_running_) {
      give_rest(outlet, writer);
      break;
    }
    if (step == Step::worked) continue;
    if (outlet.silence() > options_.idle_limit) fail("the donor's table is not current");
    outlet.pause(nap_after(outlet.silence()));
  }
  outlet.flush();
  ++snapshots_given_;
}

void Donor::give_rest(Outlet& outlet, snapshot::SnapshotWriter& writer) const {
  using Step = snapshot::SnapshotWriter::Step;
  Pump pump("donor scan", {}, [&](Intake& intake, const std::stop_token& stop) {
    const Sink sink = [&](Bytes bytes) {
      copy_bytes(bytes, intake.await_room(bytes.size(), kMaxMessageBytes, stop));
      intake.fill(bytes.size());
    };
    Instant worked = Clock::now();
    for (Step step = writer.step(sink); step != Step::done && !stop.stop_requested();
         step = writer.step(sink)) {
      const Instant now = Clock::now();
      if (step == Step::worked) worked = now;
      if (now - worked > options_.idle_limit) fail("the donor's table is not current");
      if (step == Step::waiting) sleep_unless_stopped(nap_after(now - worked), stop);
    }
  });
  for (Bytes bytes; !(bytes = pump.intake().await_bytes(outlet.stop())).empty();) {
    bytes = bytes.first(std::min(bytes.size(), kMaxMessageBytes));
    outlet.send_bytes(bytes);
    outlet.flush();
    pump.intake().consume(bytes.size());
  }
  if (pump.failure()) fail("{}", *pump.failure());
}

// A disk that is busy writing the log may not read it any faster.
void Donor::give_log(Outlet& outlet, const Request& request) {
  if (!disk_) fail("the donor keeps no log");
  // Past its committed end, this node's log may be another epoch's, with other record boundaries.
  while (offered().end_for(request.epoch) < request.position) idle(outlet);
  const auto rest = give_from_disk(outlet, request);
  if (!rest) return outlet.tell(MessageKind::log_gone);
  give_from_memory(outlet, request.epoch, *rest);
}

std::optional<Position> Donor::give_from_disk(Outlet& outlet, const Request& request) {
  const bool is_in_memory = request.position >= ring_.oldest();
  const auto cursor = is_in_memory ? nullptr : disk_->read_from(request.position);
  if (!is_in_memory && !cursor) return std::nullopt;
  ++logs_given_;
  if (is_in_memory) return request.position;
  // It stays a little longer, or the ring might move past it again.
  while (cursor->position() < std::min(ring_.oldest() + ring_.size() / 4, offered().end_for(request.epoch))) {
    if (const Bytes records = cursor->read(offered().end_for(request.epoch)); !records.empty()) {
      offered().end_for(request.epoch);  // The log may have been replaced during the read.
      outlet.send_bytes(records);
      outlet.flush();
    } else if (outlet.silence() > options_.idle_limit) {
      fail("the donor's disk is not keeping up with its log");
    } else {
      outlet.pause(nap_after(outlet.silence()));
    }
  }
  return cursor->position();
}

void Donor::give_from_memory(Outlet& outlet, Epoch epoch, Position from) {
  for (Buffer buffer(kPacketChunkBytes);;) {
    const std::size_t size = std::min(buffer.size(), std::max(offered().end_for(epoch), from) - from);
    if (size == 0) {
      idle(outlet);
      continue;
    }
    const MutableBytes bytes = std::span(buffer).first(size);
    if (!ring_.copy(from, bytes)) fail("the transfer fell behind what the donor holds in memory");
    offered().end_for(epoch);  // The log may have been replaced during the copy.
    outlet.send_bytes(bytes);
    outlet.flush();
    from = from + size;
  }
}

void Donor::idle(Outlet& outlet) const {
  if (outlet.silence() > options_.idle_limit / 4) outlet.tell(MessageKind::keep_alive);
  outlet.pause(nap_after(outlet.silence()));
}

}  // namespace tidecast::transfer
