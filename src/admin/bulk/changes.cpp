#include "bulk/changes.hpp"

#include <algorithm>
#include <thread>

#include "bulk/change_lines.hpp"
#include "client/cluster.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;
constexpr Duration kTimeout = 30s;

// A voter that is cut off cannot be told from an idle cluster, so a silent one is left for the next.
class Tail {
 public:
  Tail(const std::string& server, const client::Access& access, const ChangesOptions& options,
       OutputFile& output)
      : cluster_({server}, access),
        options_(options),
        output_(output),
        next_(std::max(options.from, Sequence{1})) {
    cluster_.connect(server);
  }

  bool run() {
    Instant deadline = Clock::now() + kTimeout;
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
      if (round.oldest && !round.reached && next_ == before) {
        fail(
            "the log no longer reaches back to write {}: it starts at {}. storage.retain_log sets how much "
            "is kept",
            next_.value, round.oldest->value);
      }
      if (!options_.follow && !primary && round.reached) return false;
      const bool is_idle = options_.follow && round.reached && !round.oldest;
      if (next_ > before || is_idle) deadline = Clock::now() + kTimeout;
      if (Clock::now() > deadline) fail("no voter gives write {}: {}", next_.value, round.trouble);
    }
  }

 private:
  // What asking every voter once has shown.
  struct Round {
    bool reached = false;            // Some log holds the next write, or will.
    std::optional<Sequence> oldest;  // In the logs that start too late.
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
      if (const Sequence oldest{info.number("oldest_logged_seq")}; oldest > next_) {
        round.oldest = std::min(round.oldest.value_or(oldest), oldest);
        return false;
      }
      round.reached = true;
      const std::string from = std::to_string(next_.value);
      print(options_.follow ? client::BulkStream(voter, {"LOG", from, "FOLLOW"})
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

  void print(client::BulkStream stream) {
    Buffer held;
    while (next_ <= options_.until) {
      const Bytes piece = stream.next();
      if (piece.empty()) return;
      append(held, piece);
      Bytes rest = held;
      while (const auto record = log::take_record(rest)) {
        if (record->header.first() > next_) fail("the log skips write {}", next_.value);
        append_change_lines(text_, *record, next_, options_.until, options_.as_json);
        next_ = std::max(next_, record->header.last().next());
      }
      held.erase(held.begin(), held.end() - std::ssize(rest));
      output_.write(text_);
      text_.clear();
    }
  }

  client::Cluster cluster_;
  const ChangesOptions& options_;
  OutputFile& output_;
  Sequence next_;
  std::string text_;
};

}  // namespace

bool print_changes(const std::string& server, const client::Access& access, const ChangesOptions& options,
                   OutputFile& output) {
  return Tail(server, access, options, output).run();
}

}  // namespace tidecast::bulk
