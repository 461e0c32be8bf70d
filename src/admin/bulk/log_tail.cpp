#include "bulk/log_tail.hpp"

#include <algorithm>
#include <thread>

#include "base/say.hpp"
#include "client/feed.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {
namespace {

using Cause = client::FeedBroken::Cause;

constexpr Duration kElectionWait = 2s;
constexpr Duration kPatience = 30s;  // While no voter gives the next write.
constexpr Duration kTurn = 250ms;
constexpr Duration kBetweenLooks = 1s;  // At the site's role.
// Keeps a voter's disk busy while the last reply is stored or printed.
constexpr std::size_t kInFlight = 16;

// Every write that was stamped before that time has a number up to this one, which is acknowledged.
struct End {
  Sequence sequence;
  std::int64_t unix_us = 0;
};

// A node calls itself primary before it knows all that was acknowledged, and after it has been deposed. Only
// one that is neither answers LASTONCE, and only once all that it had logged is acknowledged.
std::optional<End> ask_for_end(client::Connection& primary, bool may_have_yielded) {
  primary.set_timeout(kPatience / 3);
  const client::Fields first = primary.info();
  const End end{{primary.info().number("newest_logged_seq")},
                static_cast<std::int64_t>(first.number("unix_us"))};
  if (may_have_yielded && first.text("site_role") == "yielded") return end;  // Its log has ended for good.
  try {
    primary.call({"LASTONCE", "changes"});
  } catch (const client::Rejected& refusal) {
    if (std::string_view(refusal.what()).starts_with("NOPERM"))
      fail("NOPERM reading the log needs the admin role");
    return std::nullopt;
  }
  return primary.info().number("epoch") == first.number("epoch") ? std::optional(end) : std::nullopt;
}

// Empty if there is no primary, or the newest writes may be at another site.
std::optional<End> find_end(Contacts& contacts, bool may_have_yielded) {
  for (const Instant limit = Clock::now() + kPatience; Clock::now() < limit;
       std::this_thread::sleep_for(20ms)) {
    std::optional<client::Connection> primary;
    try {
      primary.emplace(contacts->connect_to_primary(Clock::now() + kElectionWait));
      if (const std::optional<End> end = ask_for_end(*primary, may_have_yielded)) return end;
      if (!primary->info().text("site_closed").empty()) break;
    } catch (const client::ConnectionLost&) {
      if (!primary) break;
    }
  }
  return std::nullopt;
}

// The primary's, or else any voter's.
ClusterId find_cluster(Contacts& contacts) {
  for (const Instant limit = Clock::now() + kPatience; Clock::now() < limit;
       std::this_thread::sleep_for(20ms)) {
    try {
      const client::Connection primary = contacts->connect_to_primary(Clock::now() + kElectionWait);
      if (const auto id = parse_cluster_id(primary.cluster_id())) return *id;
    } catch (const client::ConnectionLost&) {
      for (const client::Fields& voter : contacts.ask_voters()) {
        if (const auto id = parse_cluster_id(voter.text("cluster_id"))) return *id;
      }
    }
  }
  fail("no voter of a cluster answers");
}

class Tail {
 public:
  Tail(Contacts& contacts, const TailOptions& options, const std::function<void(Bytes)>& take)
      : contacts_(contacts),
        options_(options),
        take_(take),
        cluster_(options.cluster ? options.cluster : find_cluster(contacts)),
        last_(options.after),
        numbered_unix_ns_(last_ && last_->count > 0 ? last_->unix_ns : options.numbered_unix_ns),
        next_(last_ ? last_->last().next() : std::max(options.from, Sequence{1})) {
    contacts->roster().stay_with(to_string(cluster_));
  }

