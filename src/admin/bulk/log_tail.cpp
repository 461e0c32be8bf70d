#include "bulk/log_tail.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;
constexpr Duration kPatience = 30s;  // While no voter gives the next write.
constexpr Duration kMostSilence = 1s;
constexpr Duration kMostLag = 250ms;  // On small disks, the log lasts only seconds at full rate.

bool says_trimmed(std::string_view refusal) {
  return refusal.find("log starts at write") != std::string_view::npos ||
         refusal.find("log no longer reaches back") != std::string_view::npos;
}

// A voter that is cut off cannot be told from an idle cluster, so a silent one is left for the next. So is a
// standby that keeps the tail waiting while the primary goes ahead. The other standbys may be no better, and
// the voters trim their logs meanwhile, so the primary is next.
class Tail {
 public:
  Tail(Contacts& contacts, const TailOptions& options, const std::function<void(Bytes)>& take)
      : contacts_(contacts),
        options_(options),
        take_(take),
        last_(options.after),
        source_(options.cluster),
        next_(last_ ? last_->last().next() : std::max(options.from, Sequence{1})) {}

  std::optional<std::int64_t> run() {
    Instant deadline = Clock::now() + kPatience;
    for (;; std::this_thread::sleep_for(20ms)) {
      const Sequence before = next_;
      Round round;
      // The primary comes last: it has the most to do, and only its log is sure to be complete.
      find_primary();
      round.is_hurried = has_our_place(primary_info());
      const std::string primary = primary_ ? primary_->server() : "";
      std::vector<std::string> servers = contacts_->servers();
      std::ranges::partition(servers, [&](const std::string& server) { return server != primary; });
      for (const std::string& server : servers) {
        if (round.was_held_back && server != primary) continue;
        take_({});
        const std::optional<std::int64_t> whole_before = read_from(server, server == primary, round);
        if (next_ > options_.until) return INT64_MAX;
        if (whole_before) return whole_before;
      }
      if (round.has_stranger && !round.reached) fail("{}", round.trouble);
      if (next_ > before) round.lacking.clear();
      if (has_asked_enough(round)) {
        start_later(round);
        continue;
      }
      if (!options_.follow && primary.empty() && round.reached) return std::nullopt;
      const bool is_idle = options_.follow && round.reached && !round.oldest;
      if (next_ > before || is_idle) deadline = Clock::now() + kPatience;
      if (Clock::now() > deadline) {
        const std::string trouble = fmt::format("no voter gives write {}: {}", next_.value, round.trouble);
        if (!options_.endures) fail("{}", trouble);
        say("tidecast: {}\n", trouble);
        deadline = Clock::now() + kPatience;
      }
      if (round.was_put_off) std::this_thread::sleep_for(kMostLag);  // Nodes log each request.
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
    bool was_put_off = false;         // By a voter that may retain it.
    std::optional<Sequence> oldest;   // In the logs that start too late.
    std::set<std::uint64_t> lacking;  // Their voters.
    std::uint64_t longest = 0;        // The one that has `oldest`.
    bool has_diverged = false;        // Some log has that number, but does not go on from the last record.
    bool is_hurried = false;          // The primary could give the next write.
    bool was_held_back = false;       // By another node.
    bool was_refused = false;
    bool has_stranger = false;  // Another cluster has a primary at these addresses.
    std::string trouble = "none that answers has it";

    void note_late_start(std::uint64_t voter, Sequence start) {
      oldest = std::min(oldest.value_or(start), start);
      if (oldest == start) longest = voter;
      lacking.insert(voter);
    }
  };

  struct HeldBack : client::ConnectionLost {
    using ConnectionLost::ConnectionLost;
  };

  // A stretch of reading from one standby.
  struct Lap {
    Instant began = Clock::now();
    Duration waited{};  // For that standby.
    Sequence goal;      // The primary's newest write as it began.
  };

  bool may_start_later() const { return options_.latest_start && !last_; }

  // Whether to give the next write up. A voter that was rebuilt starts late, and one that is down may have
  // more.
  bool has_asked_enough(const Round& round) {
    if (!options_.endures) return !round.lacking.empty() && !round.reached && !round.was_put_off;
    if (round.lacking.size() < kMajority) {
      lacked_since_.reset();
      return false;
    }
    if (round.lacking.size() == kVoters) return true;
    const Duration wait = may_start_later() ? kElectionWait : options_.waits_for_the_rest;
    if (!lacked_since_) {
      lacked_since_ = Clock::now();
      say("tidecast: voters {} no longer have write {}. The others get {} s to give it\n",
          fmt::join(round.lacking, ", "), next_.value, wait / 1s);
    }
    return Clock::now() - *lacked_since_ >= wait;
  }

  // Throws if it may not.
  void start_later(const Round& round) {
    if (round.has_diverged) fail("the voters' log does not go on from write {}", next_.value - 1);
    const Sequence oldest = round.oldest.value();
    if (!may_start_later() || oldest > options_.latest_start) {
      throw Trimmed(fmt::format("the log no longer reaches back to write {}: it starts at {}. "
                                "storage.retain_log sets how much is kept",
                                next_.value, oldest.value),
                    oldest);
    }
    next_ = oldest;
    starts_with_ = round.longest;
  }

  void find_primary() {
    primary_.reset();
    try {
      primary_.emplace(contacts_->connect_to_primary(Clock::now() + kElectionWait));
    } catch (const client::ConnectionLost&) {  // NOLINT(bugprone-empty-catch): there is none.
    } catch (const Error&) {
      if (!options_.endures) throw;
    }
  }

  std::optional<client::Fields> primary_info() {
    try {
      if (primary_) {
        if (client::Fields info = primary_->info(); info.text("role") == "primary") return info;
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has gone, or has closed this login.
    }
    find_primary();
    return std::nullopt;
  }

  // Whether to leave the standby. A stream keeps its voter from dropping what it has yet to read, so one that
  // is slow by itself stays, as does one whose place the primary no longer has.
  bool holds_us_back(Lap& lap) {
    const Duration length = Clock::now() - lap.began;
    if (length < kMostLag) return false;
    const bool lags = next_ <= lap.goal && lap.waited > length / 2;
    const std::optional<client::Fields> primary = primary_info();
    lap = {.goal = Sequence{primary ? primary->number("applied_seq") : 0}};
    return lags && has_our_place(primary);
  }

  bool has_our_place(const std::optional<client::Fields>& primary) const {
    return primary && Sequence{primary->number("oldest_logged_seq")} <= next_;
  }

  // Nodes get new passwords and certificates one by one, so what one refuses another may take.
  std::optional<client::Connection> connect(const std::string& server, bool is_primary, Round& round) {
    const bool is_hurried = round.is_hurried && !is_primary;
    const Instant began = Clock::now();
    try {
      client::Connection voter = contacts_->connect(server, is_hurried ? kMostLag : kMostSilence);
      voter.set_timeout(kMostSilence);
      return voter;
    } catch (const client::ConnectionLost&) {
      round.was_held_back |= is_hurried && Clock::now() - began >= kMostLag;
      throw;
    } catch (const Error& error) {
      if (!options_.endures) throw;
      round.was_refused = true;
      round.trouble = fmt::format("{}: {}", server, error.what());
      return std::nullopt;
    }
  }

  // If it read the primary's log to the end, returns that node's time from before it did.
  std::optional<std::int64_t> read_from(const std::string& server, bool is_primary, Round& round) {
    try {
      std::optional<client::Connection> voter = connect(server, is_primary, round);
      if (!voter) return std::nullopt;
      const client::Fields info = voter->info();
      if (info.number("node") >= kVoters) return std::nullopt;
      const ClusterId cluster = parse_cluster_id(info.text("cluster_id")).value_or(ClusterId{});
      if (options_.cluster && cluster != options_.cluster) {
        round.trouble = fmt::format("{} is not of cluster {}", server, to_string(options_.cluster));
        round.has_stranger |= info.text("role") == "primary";
        return std::nullopt;
      }
      const Sequence oldest{info.number("oldest_logged_seq")};
      // A busy voter trims its log faster than a round may take.
      if (may_start_later() && starts_with_ == info.number("node") && oldest <= options_.latest_start)
        next_ = std::max(next_, oldest);
      if (oldest > next_) {
        const bool was_put_off = std::exchange(round.was_put_off, true);
        read_retained(*voter, info, cluster);
        round.was_put_off = was_put_off;
        round.note_late_start(info.number("node"), oldest);
        return std::nullopt;
      }
      const bool had_reached = std::exchange(round.reached, true);
      const bool is_final = is_primary && !options_.follow;
      if (is_final) await_acknowledgements(*voter);
      if (read(*voter, info, cluster, is_primary))
        return is_final ? std::optional<std::int64_t>(info.number("unix_us")) : std::nullopt;
      round.reached = had_reached;
      round.has_diverged |= last_.has_value();
      round.note_late_start(info.number("node"), std::max(oldest, next_.next()));
    } catch (const client::ConnectionLost& error) {
      round.was_held_back |= dynamic_cast<const HeldBack*>(&error) != nullptr;
      round.trouble = error.what();
    } catch (const client::Rejected& refusal) {
      if (std::string_view(refusal.what()).starts_with("NOPERM")) {
        if (!options_.endures || !was_served_) throw;
        round.was_refused = true;
      }
      round.trouble = fmt::format("{}: {}", server, refusal.what());
    }
    return std::nullopt;
  }

  // A voter may retain a log that a snapshot has replaced. It logs each request, so it is asked for a
  // write only until it says that it lacks it. Any other refusal may pass, and is thrown.
  void read_retained(client::Connection& voter, const client::Fields& info, ClusterId cluster) {
    Sequence& asked = asked_for_retained_.at(info.number("node"));
    const Sequence from = next_;
    try {
      if (asked != from) read(voter, info, cluster, info.text("role") == "primary");
    } catch (const client::Rejected& refusal) {
      if (!says_trimmed(refusal.what())) throw;
    }
    asked = from;
  }

  // A node calls itself primary before it knows all that was acknowledged, and after it has been deposed.
  // Only one that is neither answers this.
  void await_acknowledgements(client::Connection& primary) const {
    primary.set_timeout(kPatience / 3);
    primary.call({"LASTONCE", "changes"});
    const Sequence end{primary.info().number("applied_seq")};
    if (end.next() < next_) fail("the log ends at write {}, before write {}", end.value, next_.value);
  }

  // False if this log does not go on from the last record.
  bool read(client::Connection& voter, const client::Fields& info, ClusterId cluster, bool is_primary) {
    options_.on_voter(Epoch{info.number("epoch")});
    const std::string from = std::to_string(next_.value);
    client::BulkStream stream = options_.follow ? client::BulkStream(voter, {"LOG", from, "FOLLOW"})
                                                : client::BulkStream(voter, {"LOG", from});
    Buffer held;
    Lap lap;
    Instant asked;
    // A standby that is cut off or frozen sends nothing, so this runs during a wait too.
    const auto judge = [&](Duration) {
      lap.waited += Clock::now() - asked;
      if (!is_primary && holds_us_back(lap)) throw HeldBack("a standby's log lags");
      asked = Clock::now();
      return kMostLag / 4;
    };
    while (next_ <= options_.until) {
      asked = Clock::now();
      judge({});
      const Bytes piece = stream.next(judge);
      lap.waited += Clock::now() - asked;
      if (piece.empty()) break;
      was_served_ = true;
      append(held, piece);
      Bytes rest = held;
      while (const auto record = log::take_record(rest)) {
        if (!is_new(record->header)) continue;
        if (!is_next(record->header, cluster)) return false;
        append(fresh_, bytes_of(record->header));
        append(fresh_, record->body);
        last_ = record->header;
        source_ = cluster;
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
    if (last_) return !disk::is_within(header, last_->epoch, last_->last());
    return header.first() >= next_ || header.last() >= next_;  // An opening may use no number.
  }

  // A rebuilt voter lacks the openings before its snapshot. In one cluster, the numbers show that no write is
  // missing.
  bool is_next(const log::RecordHeader& header, ClusterId cluster) const {
    if (!last_) return header.first() <= next_;
    return header.first() == next_ &&
           (header.previous_epoch == last_->epoch ||
            (cluster && cluster == source_ && header.previous_epoch > last_->epoch));
  }

  Contacts& contacts_;
  const TailOptions& options_;
  const std::function<void(Bytes)>& take_;
  std::optional<log::RecordHeader> last_;
  ClusterId source_;  // Of `last_`.
  Sequence next_;
  std::optional<client::Connection> primary_;
  std::array<Sequence, kVoters> asked_for_retained_{};
  std::optional<Instant> lacked_since_;       // By a majority.
  std::optional<std::uint64_t> starts_with_;  // The voter whose oldest write is to be the first.
  Buffer fresh_;
  bool was_served_ = false;
};

}  // namespace

std::optional<std::int64_t> tail_log(Contacts& contacts, const TailOptions& options,
                                     const std::function<void(Bytes)>& take) {
  return Tail(contacts, options, take).run();
}

}  // namespace tidecast::bulk
