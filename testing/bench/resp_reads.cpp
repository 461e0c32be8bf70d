#include <deque>

#include "bench/pipe.hpp"
#include "bench/reads.hpp"
#include "bench/record.hpp"
#include "bench/risk_checks.hpp"

namespace tidecast::bench {
namespace {

constexpr std::size_t kBatch = 64;
constexpr std::size_t kWindow = 256;

// One node's connection. It outlives a restart of the node, and counts the reads lost to it as refused.
class Session {
 public:
  Session(ReadJob& job, std::size_t node)
      : job_(job), node_(node), valkey_(job.options.valkey != Valkey::no) {
    open(Pipe(server()));
  }

  std::size_t room() const { return kWindow - asked_.size(); }

  void ask(const RiskCheck& check, std::uint64_t number, Instant now) {
    if (!pipe_) return job_.check.refused(node_, now);
    asked_.push_back({check, number, now});
    const bool by_range = job_.options.ranges;
    pipe_->begin(1 + check.count * (by_range ? 3 : 1));
    pipe_->word(valkey_ ? "MGET" : by_range ? "READRANGE" : "READ");
    for (const KeyNumber key : check.keys()) {
      pipe_->word(job_.plan.name(key).view());
      if (!by_range) continue;
      const Range range = range_of(job_.plan, key, {});
      pipe_->number(range.offset);
      pipe_->number(range.size);
    }
  }

  bool exchange(Instant now) {
    try {
      if (!pipe_ && now > retry_at_) open(Pipe(server(), Pipe::kBriefly));
      if (asked_.empty()) return false;
      pipe_->flush();
      if (!pipe_->receive()) return false;
      now = Clock::now();
      while (const Reply* reply = pipe_->next())
        if (reply->type != Reply::Type::status) answered(*reply, now);
    } catch (const ConnectionLost&) {
      pipe_.reset();
      retry_at_ = now + 10ms;
      for (; !asked_.empty(); asked_.pop_front()) job_.check.refused(node_, asked_.front().sent);
    }
    return true;
  }

 private:
  struct Asked {
    RiskCheck check;
    std::uint64_t number;
    Instant sent;
  };

  const Server& server() const { return job_.target.nodes[node_].server; }

  void open(Pipe pipe) {
    pipe_ = std::move(pipe);
    if (!valkey_) pipe_->command({"PATIENCE", "0"});
  }

  void answered(const Reply& reply, Instant now) {
    if (asked_.empty() || (reply.items.empty() && !reply.text.starts_with("STALE")))
      fail("node {} answered a read with {:?}", node_, reply.text);
    const Asked& asked = asked_.front();
    if (reply.is_error()) {
      job_.check.refused(node_, asked.sent);
    } else if (valkey_) {
      job_.check.served(node_, asked.sent, {}, asked.check.keys(), reply.items);
    } else {
      const Sequence sequence{static_cast<std::uint64_t>(parse_integer(reply.items[0].value_or("")))};
      job_.check.served(node_, asked.sent, sequence, asked.check.keys(), std::span(reply.items).subspan(1));
    }
    if (job_.schedule.measured().holds(asked.sent))
      job_.from_schedule.record(now - job_.schedule.time_of(asked.number, job_.rate));
    asked_.pop_front();
  }

  ReadJob& job_;
  std::size_t node_;
  bool valkey_;
  std::optional<Pipe> pipe_;
  Instant retry_at_;
  std::deque<Asked> asked_;
};

}  // namespace

void read_by_resp(ReadJob& job, const std::stop_token& stop) {
  RiskChecks checks(job.plan, job.seed);
  std::deque<Session> sessions;
  for (const std::size_t node : job.nodes) sessions.emplace_back(job, node);
  std::uint64_t asked = 0;
  std::size_t turn = 0;
  for (Instant now; (now = Clock::now()) < job.schedule.measured().to && !stop.stop_requested();) {
    Session& chosen = sessions[turn % sessions.size()];
    const std::size_t due = job.schedule.due_by(now, job.rate) - asked;
    if (due > 0) ++turn;
    const std::size_t count = std::min({due, kBatch, chosen.room()});
    for (std::size_t left = count; left > 0; --left) chosen.ask(checks.next(), ++asked, now);
    bool worked = count > 0;
    for (Session& session : sessions) worked |= session.exchange(now);
    job.seat.rest(worked);
  }
  job.check.flush();
}

}  // namespace tidecast::bench
