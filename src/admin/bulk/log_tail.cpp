#include "bulk/log_tail.hpp"

#include <algorithm>
#include <thread>

#include "base/cluster_id.hpp"
#include "client/cluster.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;

// A voter that is cut off cannot be told from an idle cluster, so a silent one is left for the next.
class Tail {
 public:
  Tail(const std::string& server, const client::Access& access, const TailOptions& options,
       const std::function<void(Bytes)>& take)
      : cluster_({server}, access),
        options_(options),
        take_(take),
        last_(options.after),
        next_(last_ ? last_->last().next() : std::max(options.from, Sequence{1})) {
    cluster_.connect(server);
  }

  bool run() {
    Instant deadline = Clock::now() + options_.patience;
    for (;; std::this_thread::sleep_for(20ms)) {
      const Sequence before = next_;
      Round round;
      // The primary comes last: it has the most to do, and only its log is sure to be complete.
      const std::optional<std::string> primary = find_primary();
      std::vector<std::string> servers = cluster_.servers();
      std::ranges::partition(servers, [&](const std::string& server) { return server != primary; });
      for (const std::string& server : servers) {
        const bool ended = read_from(server, round);
        if (next_ > options_.until || (ended && server == primary)) return true;
      }
      if (round.has_stranger && !round.reached) fail("{}", round.trouble);
      if (round.oldest && !round.reached && next_ == before) {
        fail(
            "the log no longer reaches back to write {}: it starts at {}. storage.retain_log sets how much "
            "is kept",
            next_.value, round.oldest->value);
      }
      if (!options_.follow && !primary && round.reached) return false;
      const bool is_idle = options_.follow && round.reached && !round.oldest;
      if (next_ > before || is_idle) deadline = Clock::now() + options_.patience;
      if (Clock::now() > deadline) fail("no voter gives write {}: {}", next_.value, round.trouble);
    }
  }

 private:
  // What asking every voter once has shown.
  struct Round {
    bool reached = false;            // Some log holds the next write, or will.
    std::optional<Sequence> oldest;  // In the logs that start too late.
    bool has_stranger = false;       // Another cluster has a primary at these addresses.
    std::string trouble = "none that answers has it";
  };

  std::optional<std::string> find_primary() {
    try {
      return cluster_.connect_to_primary(Clock::now() + kElectionWait).server();
    } catch (const client::ConnectionLost&) {
      return std::nullopt;
    }
  }

  // True if it read that node's log to the end.
  bool read_from(const std::string& server, Round& round) {
    try {
      client::Connection voter = cluster_.connect(server);
      const client::Fields info = voter.info();
      if (info.number("node") >= kVoters) return false;
      if (options_.cluster && parse_cluster_id(info.text("cluster_id")) != options_.cluster) {
        round.trouble = fmt::format("{} is not of cluster {}", server, to_string(options_.cluster));
        round.has_stranger |= info.text("role") == "primary";
        return false;
      }
      if (const Sequence oldest{info.number("oldest_logged_seq")}; oldest > next_) {
        round.oldest = std::min(round.oldest.value_or(oldest), oldest);
        return false;
      }
      round.reached = true;
      // An opening that uses no number may stand in the batch before the next write's.
      const Sequence again{last_ ? std::max(next_.value - 1, info.number("oldest_logged_seq")) : next_.value};
      const std::string from = std::to_string(again.value);
      read(options_.follow ? client::BulkStream(voter, {"LOG", from, "FOLLOW"})
                           : client::BulkStream(voter, {"LOG", from}));
      return true;
    } catch (const client::ConnectionLost& error) {
      round.trouble = error.what();
    } catch (const client::Rejected& refusal) {
      if (std::string_view(refusal.what()).starts_with("NOPERM")) throw;
      round.trouble = fmt::format("{}: {}", server, refusal.what());
    }
    return false;
  }

  void read(client::BulkStream stream) {
    Buffer held;
    while (next_ <= options_.until) {
      const Bytes piece = stream.next();
      if (piece.empty()) return;
      append(held, piece);
      Bytes rest = held;
      while (const auto record = log::take_record(rest)) {
        if (!is_next(record->header)) continue;
        append(fresh_, bytes_of(record->header));
        append(fresh_, record->body);
        last_ = record->header;
        next_ = last_->last().next();
      }
      held.erase(held.begin(), held.end() - std::ssize(rest));
      if (!fresh_.empty()) take_(fresh_);
      fresh_.clear();
    }
  }

  bool is_next(const log::RecordHeader& header) const {
    if (header.count == 0 && header.kind != log::RecordKind::opening) return false;
    if (last_ ? disk::is_within(header, last_->epoch, last_->last()) : header.last() < next_) return false;
    if (header.first() > next_ ||
        (last_ && (header.first() != next_ || header.previous_epoch != last_->epoch)))
      fail("the log does not go on from write {}", next_.value - 1);
    return true;
  }

  client::Cluster cluster_;
  const TailOptions& options_;
  const std::function<void(Bytes)>& take_;
  std::optional<log::RecordHeader> last_;
  Sequence next_;
  Buffer fresh_;
};

}  // namespace

bool tail_log(const std::string& server, const client::Access& access, const TailOptions& options,
              const std::function<void(Bytes)>& take) {
  return Tail(server, access, options, take).run();
}

}  // namespace tidecast::bulk
