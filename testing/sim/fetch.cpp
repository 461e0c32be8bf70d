#include "sim/fetch.hpp"

#include "sim/cluster.hpp"

namespace tidecast::sim {

constexpr std::uint64_t kMostRead = log::kMaxRecordBytes;  // Of a log, at once.

Fetch::Fetch(Cluster& cluster, Process& taker, log::Transfer kind, const Address& donor, Epoch epoch,
             Position position)
    : cluster_(cluster),
      taker_(taker),
      kind_(kind),
      donor_(cluster.at(donor).process),
      side_(donor == cluster.at(donor).address ? 0 : 1),
      epoch_(epoch),
      position_(position),
      tcp_(cluster.network.connect(cluster.at(donor).node, taker.node, cluster.scenario.mtu)),
      due_(cluster.world.now() + 4 * cluster.scenario.latency),
      heard_(cluster.world.now()) {}

log::Fetched Fetch::fetched() const {
  return {position_, pipe_.unread().first(pipe_.unread().size() - in_flight_), end_ ? &*end_ : nullptr};
}

void Fetch::consume(std::size_t size) {
  pipe_.skip(size);
  position_ = position_ + size;
  if (pipe_.unread().empty()) pipe_ = Pipe();
}

void Fetch::break_off(std::string_view why) {
  if (end_) return;
  cluster_.world.count(Event::failed_transfer);
  writer_.reset();
  end_ = {.cause = std::string(why)};
}

void Fetch::step() {
  World& world = cluster_.world;
  if (world.now() < due_) return;
  due_ = world.now() + slowdown_ * world.dice.between(cluster_.transfer_step / 2, cluster_.transfer_step);
  if (end_ || (is_written_ && in_flight_ == 0)) return;
  if (!donor_ || (!donor_->is_alive() && !is_written_)) return break_off("the donor is down");
  if (donor_->affiliation.cluster != taker_.affiliation.cluster)
    return break_off("the donor belongs to another cluster");

  const bool is_open = world.now() >= stalled_until_ && !donor_->is_paused() &&
                       !cluster_.network.is_cut(side_, taker_.node, donor_->node);
  try {
    if (is_open && (kind_ == log::Transfer::log ? give_log() : give_snapshot())) heard_ = world.now();
  } catch (const Error& error) {
    return break_off(error.what());
  }
  if (world.now() - heard_ > cluster_.scenario.timers.transfer_idle) break_off("the donor is silent");
}

void Fetch::carry() {
  in_flight_ -= tcp_ ? tcp_->carry(cluster_.world.now(), in_flight_)
                     : std::min(in_flight_, cluster_.world.dice.spread(256, 65536));
}

bool Fetch::give_log() {
  const Position end = donor_->offer().end_for(epoch_);
  const Folder& folder = *donor_->folder();
  const Position from = position_ + pipe_.unread().size();
  const Position limit = std::min(end, folder.log_end());
  if (in_flight_ == 0) {
    if (end <= from) return true;
    if (const log::Ring& ring = donor_->peer().log().ring(); from >= ring.oldest() || is_in_memory_) {
      is_in_memory_ = true;
      Buffer bytes(std::min(end - from, cluster_.world.dice.spread(1024, kMostRead)));
      if (!ring.copy(from, bytes)) fail("the transfer fell behind what the donor holds in memory");
      pipe_.sink()(bytes);
      in_flight_ = bytes.size();
      carry();
      return true;
    }
    if (from < folder.log_start) {
      cluster_.world.count(Event::log_gone);
      end_ = {.is_log_gone = true};
      return true;
    }
    if (limit <= from) return false;
    const Bytes records = whole_records(folder.log_from(from), std::min(limit - from, kMostRead));
    pipe_.sink()(records);
    in_flight_ = records.size();
  }
  carry();
  return true;
}

bool Fetch::give_snapshot() {
  using Step = snapshot::SnapshotWriter::Step;
  if (const Tree* tree = cluster_.network.tree(); tree && carried_ < tree->shape().table_bytes) {
    carried_ += tcp_->carry(cluster_.world.now(), tree->shape().table_bytes - carried_);
    return true;
  }
  if (!is_written_ && !(holds_scan && has_begun_)) {
    had_damaged_donor_ |= donor_->has_flipped_bit();
    if (!writer_) {
      writer_ = std::make_unique<snapshot::SnapshotWriter>(
          donor_->feed(), position_, holds_scan ? 2048 : cluster_.world.dice.spread(2048, 65536),
          snapshot::Records::omitted, snapshot::Purpose::catch_up);
    }
    const std::size_t before = pipe_.unread().size();
    const Sink garble = [&](Bytes bytes) { pipe_.sink()(Buffer(bytes.size(), std::byte{0x55})); };
    const bool is_garbled = donor_->machine().garbles_snapshots;
    is_written_ = writer_->step(is_garbled ? garble : pipe_.sink()) == Step::done;
    has_wrong_hash_ |= is_garbled;
    in_flight_ += pipe_.unread().size() - before;
    has_begun_ |= pipe_.unread().size() > before;
    if (is_written_) {
      const log::Point& end = writer_->end();
      has_wrong_hash_ |= had_damaged_donor_ &&
                         cluster_.oracle.find(end.epoch, end.sequence).fate.hash != writer_->end_hash();
      writer_.reset();
    }
  }
  if (in_flight_ == 0) return false;
  carry();
  return true;
}

}  // namespace tidecast::sim
