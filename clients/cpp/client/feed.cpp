#include "client/feed.hpp"

#include <random>
#include <thread>

namespace tidecast::client {
namespace {

// A feed that has all that was there so shortly before its last request is at the log's end.
constexpr Duration kMostLag = 250ms;
// For each step. Each round may spend this on one silent node, while the others wait.
constexpr Duration kLongestConnect = 2s;
// An answer that took longer was held up by something other than distance.
constexpr Duration kLongestRoundTrip = 1s;
constexpr int kMostTolerance = 1024;
// Each look for a better node may cost a timeout, so they get rarer while none is found.
constexpr Duration kLeastStay = 10s, kMostStay = 10min;
constexpr Duration kLeastAgedStay = 100ms;
constexpr Duration kLeastRest = 20ms, kMostRest = 80ms;
constexpr std::size_t kMostProofs = 1024;
// After a reply this large, a second request keeps the node working while the next one is received.
constexpr std::size_t kBacklogReplyBytes = 128 * 1024;

FeedBroken other_book(std::string_view refusal, const Cursor& cursor) {
  return {FeedBroken::Cause::other_book,
          {},
          fmt::format("{}. That node is not of cluster {}", refusal, to_string(cursor.book))};
}

// A node that does not say, as none did before 0.10.0, may be as old as its bound allows.
Duration age_in(const Reply& reply, const Identity& node) {
  if (reply.items.size() < 5) return node.staleness;
  return std::min<std::uint64_t>(reply.number_at(4), std::chrono::years(1) / 1us) * 1us;
}

}  // namespace

Feed::Feed(Cluster& cluster, std::string start, FeedOptions options)
    : cluster_(cluster),
      options_(std::move(options)),
      start_(std::move(start)),
      cursor_(parse_cursor(start_).value_or(Cursor{})),
      rota_(std::random_device()(), options_.asks_last),
      rest_(kLeastRest),
      stay_(kLeastStay) {}

std::optional<Bytes> Feed::next(Instant deadline) {
  do {
    try {
      if (link_) judge_link();
      if (link_) judge_age();
      if (!link_) {
        const auto node = rota_.next(cluster_.roster().nodes(), round_.needs_everyone());
        node ? connect(*node) : end_round(deadline);
      }
      const Reply* const reply = link_ ? await_reply(deadline) : nullptr;
      if (reply && !reply->is_error()) return accept(*reply);
      if (reply) on_error(*reply);
    } catch (const ConnectionLost& error) {
      leave(error.what());
    } catch (const Error&) {
      link_.reset();  // After a reply that no node gives, the later ones cannot be matched to their requests.
      throw;
    }
  } while (Clock::now() < deadline);
  return std::nullopt;
}

void Feed::connect(const Roster::Node& node) {
  const std::string& server = node.server;
  const Duration patience = std::min(rota_.patience_with(server), options_.most_patience);
  const auto timeout = [&] {
    return std::min({Pace::allowance(patience, round_trip_), options_.most_patience, kLongestConnect});
  };
  const Instant overdue = Clock::now() + timeout();
  try {
    Connection connection =
        options_.finds_voters ? cluster_.connect(server, timeout()) : cluster_.identify(server, timeout());
    round_trip_ = std::min(connection.round_trip(), kLongestRoundTrip);
    const Identity& identity = connection.identity();
    if (options_.finds_voters) find_voters(connection, Pace::kLeastPatience);
    if (identity.is_primary && !node.is_primary && rota_.spare(server)) return;
    if (!options_.raw || identity.is_voter()) begin_link(std::move(connection), patience);
  } catch (const Stranger& stranger) {
    leave(stranger.what());
    const std::string& book = stranger.identity.site.book;
    if (!book.empty() && book != to_string(cursor_.book) && book != cluster_.roster().book())
      round_.on_other_book(server, stranger.identity, trouble_);
  } catch (const ConnectionLost& loss) {
    leave(loss.what());
    if (Clock::now() >= overdue) rota_.on_silence(server);
  } catch (const Error& error) {
    // Nodes get new passwords and certificates one by one, so what one refuses another may take.
    refusal_ = std::current_exception();
    was_login_refused_ = true;
    round_.on_refused_login(server);
    leave(fmt::format("{}: {}", server, error.what()));
  }
}

void Feed::find_voters(Connection& teller, Duration patience) {
  const Term term = term_of(teller.identity());
  if (cluster_.find_voters(teller, Clock::now(), Pace::allowance(patience, round_trip_))) surveyed_ = term;
}

void Feed::begin_link(Connection connection, Duration patience) {
  const Identity& identity = connection.identity();
  const auto is_plain = [](const Roster::Node& node) {
    return node.is_listed && !node.is_voter && node.passed_over == 0;
  };
  const bool is_last_resort =
      identity.is_primary ||
      (!options_.raw && identity.is_voter() && std::ranges::any_of(cluster_.roster().nodes(), is_plain));
  const Pace pace(
      {.wait = options_.wait, .round_trip = round_trip_, .patience = patience, .tolerance = tolerance_},
      Clock::now());
  link_.emplace(Link{std::move(connection), pace, is_last_resort});
  link_->awaits_ok = options_.most_age.has_value();
  if (link_->awaits_ok) link_->connection.queue({"CLIENT", "AGES"});
  ask(start_.empty() ? to_string(cursor_) : start_);
  link_->connection.send();
}

void Feed::end_round(Instant deadline) {
  const Round round = std::exchange(round_, {});
  const std::exception_ptr refusal = std::exchange(refusal_, nullptr);
  rota_.begin_round();
  const std::vector<Roster::Node> nodes = cluster_.roster().nodes();
  if (!round.stranger().empty()) trouble_ = round.stranger();
  if (cursor_.book && round.is_replaced(nodes, cluster_.roster().book() == to_string(cursor_.book)))
    throw other_book(trouble_, cursor_);
  const Instant now = Clock::now();
  judge_lack(round.lack(nodes), now);
  // One node's stale passwords file is no reason to fail while others take the login.
  if (refusal && !round.has_hope() && !lacked_since_) std::rethrow_exception(refusal);

  std::this_thread::sleep_for(std::min(rest_, std::max(deadline, now) - now));
  // Nodes log each request for raw records, so those slow down further.
  rest_ = std::min(2 * rest_, options_.raw ? kLeastRest * (options_.most_patience / kMostLag) : kMostRest);
}

// An archiver's wait is bounded by its operator, so it alone does not outwait a busy voter.
void Feed::judge_lack(const std::optional<Round::Lack>& lack, Instant now) {
  using enum Round::Proof;
  const Round::Proof needed = options_.raw ? majority : options_.least_proof;
  if (!lack || lack->proof < needed || (lack->is_awaited && needed == in_reach)) return lacked_since_.reset();
  lacked_since_ = lacked_since_.value_or(now);
  if (lack->proof == all || now - *lacked_since_ >= options_.waits_for_the_rest) {
    const std::string wanted =
        cursor_.book ? fmt::format("write {}", cursor_.sequence.next().value) : "that time";
    throw FeedBroken(
        FeedBroken::Cause::gone, lack->oldest,
        fmt::format("the log no longer reaches back to {}: it starts at {}. storage.retain_log sets "
                    "how much is kept",
                    wanted, lack->oldest.value));
  }
  if (lack->proof == majority) {
    trouble_ = fmt::format("voters {} no longer have it. The others get {} s to give it",
                           fmt::join(lack->voters, ", "), options_.waits_for_the_rest / 1s);
  }
}

void Feed::ask(std::string_view cursor) {
  // The first reply shows at once whether this node will do.
  const std::string wait = std::to_string(cursor == "NEXT" ? options_.wait / 1ms : 0);
  std::vector<std::string_view> words{"CHANGES", cursor, options_.raw ? "RAW" : "PACKED", "WAIT", wait};
  const std::string format = std::to_string(options_.format);
  if (options_.raw) words.insert(words.end(), {"FORMAT", format});
  if (options_.imports) words.emplace_back("IMPORTS");
  for (const std::string& prefix : options_.prefixes) words.insert(words.end(), {"PREFIX", prefix});
  Link& link = *link_;
  const std::string time = std::to_string(link.cluster == time_.cluster ? time_.unix_us : 0);
  if (link.connection.identity().checks_times) words.insert(words.end(), {"TIME", time});
  const Instant now = Clock::now();
  if (options_.finds_voters) link.checkup.queue_if_due(link.connection, link.sent.size(), now);
  link.connection.queue_words(words);
  link.sent.push_back(now);
}

const Reply* Feed::await_reply(Instant deadline) {
  while (link_) {
    Link& link = *link_;
    const Instant now = Clock::now();  // First, since this process may be paused at any point.
    link.connection.send();
    const std::size_t received = link.connection.received_bytes();
    if (const Reply* const reply = try_receive()) return reply;
    link.pace.on_look(now, link.connection.received_bytes() > received);
    if (link.pace.verdict() != Pace::Verdict::sound) {
      judge_link();
    } else if (now < deadline) {
      link.connection.wait(-1, std::min(Pace::kLongestLook / 2, deadline - now));
    } else {
      break;
    }
  }
  return nullptr;
}

const Reply* Feed::try_receive() {
  Connection& connection = link_->connection;
  const auto is_in_reach = [](const Roster::Node& node) { return node.is_voter && node.was_reached; };
  while (const Reply* const reply = connection.try_receive()) {
    if (std::exchange(link_->awaits_ok, false)) continue;
    const std::string primary = connection.identity().primary;
    if (!link_->checkup.take(cluster_, connection, *reply)) return reply;
    // This holds the feed up, so a consumer that may have no route to the voters tries each primary once.
    const Identity& node = connection.identity();
    const bool has_route = std::ranges::any_of(cluster_.roster().nodes(), is_in_reach);
    if (has_route ? node.primary != primary : term_of(node) != surveyed_)
      find_voters(connection, Pace::kLongestLook);
  }
  return nullptr;
}

Bytes Feed::accept(const Reply& reply) {
  Link& link = *link_;
  cluster_.bind(link.connection);
  const auto cursor =
      reply.items.size() >= 3 && reply.items[2] ? parse_cursor(reply.items[0].value_or("")) : std::nullopt;
  const auto newest = cursor ? parse_whole<std::uint64_t>(reply.items[1].value_or("")) : std::nullopt;
  if (!cursor || (cursor_.book && cursor->book != cursor_.book) || cursor->sequence < cursor_.sequence)
    malformed();
  const Instant asked = link.sent.front();
  link.sent.pop_front();
  const bool is_large = reply.items[2]->size() >= kBacklogReplyBytes;
  const std::size_t least_in_flight = is_large ? 2 : 1;
  while (link.sent.size() < std::max(options_.in_flight, least_in_flight)) ask("NEXT");
  link.connection.send();  // If this throws, the cursor has not moved.

  const bool has_moved = std::exchange(cursor_, *cursor) != *cursor;
  const auto time = reply.items.size() > 3 ? parse_whole<std::int64_t>(reply.items[3].value_or("")) : 0;
  if (has_moved || time > 0) time_ = {link.cluster, time.value_or(0)};
  start_.clear();
  epoch_ = std::max(epoch_, link.epoch);
  link.age = newest ? age_in(reply, link.connection.identity()) : Duration{};
  prove(asked, newest, link.age);

  const Instant now = Clock::now();
  Pace::Progress progress{
      .has_moved = has_moved, .is_large = is_large, .is_at_tail = level_as_of_ > asked - kMostLag};
  if (newest) progress.backlog = *newest - std::min(*newest, cursor_.sequence.value);
  link.pace.on_reply(now, progress);
  link.has_served = true;
  if (has_moved || progress.backlog == 0U) {
    rota_.on_served(link.connection.server(), progress.is_at_tail);
    round_ = {};
    refusal_ = nullptr;
    was_login_refused_ = false;
    lacked_since_.reset();
  }
  if (progress.is_at_tail) rest_ = kLeastRest;
  if (progress.is_at_tail && now >= link.began + kLeastStay) {
    tolerance_ = 1;
    if (!link.is_last_resort) stay_ = kLeastStay;
  }
  return to_bytes(*reply.items[2]);
}

// Proofs outlast their node. A later one with no higher number replaces them, since a power cut may have
// discarded theirs.
void Feed::prove(Instant asked, std::optional<std::uint64_t> newest, Duration age) {
  if (newest) {
    while (!proofs_.empty() && (proofs_.size() == kMostProofs || proofs_.back().newest.value >= *newest))
      proofs_.pop_back();
    proofs_.push_back({asked, {*newest}, age});
  }
  for (; !proofs_.empty() && proofs_.front().newest <= cursor_.sequence; proofs_.pop_front()) {
    level_as_of_ = proofs_.front().asked;
    fresh_as_of_ = std::max(fresh_as_of_, level_as_of_ - proofs_.front().age);
  }
}

void Feed::on_error(const Reply& reply) {
  const std::string code(reply.word(0)), text(reply.text);
  if (code == "BEHIND" && !cursor_.book) {
    // The node has chosen a start, and waits for a sync. Another would choose a later one, and wait as long.
    link_->sent.pop_front();
    ask("NEXT");
    link_->connection.send();
    return link_->pace.on_reply(Clock::now(), {.backlog = 1});
  }
  const Identity node = link_->connection.identity();
  const std::string server = link_->connection.server();
  const Sequence number{parse_whole<std::uint64_t>(reply.word(1)).value_or(0)};
  const bool may_pass = code == "STALE" || code == "BEHIND" || reply.is_farewell();
  if (code == "STALE" && node.is_voter() && link_->has_served) rota_.hurry();
  leave(fmt::format("{}: {}", server, text));

  if (code == "OTHERBOOK") {
    // No node of another cluster may answer this client.
    if (cluster_.roster().is_bound_to(node.cluster)) throw other_book(trouble_, cursor_);
    round_.on_other_book(server, node, trouble_);
  } else if (code == "DISCARDED") {
    throw FeedBroken(FeedBroken::Cause::discarded, number, text);
  } else if (code == "OTHERHISTORY") {
    throw FeedBroken(FeedBroken::Cause::other_history, number, text);
  } else if (code == "GONE") {
    round_.on_gone(server, node, number);
  } else if (may_pass) {
    round_.on_put_off(server, node);
  } else {
    round_.on_refusal(server, node);
    refusal_ = std::make_exception_ptr(Rejected(text));
  }
}

void Feed::judge_link() {
  const Link& link = *link_;
  const std::string& server = link.connection.server();
  const Identity& node = link.connection.identity();
  const Pace::Verdict verdict = link.pace.verdict();
  if (verdict == Pace::Verdict::sound) {
    if (!link.is_last_resort || !link.pace.is_at_tail() || Clock::now() < link.began + stay_) return;
    stay_ = std::min(2 * stay_, kMostStay);
    tolerance_ = 1;
    rota_.forgive();
    rota_.begin_round();
    return link_.reset();
  }
  // The other standbys may be no better, and the voters trim their logs meanwhile.
  if (node.is_voter()) rota_.hurry();
  round_.on_overdue(server, node);
  if (verdict == Pace::Verdict::dead) {
    rota_.on_silence(server);
    return leave(fmt::format("{}: no answer in {} ms", server, link.pace.silence_limit() / 1ms));
  }
  tolerance_ = std::min(2 * tolerance_, kMostTolerance);
  leave(fmt::format("{}: it is {}", server, verdict == Pace::Verdict::slow ? "too slow" : "behind"));
}

// A node with a wide bound goes on serving for long after it has lost the primary. All may be as old, so the
// looks for a better one get rarer.
void Feed::judge_age() {
  const Link& link = *link_;
  if (!options_.most_age || link.age <= *options_.most_age) return;
  const Duration stayed = Clock::now() - link.began;
  if (stayed < aged_stay_) return;
  const bool was_sound = stayed > 2 * aged_stay_ + kLeastStay;
  aged_stay_ = was_sound ? kLeastAgedStay : std::clamp(2 * aged_stay_, kLeastAgedStay, kMostStay);
  round_.on_put_off(link.connection.server(), link.connection.identity());
  leave(fmt::format("{}: its data is {} ms old", link.connection.server(), link.age / 1ms));
}

void Feed::leave(std::string why) {
  trouble_ = std::move(why);
  if (link_) cluster_.pass_over(link_->connection);
  link_.reset();
}

}  // namespace tidecast::client
