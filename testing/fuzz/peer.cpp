// Each piece is a Step and the body of an authentic message, for a standby or for a newly elected primary.
#include "replication/peer.hpp"

#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

using frame::Kind;
using namespace replication;

struct Step {
  Kind kind{};
  std::uint8_t sender = 0;
  std::uint8_t incarnation = 0;
  std::uint8_t pause = 1;            // Squared, in microseconds.
  std::uint8_t tail_at = UINT8_MAX;  // That stands for the body's end, since a probe is longer.
};

constexpr ClusterId kCluster{1};

Incarnation incarnation_of(NodeId node, std::uint8_t incarnation = 0) { return {node + 1U, incarnation}; }

// A voter whose disk finishes at once, and whose client always has writes.
class Voter final : Host {
 public:
  explicit Voter(NodeId node)
      : node_(node),
        peer_(
            {.node = node, .incarnation = incarnation_of(node), .seed = 1, .max_body = frame::max_body(1500)},
            *this, table_, ring_, {.promise = {.founded = true, .cluster = kCluster}}, now_) {}

  void win_election() {
    for (int turns = 0; !peer_.is_primary(); turns++) {
      require(turns < 1000, "five willing voters elect a primary");
      turn(1ms);
      const auto vote_request = std::exchange(vote_request_, std::nullopt);
      for (std::uint8_t node = 1; vote_request && node < kVoters; node++) {
        const election::Vote vote{peer_.epoch(), incarnation_of(node_), vote_request->round, 1, 0, 1};
        deliver({Kind::vote, node}, bytes_of(vote));
      }
    }
  }

  void deliver(const Step& step, Bytes body) {
    // Only a welcome may throw: one with other settings ends the node, by design.
    const bool lives = accepts([&] {
      const frame::Header header{
          .kind = step.kind,
          .sender = step.sender,
          .incarnation = incarnation_of(step.sender, step.incarnation),
          .cluster = kCluster,
          .head_size = static_cast<std::uint16_t>(step.tail_at < UINT8_MAX ? step.tail_at : body.size())};
      peer_.on_message(now_, {header, body});
    });
    require(lives || step.kind == Kind::welcome, "a message is dropped, not thrown");
    turn(step.pause * step.pause * 1us);
  }

  // Whether it applied a write.
  bool play(Bytes input) {
    for (Bytes body : pieces_of(input)) {
      if (const auto step = take<Step>(body)) deliver(*step, body);
    }
    return table_.keys() > 0;
  }

  const Peer& peer() const { return peer_; }
  const Buffer& sent() const { return sent_; }

 private:
  void turn(Duration pause) {
    drafts_.emplace_back().make(table_, requests_);
    outcomes_.clear();
    peer_.submit(now_, {requests_, drafts_.back()}, false, outcomes_);
    peer_.on_disk(disk_);
    const bool lives = accepts([&] { peer_.poll(now_ += pause); });
    require(lives || peer_.capacity() > table_.capacity(), "only a larger capacity ends the node");
  }

  void send(NodeId /*to*/, Kind kind, Bytes head, Bytes tail) override {
    if (kind == Kind::vote_request)
      vote_request_ = take<election::VoteRequest>(head);
    else
      add_piece(sent_, {bytes_of(Step{kind, static_cast<std::uint8_t>(node_), 0, 1,
                                      static_cast<std::uint8_t>(head.size())}),
                        head, tail});
  }
  void flush() override {}
  void set_affiliation(const frame::Affiliation& /*affiliation*/) override {}
  void write_log(Position end) override { disk_.synced = end; }
  void save(const log::Promise& /*promise*/) override { disk_.commands_done++; }
  void truncate_log(Position end) override { disk_ = {end, disk_.commands_done + 1}; }
  void install_snapshot(const log::Point& end, Position) override { truncate_log(end.position); }
  void pause_log() override { disk_.commands_done++; }
  void resume_log(Position) override { disk_.commands_done++; }
  void fetch(log::Transfer /*kind*/, const Address& /*donor*/, Epoch /*epoch*/, Position /*from*/) override {}
  void cancel_fetch(log::Transfer /*kind*/) override {}
  log::Fetched fetched(log::Transfer /*kind*/) override { return {}; }
  void consume(log::Transfer /*kind*/, std::size_t /*bytes*/) override {}
  bool can_save_snapshot() override { return true; }
  void save_snapshot(Bytes /*bytes*/) override {}
  bool sync_snapshot() override { return true; }
  void stop_saving_snapshot() override {}
  void hide_table() override {}
  void show_table(const log::Point& /*applied*/, Position /*end*/, snapshot::Agreement /*agreed*/) override {}
  void show_log(const LogStatus& /*status*/) override {}
  void show_witness(const log::Witness& /*witness*/) override {}
  void on_applied(Bytes /*records*/) override {}
  void complete(Report& /*report*/) override {}
  std::int64_t unix_ns() override { return 0; }
  void note(Level /*level*/, std::string_view /*text*/) override {}
  void reload_table(Position /*to*/) override { fail("there is no disk"); }
  log::Point fold_log(Position /*to*/) override { fail("there is no disk"); }

