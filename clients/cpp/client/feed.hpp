// Follows the change feed across nodes: which one to ask, when to leave it, and when to give up.
#pragma once

#include <deque>

#include "base/feed_format.hpp"
#include "base/formats.hpp"
#include "client/checkup.hpp"
#include "client/cursor_time.hpp"
#include "client/rota.hpp"
#include "client/round.hpp"

namespace tidecast::client {

struct FeedOptions {
  std::vector<std::string> prefixes;  // None: every key.
  bool imports = false;               // Also the layouts and the import's marker, whatever the prefixes.
  bool raw = false;                   // Log records from voters, in place of packed writes from any node.
  Duration wait = 100ms;              // How long a node may keep a request while it has no write for it.
  std::size_t in_flight = 1;          // More cover a long round trip, but make fresh_as_of() older.
  // It asks nodes for the age of their data, and now and then leaves one whose data is older than this.
  std::optional<Duration> most_age{};
  // Once three voters lack the next write, how long to wait for others that are down or refuse.
  Duration waits_for_the_rest = 2s;
  // What it takes to give a write up after that wait. Raw records always take a majority.
  Round::Proof least_proof = Round::Proof::in_reach;
  Duration most_patience = 8s;           // For one node that has been silent again and again.
  std::vector<std::string> asks_last{};  // In this order.
  // It costs six round trips, and is needless if the cluster was given every voter.
  bool finds_voters = true;
  Format format = kNewestFormat;  // The newest of the raw records that it takes.
  CursorTime time{};              // Of the cursor that it starts from.
};

// The feed cannot go on from its cursor, now or later.
class FeedBroken : public Error {
 public:
  enum class Cause { gone, discarded, other_book, other_history };

  FeedBroken(Cause why, Sequence at, const std::string& text) : Error(text), cause(why), number(at) {}

  Cause cause;
  // gone: the oldest write that a voter has. discarded: the last number before those that were skipped.
  Sequence number;
};

// For one thread. It never waits for a primary, so it may share `cluster` with a client.
class Feed {
 public:
  // `start` is a cursor's text, NOW, or @ and microseconds since 1970.
  Feed(Cluster& cluster, std::string start, FeedOptions options);

  // The next writes, packed or raw, and valid until the next call. They may be none, and cursor() may have
  // moved even so. Nothing if no node has answered well by `deadline`, which connecting may overrun.
  //
  // Throws FeedBroken. Throws Rejected or an Error if a node has refused the login or the request, and no
  // other has served it. It may be called again after that.
  std::optional<Bytes> next(Instant deadline);

  // After all that next() has given. Once that has given anything, the cursor's own write is acknowledged.
  const Cursor& cursor() const { return cursor_; }
  const CursorTime& time() const { return time_; }
  // The cursor covers all that a read on any node would have seen which began at that time.
  Instant fresh_as_of() const { return fresh_as_of_; }
  // Why the last node was left or passed over.
  const std::string& trouble() const { return trouble_; }
  // A node has refused the login since the feed was last served. next() hides that while another may serve.
  bool was_login_refused() const { return was_login_refused_; }
  // The node that has just answered next().
  const std::string& server() const { return link_.value().connection.server(); }
  // When it turned to that node.
  Instant linked_at() const { return link_.value().began; }
  // The highest that a node was in when the feed turned to it.
  Epoch epoch() const { return epoch_; }

 private:
  // The node that is being read.
  struct Link {
    Connection connection;
    Pace pace;
    bool is_last_resort = false;  // There are other nodes that should bear this feed.
    std::deque<Instant> sent{};   // Of the requests in flight.
    Checkup checkup{};
    Epoch epoch{connection.identity().epoch};
    ClusterId cluster = parse_cluster_id(connection.identity().cluster).value_or(ClusterId{});
    Instant began = Clock::now();
    bool has_served = false;
    bool awaits_ok = false;  // For CLIENT AGES.
    Duration age{};          // Of the node's data, at its last reply.
  };

  // The node's table had reached `newest` at or after `asked`, and was then `age` old at most.
  struct Proof {
    Instant asked;
    Sequence newest;
    Duration age;
  };

  using Term = std::pair<std::uint64_t, std::string>;
  static Term term_of(const Identity& node) { return {node.epoch, node.primary}; }

  void connect(const Roster::Node& node);
  void find_voters(Connection& teller, Duration patience);
  void begin_link(Connection connection, Duration patience);
  void end_round(Instant deadline);
  void judge_lack(const std::optional<Round::Lack>& lack, Instant now);
  void ask(std::string_view cursor);
  const Reply* await_reply(Instant deadline);
  const Reply* try_receive();
  Bytes accept(const Reply& reply);
  void prove(Instant asked, std::optional<std::uint64_t> newest, Duration age);
  void on_error(const Reply& reply);
  void judge_link();
  void judge_age();
  void leave(std::string why);

  Cluster& cluster_;
  const FeedOptions options_;
  std::string start_;  // Until the first reply.
  Cursor cursor_;
  CursorTime time_ = options_.time;
  Instant fresh_as_of_ = Instant::min();
  Instant level_as_of_ = Instant::min();  // The same, for a read on the node that it followed.
  std::deque<Proof> proofs_;              // That the cursor has yet to reach.
  Epoch epoch_;
  Term surveyed_;  // The last whose primary it tried to ask for the voters.
  std::optional<Link> link_;
  Round round_;
  std::exception_ptr refusal_;  // In that round.
  Rota rota_;
  Duration round_trip_{};  // To the last node that answered.
  int tolerance_ = 1;      // It doubles with each slow node, since the next may be no better.
  Duration rest_;          // Between rounds.
  Duration stay_;          // On a last resort.
  Duration aged_stay_{};   // On a node whose data is too old.
  std::optional<Instant> lacked_since_;
  bool was_login_refused_ = false;
  std::string trouble_ = "no node has answered";
};

}  // namespace tidecast::client
