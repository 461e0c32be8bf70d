#include "bulk/log_tail.hpp"

#include <algorithm>
#include <set>
#include <thread>

#include "base/cluster_id.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;
constexpr Duration kPatience = 30s;  // While no voter gives the next write.

// A voter that is cut off cannot be told from an idle cluster, so a silent one is left for the next.
class Tail {
 public:
  Tail(Contacts& contacts, const TailOptions& options, const std::function<void(Bytes)>& take)
      : contacts_(contacts),
        options_(options),
        take_(take),
        last_(options.after),
        next_(last_ ? last_->last().next() : std::max(options.from, Sequence{1})) {}

  bool run() {
    Instant deadline = Clock::now() + kPatience;
    for (;; std::this_thread::sleep_for(20ms)) {
      const Sequence before = next_;
      Round round;
      // The primary comes last: it has the most to do, and only its log is sure to be complete.
      const std::optional<std::string> primary = find_primary();
      std::vector<std::string> servers = contacts_->servers();
      std::ranges::partition(servers, [&](const std::string& server) { return server != primary; });
      for (const std::string& server : servers) {
        take_({});
        const bool ended = read_from(server, round);
        if (next_ > options_.until || (ended && server == primary)) return true;
      }
      if (round.has_stranger && !round.reached) fail("{}", round.trouble);
      // A voter that was rebuilt starts late, and one that is down may have more.
      const bool has_asked_enough = !options_.endures || round.lacking.size() == kVoters;
      if (round.oldest && !round.reached && next_ == before && has_asked_enough) {
        fail(
            "the log no longer reaches back to write {}: it starts at {}. storage.retain_log sets how much "
            "is kept",
            next_.value, round.oldest->value);
      }
      if (!options_.follow && !primary && round.reached) return false;
      const bool is_idle = options_.follow && round.reached && !round.oldest;
      if (next_ > before || is_idle) deadline = Clock::now() + kPatience;
      if (Clock::now() > deadline) {
        const std::string trouble = fmt::format("no voter gives write {}: {}", next_.value, round.trouble);
        if (!options_.endures) fail("{}", trouble);
        fmt::print(stderr, "tidecast: {}\n", trouble);
        deadline = Clock::now() + kPatience;
      }
      if (round.was_refused) {
        std::this_thread::sleep_for(1s);  // Nodes log each refusal.
        contacts_.renew_login();
      }
    }
  }

 private:
  // What asking every voter once has shown.
  struct Round {
    bool reached = false;             // Some log holds the next write, or will.
    std::optional<Sequence> oldest;   // In the logs that start too late.
    std::set<std::uint64_t> lacking;  // Their voters.
    bool was_refused = false;
    bool has_stranger = false;  // Another cluster has a primary at these addresses.
    std::string trouble = "none that answers has it";

    void note_late_start(std::uint64_t voter, Sequence start) {
      oldest = std::min(oldest.value_or(start), start);
      lacking.insert(voter);
    }
  };

  std::optional<std::string> find_primary() {
    try {
      return contacts_->connect_to_primary(Clock::now() + kElectionWait).server();
    } catch (const client::ConnectionLost&) {
      return std::nullopt;
    } catch (const Error&) {
      if (!options_.endures) throw;
      return std::nullopt;
    }
  }

  // Nodes get new passwords and certificates one by one, so what one refuses another may take.
  std::optional<client::Connection> connect(const std::string& server, Round& round) {
    try {
      return contacts_->connect(server);
    } catch (const client::ConnectionLost&) {
      throw;
    } catch (const Error& error) {
      if (!options_.endures) throw;
      round.was_refused = true;
      round.trouble = fmt::format("{}: {}", server, error.what());
      return std::nullopt;
    }
  }

  // True if it read that node's log to the end.
  bool read_from(const std::string& server, Round& round) {
    try {
      std::optional<client::Connection> voter = connect(server, round);
      if (!voter) return false;
      const client::Fields info = voter->info();
      if (info.number("node") >= kVoters) return false;
      if (options_.cluster && parse_cluster_id(info.text("cluster_id")) != options_.cluster) {
        round.trouble = fmt::format("{} is not of cluster {}", server, to_string(options_.cluster));
        round.has_stranger |= info.text("role") == "primary";
        return false;
      }
      const Sequence oldest{info.number("oldest_logged_seq")};
      if (oldest > next_) {
        round.note_late_start(info.number("node"), oldest);
        return false;
      }
      const bool had_reached = std::exchange(round.reached, true);
      // An opening that uses no number may stand in the batch before the next write's.
      const Sequence again{last_ ? std::max(next_.value - 1, oldest.value) : next_.value};
      const std::string from = std::to_string(again.value);
      if (read(options_.follow ? client::BulkStream(*voter, {"LOG", from, "FOLLOW"})
                               : client::BulkStream(*voter, {"LOG", from})))
        return true;
      // It was rebuilt from a snapshot that came after such an opening.
      round.reached = had_reached;
      round.note_late_start(info.number("node"), std::max(oldest, next_.next()));
    } catch (const client::ConnectionLost& error) {
      round.trouble = error.what();
    } catch (const client::Rejected& refusal) {
      if (std::string_view(refusal.what()).starts_with("NOPERM")) {
        if (!options_.endures || !was_served_) throw;
        round.was_refused = true;
      }
      round.trouble = fmt::format("{}: {}", server, refusal.what());
    }
    return false;
  }

  // False if this log does not go on from the last record.
  bool read(client::BulkStream stream) {
    Buffer held;
    while (next_ <= options_.until) {
      const Bytes piece = stream.next();
      if (piece.empty()) break;
      was_served_ = true;
      append(held, piece);
      Bytes rest = held;
      while (const auto record = log::take_record(rest)) {
        if (!is_new(record->header)) continue;
        if (!is_next(record->header)) return false;
        append(fresh_, bytes_of(record->header));
        append(fresh_, record->body);
        last_ = record->header;
        next_ = last_->last().next();
      }
      held.erase(held.begin(), held.end() - std::ssize(rest));
      if (!fresh_.empty()) take_(fresh_);
      fresh_.clear();
    }
    return true;
  }

  bool is_new(const log::RecordHeader& header) const {
    if (header.count == 0 && header.kind != log::RecordKind::opening) return false;
    return last_ ? !disk::is_within(header, last_->epoch, last_->last()) : header.last() >= next_;
  }

  bool is_next(const log::RecordHeader& header) const {
    return last_ ? header.first() == next_ && header.previous_epoch == last_->epoch : header.first() <= next_;
  }

  Contacts& contacts_;
  const TailOptions& options_;
  const std::function<void(Bytes)>& take_;
  std::optional<log::RecordHeader> last_;
  Sequence next_;
  Buffer fresh_;
  bool was_served_ = false;
};

}  // namespace

bool tail_log(Contacts& contacts, const TailOptions& options, const std::function<void(Bytes)>& take) {
  return Tail(contacts, options, take).run();
}

}  // namespace tidecast::bulk