  NodeId node_;
  Instant now_{1000s};
  log::DiskProgress disk_;
  std::optional<election::VoteRequest> vote_request_;
  Buffer sent_;
  table::Table table_{kCapacity};
  log::Ring ring_{64 << 10};
  Buffer requests_ = sample_requests();
  std::deque<writes::Draft> drafts_;  // A paused sequencer keeps its batches.
  std::vector<writes::Outcome> outcomes_;
  Peer peer_;
};

bool run_follower(Bytes input) { return Voter(1).play(input); }

bool run_primary(Bytes input) {
  Voter voter(0);
  voter.win_election();
  return voter.play(input);
}

struct Conversation {
  Buffer to_primary;
  Buffer from_primary;
};

// An epoch opens, gets its capacity, commits a few records, repairs one and answers a probe.
Conversation converse() {
  Voter primary(0);
  primary.win_election();
  Buffer heard;
  const auto say = [&](Step step, Bytes head, Bytes tail = {}) {
    step.tail_at = std::min<std::size_t>(head.size(), UINT8_MAX);
    Buffer piece;
    add_piece(piece, {bytes_of(step), head, tail});
    primary.play(piece);
    append(heard, piece);
  };
  const Epoch epoch = primary.peer().epoch();
  for (std::uint8_t node = 1; node < kVoters; node++)
    say({Kind::probe, node}, bytes_of(Probe{.report = {.epoch = epoch, .memory = kCapacity}}));
  for (int count = 0; count < 16; count++) {
    const Position end = primary.peer().log().end().position;
    // The longer pause brings the roll call that logs the capacity.
    say({Kind::confirm, static_cast<std::uint8_t>(1 + count % 4), 0,
         static_cast<std::uint8_t>(count == 4 ? 80 : 8)},
        bytes_of(Confirm{.epoch = epoch, .received = end, .synced = end, .joined = 1, .applied = end}));
  }
  say({Kind::nack, 7, 0, 30}, bytes_of(Nack{epoch}), bytes_of(repair::Range{{0}, {200}}));
  say({Kind::probe, 1}, bytes_of(Probe{.report = {epoch}, .nonce = {incarnation_of(1), 1}}));
  return {heard, primary.sent()};
}

// Puts a parity frame in the place of each data frame, so a follower applies only what it has rebuilt.
Buffer as_parity(Bytes from_primary) {
  Buffer result, log;
  repair::ParityEncoder encoder;
  for (const Bytes piece : pieces_of(from_primary)) {
    Bytes rest = piece;
    Step step = take<Step>(rest).value();
    if (step.kind != Kind::data) {
      add_piece(result, {piece});
      continue;
    }
    Marks marks = take<Marks>(rest).value();
    append(log, rest);
    encoder.on_frame(std::exchange(marks.position, marks.sent), rest);
    const Bytes sum = encoder.next_sum(
        [&](const repair::Range& range) { return Bytes(log).subspan(range.from.value, range.size()); });
    step.kind = Kind::parity;
    add_piece(result, {bytes_of(step), bytes_of(marks), bytes_of(encoder.cover()), sum});
  }
  return result;
}

Seeds follower_seeds() {
  const Buffer first = converse().from_primary;
  Buffer then_election = first;
  add_piece(then_election, {bytes_of(Step{Kind::take_over}), bytes_of(TakeOver{{1}, incarnation_of(1)})});
  add_piece(then_election,
            {bytes_of(Step{Kind::vote_request, 2}), bytes_of(election::VoteRequest{{3}, {1}, {9999}})});
  return {first, then_election, as_parity(first)};
}

Seeds primary_seeds() { return {converse().to_primary}; }

}  // namespace

const Target kFollower{"follower", run_follower, follower_seeds};
const Target kPrimary{"primary", run_primary, primary_seeds};

}  // namespace tidecast::fuzz
