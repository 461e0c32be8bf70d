#include "replication/voters_word.hpp"

#include "base/coverage.hpp"
#include "frame/header.hpp"
#include "health/constants.hpp"

namespace tidecast::replication {
namespace {

// Two standbys would do for a commit. With three, any two that confirm a later stamp include one that holds
// the record, so the primary's proofs cannot leave it out: see Quorum::vouched().
constexpr std::size_t kCommitWitnesses = 3;
// More askers share a broadcast, or their answers would keep a standby too busy to vote.
constexpr std::size_t kMostUnicasts = 8;
constexpr std::size_t kNoncesInFrame =
    (frame::max_body(health::kBaseMtu) - sizeof(Testimony)) / sizeof(Nonce);
// A node with more than this to apply would not be done before the answers had expired.
constexpr std::size_t kMostBacklog = 8 * Log::kApplyBudget;

}  // namespace

// A voter that has not joined may have forgotten what it confirmed.
void VotersWord::on_inquiry(NodeId sender, const Inquiry& inquiry) {
  if (context_.log.joined() && inquiry.nonce.incarnation != Incarnation{} && askers_.size() < kMaxNodes)
    askers_.push_back({sender, inquiry.nonce});
}

Testimony VotersWord::own() const { return {epoch_, context_.log.last_change(), context_.last_confirmed}; }

void VotersWord::answer(Instant now) {
  next_answer_ = now + context_.timers().testimony_gap();
  // No log shows that a lease has ended, and an asker whose clock was held cannot tell.
  if (!context_.is_surely_open(now)) return askers_.clear();
  if (askers_.size() <= kMostUnicasts) {
    for (const Asker& asker : askers_)
      context_.send(asker.node, frame::Kind::testimony, own(), bytes_of(asker.nonce));
  } else {
    std::array<Nonce, kNoncesInFrame> nonces;
    for (std::span rest(askers_); !rest.empty();) {
      const std::size_t count = std::min(nonces.size(), rest.size());
      std::ranges::transform(rest.first(count), nonces.begin(), &Asker::nonce);
      context_.send(kEveryone, frame::Kind::testimony, own(), std::as_bytes(std::span(nonces).first(count)));
      rest = rest.subspan(count);
    }
  }
  askers_.clear();
}

// A voter derives a key for each node that it first hears. For a crowd at once, that would outlast the
// deadline. So each node makes itself known beforehand, in turn.
void VotersWord::greet(Instant now) {
  const Timers& timers = context_.timers();
  const NodeId node = context_.settings.node;
  if (context_.settings.is_voter()) {
    next_greeting_ = Instant::max();
  } else if (next_greeting_ == Instant{}) {
    next_greeting_ =
        now + timers.greeting_slot() * ((node - kVoters) % std::max<std::size_t>(plain_replicas_, 1));
  } else {
    next_greeting_ = now + timers.greeting();
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (voter != prover_) context_.send(voter, frame::Kind::inquiry, Inquiry{epoch_});
    }
  }
}

void VotersWord::on_testimony(NodeId voter, Incarnation incarnation, const Testimony& testimony,
                              Bytes nonces) {
  while (const auto nonce = take<Nonce>(nonces)) {
    if (nonce->incarnation != context_.settings.incarnation) continue;
    for (Round& round : rounds_) {
      if (round.asked == Instant(Duration(nonce->asked_ns))) round.answers[voter] = {incarnation, testimony};
    }
  }
}

bool VotersWord::is_of_use(Instant now) const {
  return context_.proven_at != Instant{} && !context_.closed && now < context_.silence_ends() &&
         context_.serves_until < context_.silence_ends() && context_.catch_up.is_whole() &&
         !context_.trust.is_suspect() && context_.finding == log::Witness::Finding::holds &&
         (context_.log.joined() || !context_.settings.is_voter());
}

bool VotersWord::is_open(const Round& round, Instant now) const {
  return round.asked > context_.distrusted_until && now < round.asked + context_.timers().staleness;
}

