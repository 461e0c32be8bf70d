#include "sim/fetch.hpp"

#include "sim/cluster.hpp"

namespace tidecast::sim {

using Result = log::FetchEnd::Result;

constexpr std::uint64_t kMostRead = log::kMaxRecordBytes;  // Of a log, at once.

Fetch::Fetch(Cluster& cluster, Process& taker, const Address& donor, std::optional<Epoch> epoch,
             Position position)
    : cluster_(cluster),
      taker_(taker),
      donor_(cluster.at(donor).process),
      epoch_(epoch),
      position_(position),
      due_(cluster.world.now() + 4 * cluster.scenario.latency),
      heard_(cluster.world.now()) {
  if (Tree* tree = cluster.network.tree()) flow_.emplace(*tree, cluster.at(donor).node, cluster.scenario.mtu);
}

Bytes Fetch::arrived() const {
  return is_snapshot() ? Bytes{} : pipe_.unread().first(pipe_.unread().size() - in_flight_);
}

void Fetch::consume(std::size_t size) {
  pipe_.skip(size);
  position_ = position_ + size;
  if (pipe_.unread().empty()) pipe_ = Pipe();
}

std::optional<log::FetchEnd> Fetch::ending() const { return arrived().empty() ? ending_ : std::nullopt; }

void Fetch::break_off(std::string_view why) {
  if (ending_) return;
  cluster_.world.count(Event::failed_transfer);
  cluster_.world.note("node {}: its transfer failed: {}", taker_.node, why);
  writer_.reset();
  ending_ = {Result::failed};
}

void Fetch::step() {
  World& world = cluster_.world;
  if (world.now() < due_) return;
  due_ = world.now() + world.dice.between(cluster_.transfer_step / 2, cluster_.transfer_step);
  if (ending_) return;
  if (!donor_ || (!donor_->is_alive() && !is_written_)) return break_off("the donor is down");

  const bool is_open = world.now() >= stalled_until_ && !donor_->is_paused() &&
                       !cluster_.network.is_cut(taker_.node, donor_->node);
  try {
    if (is_open && (is_snapshot() ? give_snapshot() : give_log())) heard_ = world.now();
  } catch (const Error& error) {
    return break_off(error.what());
  }
  if (world.now() - heard_ > cluster_.scenario.timers.transfer_idle) break_off("the donor is silent");
}

bool Fetch::give_log() {
  const auto [epoch, end] = donor_->offer();
  if (!donor_->folder() || epoch != *epoch_) fail("the donor does not offer that epoch");
  const Folder& folder = *donor_->folder();
  const Position from = position_ + pipe_.unread().size();
  const Position limit = std::min(end, folder.log_end());
  if (in_flight_ == 0) {
    if (end <= from) return true;
    if (from < folder.log_start) {
      cluster_.world.count(Event::log_gone);
      ending_ = {Result::log_gone};
      return true;
    }
    if (limit <= from) return false;
    const Bytes records = whole_records(folder.log_from(from), std::min(limit - from, kMostRead));
    pipe_.sink()(records);
    in_flight_ = records.size();
  }
  in_flight_ -=
      flow_ ? flow_->carry(in_flight_) : std::min(in_flight_, cluster_.world.dice.spread(256, 65536));
  return true;
}

bool Fetch::give_snapshot() {
  using Step = snapshot::SnapshotWriter::Step;
  if (flow_ && !writer_ && !is_written_) {
    const Position applied = std::max(donor_->peer().log().applied().position, position_);
    const std::uint64_t weight = cluster_.network.tree()->shape().table_bytes + (applied - position_);
    carried_ += flow_->carry(weight - carried_);
    if (carried_ < weight) return true;
  }
  if (!is_written_) {
    // A real scan would fail on the damaged entry too, but only after a second of retries.
    if (donor_->has_flipped_bit()) fail("the donor's table is damaged");
    if (!writer_)
      writer_ = std::make_unique<snapshot::SnapshotWriter>(donor_->feed(), position_,
                                                           cluster_.world.dice.spread(2048, 65536));
    is_written_ = writer_->step(pipe_.sink()) == Step::done;
    if (is_written_) writer_.reset();
  }
  if (pipe_.unread().empty()) return false;
  load_blocks();
  return true;
}

void Fetch::load_blocks() {
  if (!loader_) {
    snapshot::read_preamble(pipe_.source());
    loader_.emplace(taker_.table());
  }
  do {
    try {
      if (const auto end = loader_->step(pipe_.source())) ending_ = {Result::loaded, *end};
    } catch (const Error& error) {
      if (cluster_.has_stray_writes) throw;
      violate(kOrder, "node {} cannot load a sound snapshot: {}", taker_.node, error.what());
    }
  } while (!pipe_.unread().empty() && cluster_.world.dice.chance(0.8));
}

}  // namespace tidecast::sim