  std::optional<std::int64_t> run() {
    const std::optional<End> end =
        options_.follow ? std::nullopt : find_end(contacts_, options_.gives_lost_writes);
    learn_book();
    start_after(next_ - 1);
    for (Instant served = Clock::now(); next_ <= options_.until;) {
      const Sequence before = next_;
      const bool was_served = read();
      if (was_served) served = Clock::now();
      if (next_ > options_.until) break;
      if (end && end->sequence.next() < before && !last_)
        fail("the log ends at write {}, before write {}", end->sequence.value, before.value);
      if (end && was_served && next_ > end->sequence) return end->unix_us;
      if (yield_ && next_ > yield_->last_to_give) {
        fail(
            "this site has yielded, so the writes after {} are at the promoted site. `tidecast site lost` "
            "lists those that this one had made",
            yield_->kept.value);
      }
      if (!options_.follow && !end && next_ == before &&
          (was_served || Clock::now() > served + kElectionWait))
        return std::nullopt;
      if (Clock::now() > served + kElectionWait && is_beyond_the_end()) fail_as_other_history();
      if (Clock::now() < served + kPatience) continue;
      const std::string trouble = fmt::format("no voter gives write {}: {}", next_.value, feed_->trouble());
      if (!options_.endures) fail("{}", trouble);
      say("tidecast: {}\n", trouble);
      served = Clock::now();
    }
    return INT64_MAX;
  }

 private:
  struct Yield {
    Sequence kept, last_to_give;
  };

  // A site that has yielded still answers its feed, just as an idle one does.
  void look_for_yield() try {
    if (!contacts_->roster().has_two_sites() || Clock::now() < next_look_) return;
    next_look_ = Clock::now() + kBetweenLooks;
    if (!watched_ || watched_->server() != feed_->server())
      watched_.emplace(contacts_->connect(feed_->server()));
    const client::Fields info = watched_->info();
    if (info.text("site_role") != "yielded") return;
    const Sequence kept{info.number("site_kept_seq")}, end{info.number("newest_logged_seq")};
    yield_ = {kept, options_.gives_lost_writes ? end : std::min(kept, end)};
  } catch (const Error&) {
    watched_.reset();
  }

  // The voters would otherwise be waited for until they had given out that number again.
  bool is_beyond_the_end() try {
    if (!last_ || feed_->trouble().find("BEHIND") == std::string::npos || Clock::now() < next_doubt_)
      return false;
    next_doubt_ = Clock::now() + kElectionWait;
    client::Connection primary = contacts_->connect_to_primary(next_doubt_);
    const std::optional<End> end = ask_for_end(primary, false);
    return end && end->sequence < last_->last() && parse_cluster_id(primary.cluster_id()) == cluster_;
  } catch (const Error&) {
    return false;
  }

  [[noreturn]] void fail_as_other_history() const {
    fail(
        "the voters lack write {} as it was read from them, so they have gone back to old copies of their "
        "folders. Keep what was read, which may be the only copy of acknowledged writes, and see \"Old "
        "copies "
        "of folders\" in guide/backup.md",
        next_.value - 1);
  }

  void start_after(Sequence sequence) {
    client::FeedOptions feed{.raw = true, .in_flight = kInFlight};
    if (options_.endures && !may_start_later()) feed.waits_for_the_rest = options_.waits_for_the_rest;
    if (last_ && sequence == last_->last()) feed.time = {cluster_, numbered_unix_ns_ / 1000};
    feed_.emplace(*contacts_, to_string(Cursor{book_, sequence}), feed);
  }

  // A cluster that began as a warm site has the book of the one that it copied.
  bool learn_book() {
    const ClusterId book = parse_cluster_id(contacts_->roster().book()).value_or(book_);
    return std::exchange(book_, book) != book;
  }

  bool may_start_later() const { return options_.latest_start && !last_; }

  // False if no voter has answered well.
  bool read() {
    const bool was_starting = may_start_later();
    const std::optional<Bytes> records = ask();
    if (records) {
      options_.on_voter(feed_->epoch());
      look_for_yield();
    }
    fresh_.clear();
    for (Bytes rest = records.value_or(Bytes{}); const auto record = log::take_intact_record(rest);) {
      if (yield_ && record->header.last() > yield_->last_to_give) break;
      if (is_new(record->header)) add(*record);
    }
    take_(fresh_);
    if (was_starting && last_) start_after(last_->last());  // From now on it waits longer before a gap.
    return records.has_value();
  }

