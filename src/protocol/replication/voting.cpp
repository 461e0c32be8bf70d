#include "replication/voting.hpp"

#include "replication/capacity.hpp"

namespace tidecast::replication {
namespace {

using log::kOpeningBytes;

constexpr std::string_view kRefused =
    "this voter will not lead, because another node knows of acknowledged records that all the voters lack. "
    "Restart no node, and see \"Old copies of folders\" in guide/backup.md";

// Each turn copies and compares the rest.
log::Promise without_replicas(log::Promise promise) {
  promise.replicas.clear();
  return promise;
}

}  // namespace

Voting::Voting(Context& context, Membership& membership, const HealthCheck& health,
               const log::Promise& promise, Instant now)
    : context_(context),
      membership_(membership),
      health_(health),
      elector_(context.settings.node, context.settings.incarnation, without_replicas(promise),
               context.timers().election, context.random.next(), now),
      retirement_(context, membership, health, now),
      saved_(elector_.promise()),
      saved_replicas_(health.replicas()),
      durable_replicas_(saved_replicas_) {}

Duration Voting::wait_for_room() const {
  const Position applied = log().applied().position;
  const auto epochs = log().epochs().entries();
  const auto unopened =
      epochs.end() - std::ranges::lower_bound(epochs, applied, {}, &log::EpochStart::position);
  const Position limit = std::max(applied + least_ring_size(context_), log().end().position);
  return OpeningPace::wait_for_room(unopened, (limit - log().end().position) / kOpeningBytes,
                                    context_.timers().election);
}

election::Standing Voting::standing(Instant now, Lead lead) const {
  const Log& log = context_.log;
  const bool is_led = lead != Lead::none;
  const bool has_room =
      log.window().size() >= (log.unopened_restore() ? log::kLongOpeningBytes : kOpeningBytes) &&
      (log.is_epoch_open() || lead == Lead::self || pace_.has_waited(now, wait_for_room()));
  // A new cluster needs all five votes anyway, so its first primary may as well be predictable.
  const bool may_stand =
      (log.end().position > Position{} || context_.settings.node == 0) && membership_.may_stand(now);
  // Only a primary's snapshot can end such a pause, so it holds no election up for what it has not confirmed.
  const bool awaits_snapshot = log.disk().is_paused() && !context_.catch_up.is_whole();
  // Its vote may be about to elect a primary, which a pre-vote for the next epoch would depose.
  const bool is_voting = held_vote_ || now < voted_ + context_.timers().vote_pending();
  const bool has_backlog = !awaits_snapshot && !log.is_all_synced();
  const bool is_fit = context_.catch_up.is_whole() || (log.is_table_held() && courier_.is_due(now));
  const std::int64_t unix_ns = is_led ? 0 : context_.host.unix_ns();
  return {awaits_snapshot ? log.confirmed() : log.end(),
          log.joined(),
          may_stand && has_room && is_fit && !log.disk().is_overdue(),
          is_led,
          log.disk().is_saving() || is_voting || (has_backlog && log.disk().is_overdue()),
          is_led ? election::Dates{} : pace_.skip_dates(now, log.end(), log.unopened_restore()),
          unix_ns,
          retirement_.excused(),
          has_backlog,
          !is_led && membership_.stage() == frame::Stage::member && !last_call_.has_passed(now, log.end())};
}

bool Voting::knows_more_than(const frame::Message& message) const {
  const auto request = message.head<election::VoteRequest>();
  const log::Witness& witness = context_.witness;
  return message.affiliation.cluster == witness.cluster && witness.is_beyond(request.last_epoch, request.end);
}

void Voting::object_to(const frame::Message& message) {
  if (message.head<election::VoteRequest>().call == election::Call::last && knows_more_than(message))
    context_.send(message.sender, frame::Kind::vote, election::Vote{}, bytes_of(objection()));
}

void Voting::answer_last_call(const frame::Message& message) {
  if (message.head<election::VoteRequest>().call == election::Call::refused && knows_more_than(message))
    context_.on_finding(log::Witness::Finding::lacks);
  object_to(message);
}

void Voting::on_vote_request(Instant now, Lead lead, const frame::Message& message) {
  const auto request = message.head<election::VoteRequest>();
  election::Vote vote = elector_.on_vote_request(now, message.incarnation, request, standing(now, lead));
  vote.newest = context_.succession.newest();
  if (message.sender < kVoters && !request.covers(log().end())) courier_.on_refused(now, message.sender);
  if (vote.granted && !request.trial) {
    membership_.on_granted(message);
    held_vote_ = HeldVote{message.sender, vote};
  } else {
    context_.send(message.sender, frame::Kind::vote, vote);
  }
}

void Voting::on_vote(Instant now, Lead lead, const frame::Message& message) {
  Bytes tail = message.tail();
  if (const auto objection = take<election::Objection>(tail)) {
    last_call_.on_objection(*objection);
  } else if (message.sender < kVoters) {
    elector_.on_vote(message.sender, message.incarnation, message.head<election::Vote>(),
                     standing(now, lead));
  }
}

std::optional<election::Victory> Voting::poll(Instant now, Lead lead) {
  pace_.on_log(now, log().end());
  if (!context_.succession.is_witnessed()) {
    context_.succession.age_retirements(now);
    membership_.seek_tenure();
  }
  if (log().is_seated()) {
    if (context_.succession.is_witnessed()) elector_.on_joined();
    membership_.on_joined();
    if (now < context_.serves_until) context_.succession.on_current();
  }
  const bool is_open = lead != Lead::none && log().is_epoch_open() && log().end().epoch == epoch();
  retirement_.poll(now, is_open ? std::optional(epoch()) : std::nullopt);
  if (lead == Lead::self) {
    on_primary(now, context_.settings.node);
    return std::nullopt;
  }
  context_.succession.on_not_leading();
  if (promise() != saved_ || !log().disk().commands_done()) return std::nullopt;
  if (held_vote_) {
    context_.send(held_vote_->to, frame::Kind::vote, held_vote_->vote);
    held_vote_.reset();
    voted_ = now;
    elector_.postpone(now);
  }
  const election::Standing self = standing(now, lead);
  if (auto victory = elector_.victory(self)) {
    retirement_.on_victory(*victory);
    if (heirs().any()) courier_.on_elected(now);
    return victory;
  }
  if (auto request = elector_.poll(now, self)) {
    request_votes(now, *request);
    if (const auto wrong = date_warning(); wrong && !std::exchange(has_warned_of_date_, true))
      context_.note(Host::Level::warning, "{}", *wrong);
  }
  return std::nullopt;
}

void Voting::request_votes(Instant now, election::VoteRequest request) {
  const bool had_found_loss = last_call_.has_found_loss(log().end());
  last_call_.on_objection(objection());  // Its own log may end before the last mark that it heard.
  request.call = last_call_.make(now, request, elector_.has_all_five());
  if (!had_found_loss && last_call_.has_found_loss(log().end()))
    context_.note(Host::Level::error, "{}", kRefused);
  if (!request.trial) {
    on_standing();
    membership_.on_standing();
  }
  // Voters that have no cluster yet judge a founder by its history.
  const log::History lineage = membership_.lineage();
  context_.send(kEveryone, frame::Kind::vote_request, request, std::as_bytes(lineage.entries()));
}

void Voting::save_promise() {
  if (!context_.settings.is_voter()) return;
  membership_.seek_pardon();
  const bool is_saving = log().disk().is_saving();
  if (!is_saving && durable_replicas_.size() != saved_replicas_.size()) durable_replicas_ = saved_replicas_;
  if (!is_saving) context_.succession.on_synced(saved_);
  // An epoch, a vote and a new replica wait for the last save, or a slow disk would fall ever further behind.
  // The rest cannot: a cluster's id must reach the disk before its log does.
  log::Promise due = promise();
  if (is_saving) std::tie(due.epoch, due.voted_for) = std::tie(saved_.epoch, saved_.voted_for);
  if (due == saved_ && (is_saving || !has_new_replicas())) return;
  due = saved_ = promise();
  due.replicas = saved_replicas_ = health_.replicas();
  due.voter = due.voter.value_or(context_.settings.node);
  context_.log.save(due);
}

std::optional<std::string> Voting::date_warning() const {
  const std::optional<std::int64_t> date = elector_.refused_date();
  if (!date) return std::nullopt;
  const std::optional<log::WallTime> restore = log().unopened_restore();
  return restore ? OpeningPace::explain(log().end(), *restore, *date) : std::nullopt;
}

void Voting::add_warnings(std::vector<std::string>& found) const {
  if (const auto wrong = date_warning()) found.push_back(*wrong);
  if (last_call_.has_found_loss(log().end())) found.emplace_back(kRefused);
  retirement_.add_warnings(found);
  if (context_.settings.is_voter() && !log().is_epoch_open() && !log().can_apply() &&
      (log().is_full() || wait_for_room() > context_.timers().slow_opening())) {
    found.emplace_back(
        "so many epochs have failed to open that this voter's ring is filling up, which slows elections: "
        "find the voter that keeps failing, or raise `retransmit_buffer` on every voter, and restart them");
  }
}

}  // namespace tidecast::replication
