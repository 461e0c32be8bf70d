#include "lab/floor.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/threads.hpp"
#include "lab/namespaces.hpp"
#include "lab/process.hpp"
#include "lab/switch.hpp"

namespace tidecast::lab {
namespace {

constexpr std::size_t kMostSamples = 500'000'000;
constexpr std::size_t kLeastFrameBytes = 80;
constexpr Duration kLinger = 200ms;  // For the last frames to arrive.

struct Probe {
  frame::Header header;
  std::uint64_t index;
  std::int64_t sent;
};
static_assert(sizeof(Probe) <= kLeastFrameBytes);

// Memory that all the processes share. Row 0 is the sender's, for confirmations.
class Board {
 public:
  struct Signals {
    std::atomic<std::size_t> ready, sent;
    std::atomic<bool> go, stop;
    Duration sending_time;
  };

  Board(std::size_t nodes, std::size_t frames)
      : frames_(frames),
        memory_(kRowsOffset + nodes * frames * sizeof(std::uint32_t), PROT_READ | PROT_WRITE,
                MAP_SHARED | MAP_ANONYMOUS) {}

  Signals& signals() const { return *reinterpret_cast<Signals*>(memory_.data()); }
  // Nanoseconds for each frame; 0 if it never came.
  std::span<std::uint32_t> row(NodeId node) const {
    return {reinterpret_cast<std::uint32_t*>(memory_.data() + kRowsOffset) + node * frames_, frames_};
  }

 private:
  static constexpr std::size_t kRowsOffset = 4096;
  std::size_t frames_;
  Mapping memory_;
};

// Stands in for one node, in a process of its own.
class Station {
 public:
  Station(NodeId node, Idle idle, const FloorOptions& options, const Network& network, const Board& board)
      : node_(node),
        idle_(idle),
        options_(options),
        signals_(board.signals()),
        delays_(board.row(node)),
        link_(link::open({options.network.link, network.interface_of(node)})) {
    std::ranges::fill(delays_, 0);
    ++signals_.ready;
    while (!signals_.go) std::this_thread::sleep_for(1ms);
  }

  void broadcast() {
    std::vector<std::uint8_t> answers(delays_.size());
    const auto listen_until = [&](Instant time) {
      do {
        const auto probe = receive(time - Clock::now());
        if (probe && ++answers[probe->index] == 2) note(*probe);
      } while (Clock::now() < time);
    };
    const Instant start = Clock::now();
    const std::chrono::duration<double> gap(1 / options_.frames_per_second);
    const Instant end = start + duration_cast<Duration>(gap * delays_.size());
    std::size_t index = 0;
    for (; index < delays_.size() && Clock::now() < end; ++index) {
      listen_until(start + duration_cast<Duration>(gap * index));
      send({.index = index, .sent = Clock::now().time_since_epoch().count()}, frame::kBroadcast,
           options_.frame_bytes);
    }
    signals_.sent = index;
    signals_.sending_time = Clock::now() - start;
    listen_until(Clock::now() + kLinger);
  }

  void listen() {
    while (!signals_.stop.load(std::memory_order_relaxed)) {
      const auto probe = receive(kLinger);
      if (!probe) continue;
      note(*probe);
      if (options_.confirm && node_ < kVoters) send(*probe, probe->header.source, kLeastFrameBytes);
    }
  }

 private:
  std::optional<Probe> receive(Duration most) {
    Bytes frame = link_->receive();
    if (frame.empty() && most > 0s) {
      if (idle_ == Idle::yield) sched_yield();
      if (idle_ == Idle::sleep) never_rung_.wait(most, link_->fd());
    }
    const auto probe = take<Probe>(frame);
    return probe && probe->index < delays_.size() ? probe : std::nullopt;
  }

  void send(Probe probe, const frame::Mac& to, std::size_t size) {
    probe.header = {to, link_->mac(), frame::kEtherTypeBigEndian};
    store_at(link_->reserve().data(), probe);
    link_->queue(size);
    link_->flush();
  }

  void note(const Probe& probe) {
    const std::int64_t delay = Clock::now().time_since_epoch().count() - probe.sent;
    delays_[probe.index] = std::clamp<std::int64_t>(delay, 1, UINT32_MAX);
  }

  NodeId node_;
  Idle idle_;
  const FloorOptions& options_;
  Board::Signals& signals_;
  std::span<std::uint32_t> delays_;
  std::unique_ptr<link::Link> link_;
  Doorbell never_rung_;
};

int fork_station(NodeId node, const Seat& seat, const FloorOptions& options, const Network& network,
                 const Board& board) {
  if (const int child = fork_child()) return child;
  try {
    prctl(PR_SET_TIMERSLACK, 1);
    if (setns(network.namespace_of(node), CLONE_NEWNET) != 0) fail_errno("cannot enter a network namespace");
    place_thread("floor", seat.cores());
    Station station(node, seat.idle, options, network, board);
    node == 0 ? station.broadcast() : station.listen();
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidecast: node {}: {}\n", node, error.what());
    _exit(1);
  }
}

void summarise(const Board& board, std::size_t nodes, Floor& floor) {
  const std::size_t sent = board.signals().sent;
  floor.frames_per_second = sent / to_seconds(board.signals().sending_time);
  for (std::size_t index = sent / 11; index < sent; ++index) {
    const std::uint64_t lost_before = floor.lost;
    Duration slowest{};
    for (std::size_t node = 1; node < nodes; ++node) {
      const Duration delay(board.row(node)[index]);
      delay > 0s ? floor.each.record(delay) : void(++floor.lost);
      slowest = std::max(slowest, delay);
    }
    if (floor.lost == lost_before) floor.slowest.record(slowest);
    if (const Duration delay(board.row(0)[index]); delay > 0s) floor.confirmed.record(delay);
  }
}

}  // namespace

Floor measure_floor(const FloorOptions& options) {
  const std::size_t nodes = options.nodes.size();
  const double frames =
      options.frames_per_second * std::chrono::duration<double>(options.length).count() * 1.1;
  if (!(frames >= 10 && frames * nodes <= kMostSamples)) {
    fail("the rate and time must come to between 10 and {} frames", kMostSamples / nodes);
  }
  gain_privileges(options.network);
  const ClaimedPlacement placement(options.nodes, options.cores);
  place_thread("floor", placement.cores);
  const Network network(options.nodes, options.network);
  const std::size_t most_bytes = network.mtu() + frame::kEthernetHeaderBytes;
  if (options.frame_bytes < kLeastFrameBytes || options.frame_bytes > most_bytes) {
    fail("a frame on these links has from {} to {} bytes", kLeastFrameBytes, most_bytes);
  }

  const Board board(nodes, static_cast<std::size_t>(frames));
  std::vector<int> children(nodes);
  for (const NodeId node : options.nodes) {
    children[node] = fork_station(node, placement.nodes[node], options, network, board);
  }
  while (board.signals().ready < nodes) {
    if (waitpid(-1, nullptr, WNOHANG) > 0) fail("a node could not start");
    std::this_thread::sleep_for(1ms);
  }
  std::optional<Switch> fabric;
  if (options.network.fabric == Fabric::parallel_switch)
    fabric.emplace(network, options.network.trunks, placement);
  board.signals().go = true;
  int status = 0;
  waitpid(children.front(), &status, 0);
  if (status != 0) fail("the node that broadcasts did not finish");
  board.signals().stop = true;
  fabric.reset();
  while (wait(nullptr) > 0) continue;

  Floor floor{.idle = placement.idle};
  summarise(board, nodes, floor);
  return floor;
}

}  // namespace tidecast::lab
