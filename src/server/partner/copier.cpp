#include "partner/copier.hpp"

#include <spdlog/spdlog.h>

#include "base/start_thread.hpp"

namespace tidecast::partner {
namespace {

using Cause = client::FeedBroken::Cause;

// A node answers a waiting request every 200 µs, so these cover a round trip of 50 ms. On a longer one the
// replies grow instead.
constexpr std::size_t kInFlight = 256;
constexpr Duration kTurn = 50ms;
constexpr Duration kWhileFull = 500us;
constexpr Duration kAfterFailure = 2s;
constexpr Duration kLongestQuiet = 1s;
constexpr Duration kBetweenLogLines = 30s;

std::string describe(const client::FeedBroken& broken, const Cursor& cursor) {
  switch (broken.cause) {
    case Cause::gone:
      return fmt::format("the other site's log starts at write {}, and this copy ends at {}",
                         broken.number.value, cursor.sequence.value);
    case Cause::discarded:
      return fmt::format("this copy holds writes after {} that the other site has discarded",
                         broken.number.value);
    case Cause::other_history:
      return fmt::format("this copy holds another write {} than the other site", broken.number.value);
    default:
      return fmt::format("the cluster at site.partner holds other data than book {}", to_string(cursor.book));
  }
}

// A node that is current has applied every rise that was acknowledged.
std::uint64_t ask_capacity(client::Cluster& cluster, const std::vector<std::string>& servers,
                           const std::stop_token& stop) {
  std::string trouble = "none of its voters is current";
  for (const std::string& server : servers) {
    if (stop.stop_requested()) break;
    try {
      const client::Fields info = cluster.connect(server).info();
      if (info.number("current") != 0) return info.number("memory_capacity");
    } catch (const Error& error) {
      trouble = error.what();
    }
  }
  throw Error(trouble);
}

}  // namespace

Copier::Copier(const config::Config& config, Doorbell& news)
    : settings_(config.site),
      news_(news),
      thread_(start_thread("site-copier", settings_.cores.empty() ? config.background_cores : settings_.cores,
                           [this](const std::stop_token& stop) { work(stop); })) {}

void Copier::restart(std::optional<Cursor> cursor, Format format) {
  job_.set(std::make_shared<const Job>(Job{jobs_ + 1, cursor, format}));
  ++jobs_;
  bell_.ring();
}

Bytes Copier::fetched() {
  for (; const Piece* piece = pieces_.front(); pieces_.pop(), consumed_ = 0) {
    if (piece->job == jobs_ && consumed_ < piece->records.size())
      return Bytes(piece->records).subspan(consumed_);
  }
  return {};
}

void Copier::work(const std::stop_token& stop) {
  const StoppableResolving resolving(stop);
  const std::stop_callback wake(stop, [&] { bell_.ring(); });
  for (Job job; !stop.stop_requested(); rest(job.cursor ? kAfterFailure : 1h, job, stop)) {
    if (job.number != jobs_) {
      job = *job_.get();
      complain({});
    }
    try {
      if (job.cursor) fetch(job, stop);
    } catch (const client::FeedBroken& broken) {
      complain(describe(broken, job.cursor.value()), true);
    } catch (const Error& error) {
      complain(error.what());
    }
  }
}

void Copier::fetch(Job& job, const std::stop_token& stop) {
  const client::Access access = access_of(settings_);
  client::Cluster cluster(settings_.partner, access, kConnectTimeout);
  if (asks_capacity_) capacity_ = ask_capacity(cluster, settings_.partner, stop);
  client::Feed feed(cluster, to_string(job.cursor.value()),
                    {.raw = true,
                     .in_flight = kInFlight,
                     .most_patience = kConnectTimeout,
                     .finds_voters = false,
                     .format = job.format,
                     .time = job.time});
  std::optional<Instant> asked_link;
  for (Instant served = Clock::now(); is_wanted(job, stop);) {
    const std::optional<Bytes> records = feed.next(Clock::now() + kTurn);
    if (!records) {
      if (Clock::now() > served + kLongestQuiet && !is_stranded_) complain(feed.trouble());
      if (feed.was_login_refused() && access_of(settings_).password != access.password) return;
      continue;
    }
    complain({});
    if (!records->empty()) {
      // A voter that has loaded a snapshot may lack the record of a rise, and still have every write.
      if (asks_capacity_ && std::exchange(asked_link, feed.linked_at()) != feed.linked_at())
        capacity_ = std::max(capacity(), cluster.connect(feed.server()).info().number("memory_capacity"));
      while (pieces_.is_full() && is_wanted(job, stop)) rest(kWhileFull, job, stop);
      if (!pieces_.try_push({job.number, {records->begin(), records->end()}})) return;
      news_.ring();
      bytes_fetched_ += records->size();
    }
    job.cursor = feed.cursor();
    job.time = feed.time();
    served = Clock::now();
  }
}

bool Copier::is_wanted(const Job& job, const std::stop_token& stop) const {
  return job.number == jobs_ && !stop.stop_requested();
}

void Copier::rest(Duration most, const Job& job, const std::stop_token& stop) {
  bell_.arm();
  if (is_wanted(job, stop)) bell_.wait(most);
  bell_.disarm();
}

void Copier::complain(std::string_view text, bool is_stranded) {
  const bool has_changed = complaint_.set(text);
  const bool is_news = is_stranded_.exchange(is_stranded) != is_stranded;
  if (has_changed && !text.empty() && (is_news || Clock::now() > complained_ + kBetweenLogLines)) {
    complained_ = Clock::now();
    spdlog::warn("cannot copy from the other site: {}", complaint_.get());
  }
}

}  // namespace tidecast::partner