  std::optional<Bytes> ask() try {
    const std::optional<Bytes> records = feed_->next(Clock::now() + kTurn);
    was_served_ |= records.has_value();
    if (!records && options_.endures && feed_->was_login_refused()) renew_login();
    return records;
  } catch (const client::FeedBroken& broken) {
    if (broken.cause == Cause::other_book && !learn_book()) throw;
    if (broken.cause == Cause::other_history || (broken.cause == Cause::discarded && last_))
      fail_as_other_history();
    if (broken.cause == Cause::gone) {
      if (!may_start_later() || broken.number > options_.latest_start)
        throw Trimmed(broken.what(), broken.number);
      next_ = broken.number;
    }
    // The record that discards the first number is given too.
    start_after(broken.cause == Cause::discarded ? broken.number : next_ - 1);
    return std::nullopt;
  } catch (const Error& refusal) {
    const std::string_view text = refusal.what();
    if (!options_.endures || text.starts_with("NEWFORMAT") || (!was_served_ && text.starts_with("NOPERM")))
      throw;
    std::this_thread::sleep_for(1s);  // Nodes log each refusal.
    renew_login();
    return std::nullopt;
  }

  void renew_login() {
    if (contacts_.renew_login()) start_after(next_ - 1);
  }

  bool is_new(const log::RecordHeader& header) const {
    if (header.count == 0 && header.kind != log::RecordKind::opening) return false;
    if (last_) return !disk::is_within(header, last_->epoch, last_->last());
    return header.first() >= next_ || header.last() >= next_;  // An opening may use no number.
  }

  // A rebuilt voter lacks the openings before its snapshot. In one cluster, the numbers show that no write is
  // missing.
  void add(const log::Record& record) {
    const log::RecordHeader& header = record.header;
    if (last_ ? header.first() != next_ || header.previous_epoch < last_->epoch : header.first() > next_)
      fail("the voters' log does not go on from write {}", next_.value - 1);
    append(fresh_, {record.body.data() - sizeof header, header.size});
    // After a gap, the time from before it is of another number.
    if (header.count > 0 || !last_) numbered_unix_ns_ = header.count > 0 ? header.unix_ns : 0;
    last_ = header;
    next_ = header.last().next();
  }

  Contacts& contacts_;
  const TailOptions& options_;
  const std::function<void(Bytes)>& take_;
  const ClusterId cluster_;
  ClusterId book_ = cluster_;
  std::optional<log::RecordHeader> last_;
  std::int64_t numbered_unix_ns_;
  Sequence next_;
  std::optional<client::Feed> feed_;
  Buffer fresh_;
  bool was_served_ = false;
  std::optional<client::Connection> watched_;
  Instant next_look_ = Instant::min(), next_doubt_ = Instant::min();
  std::optional<Yield> yield_;
};

}  // namespace

std::optional<std::int64_t> tail_log(Contacts& contacts, const TailOptions& options,
                                     const std::function<void(Bytes)>& take) {
  return Tail(contacts, options, take).run();
}

Sequence oldest_logged(Contacts& contacts) {
  try {
    contacts->connect_to_primary(Clock::now() + 2s);  // It knows every voter.
  } catch (const client::ConnectionLost&) {  // NOLINT(bugprone-empty-catch): reading the log reports that.
  }
  struct Log {
    Sequence first, last, acknowledged;
    bool is_empty() const { return first > last; }
  };
  std::vector<Log> logs;
  for (const client::Fields& voter : contacts.ask_voters())
    logs.push_back({{voter.number("oldest_logged_seq")},
                    {voter.number("newest_logged_seq")},
                    {voter.number("applied_seq")}});
  if (logs.empty()) fail("no voter answers");
  if (!std::ranges::all_of(logs, &Log::is_empty)) std::erase_if(logs, std::mem_fn(&Log::is_empty));
  // The log of a voter that is cut off may end before the others begin. A deposed primary's goes on with
  // numbers that the next one has used again.
  std::ranges::sort(logs, std::greater{}, &Log::acknowledged);
  Sequence oldest = logs.front().first;
  for (const Log& each : logs) {
    if (each.acknowledged.next() >= oldest) oldest = std::min(oldest, each.first);
  }
  return oldest;
}

std::optional<Sequence> find_time(Contacts& contacts, std::int64_t unix_us) try {
  client::Feed feed(*contacts, fmt::format("@{}", unix_us), {.raw = true, .waits_for_the_rest = {}});
  std::optional<Bytes> records = feed.next(Clock::now() + kPatience);
  if (!records) fail("no voter finds that time in its log: {}", feed.trouble());
  const auto first = log::take_record(*records);
  return first ? first->header.previous : feed.cursor().sequence;
} catch (const client::FeedBroken&) {
  return std::nullopt;
}

}  // namespace tidecast::bulk