// The record that first changes a roster is held by three of the old one, so no replaced voter can hide it.
const Testimony* VotersWord::seated(const Round& round, NodeId voter) const {
  const std::optional<Answer>& answer = round.answers[voter];
  return answer && answer->incarnation == context_.log.applied().roster[voter] ? &answer->testimony : nullptr;
}

// A primary that stops leaves its last records unmarked. The table has this epoch's opening, so the epoch is
// open, and what its standbys have confirmed is committed. A new roster or site is left to a primary.
bool VotersWord::learn_commits(Instant now) {
  Log& log = context_.log;
  const log::Point &applied = log.applied(), &end = log.end();
  if (context_.table.is_ahead() || end.roster != applied.roster || end.site != applied.site) return false;
  std::array<Position, kVoters> confirmed{};
  for (const Round& round : rounds_) {
    for (NodeId voter = 0; voter < kVoters && is_open(round, now); voter++) {
      const Testimony* testimony = seated(round, voter);
      if (testimony && testimony->confirmed.epoch == applied.epoch)
        confirmed[voter] = std::max(confirmed[voter], testimony->confirmed.position);
    }
  }
  std::ranges::sort(confirmed, std::greater{});
  const auto epochs = log.epochs().entries();
  const auto next = std::ranges::upper_bound(epochs, applied.epoch, {}, &log::EpochStart::epoch);
  const Position committed =
      std::min(confirmed[kCommitWitnesses - 1], next == epochs.end() ? end.position : next->position);
  if (committed <= log.committed()) return false;
  cover<"freshness: three standbys show a record to be committed">();
  log.raise_marks(committed, {});
  return true;
}

bool VotersWord::shows_current(const Round& round) const {
  const Place applied{context_.log.applied().epoch, context_.log.applied().position};
  std::size_t witnesses = 0;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    const Testimony* testimony = seated(round, voter);
    witnesses += testimony && testimony->changed <= applied;
  }
  return witnesses >= kMajority;
}

Instant VotersWord::next_inquiry() const {
  const Timers& timers = context_.timers();
  return std::max(
      {std::max(context_.proven_at, context_.attested_at) + timers.staleness - timers.inquiry_lead(),
       rounds_[0].asked + timers.inquiry_gap(plain_replicas_), spent_until_ - timers.inquiry_savings()});
}

void VotersWord::ask(Instant now) {
  const Settings& settings = context_.settings;
  context_.counters.inquiries++;
  spent_until_ = std::max(spent_until_, now) + context_.timers().inquiry_cost();
  std::shift_right(rounds_.begin(), rounds_.end(), 1);
  rounds_[0] = {now};
  const Inquiry inquiry{epoch_, {settings.incarnation, now.time_since_epoch().count()}};
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (voter == settings.node) {
      rounds_[0].answers[voter] = {settings.incarnation, own()};
    } else if (voter != prover_) {
      context_.send(voter, frame::Kind::inquiry, inquiry);
    }
  }
}

bool VotersWord::work(Instant now, bool role_applies) {
  if (!askers_.empty() && now >= next_answer_) answer(now);
  if (context_.proven_at >= unled_at_) {
    if (now >= next_greeting_) greet(now);
    return false;
  }
  if (!is_of_use(now)) return false;
  Log& log = context_.log;
  if (now >= next_inquiry() &&
      std::min(log.committed(), log.end().position) <= log.applied().position + kMostBacklog)
    ask(now);
  bool worked = learn_commits(now);
  if (!role_applies && log.can_apply()) {
    worked = true;
    if (!log.apply({}) || !log.settle()) context_.on_damage("a write does not fit it");
    if (!is_of_use(now)) return true;
  }
  const auto best = std::ranges::find_if(
      rounds_, [&](const Round& round) { return is_open(round, now) && shows_current(round); });
  if (best != rounds_.end()) context_.attest(best->asked);
  return worked;
}

Instant VotersWord::next_wakeup(Instant now) const {
  const Instant answer = askers_.empty() ? Instant::max() : next_answer_;
  if (!is_of_use(now)) return answer;
  return std::min(answer,
                  context_.proven_at < unled_at_ ? next_inquiry() : std::max(silent_at_, next_inquiry()));
}

}  // namespace tidecast::replication
