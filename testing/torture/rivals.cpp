#include "torture/rivals.hpp"

#include <deque>
#include <thread>

#include "torture/wire.hpp"
#include "torture/workload.hpp"

namespace tidecast::torture {
namespace {

constexpr std::uint64_t kLargestBatch = 12;
constexpr Duration kTerm = 20ms;

struct Rival {
  std::uint32_t client = 0;
  std::uint64_t claim = 0;
  std::uint64_t last_request = 0;
  std::uint64_t last_answered = 0;
  std::optional<Connection> connection;  // It has carried all that is unanswered.
  std::uint16_t node = 0;
  std::deque<Operation> unanswered;
};

// A rival learns all its outcomes before the name changes hands again, so it is never told `FENCED unknown`.
class Rivals {
 public:
  Rivals(Run& run, std::uint32_t first_client, std::uint64_t seed)
      : run_(run),
        lane_(run.history.new_lane()),
        name_(run.client_name(first_client)),
        seed_(seed),
        random_(seed),
        old_{first_client},
        new_{first_client + 1} {}

  // The name is taken while its holder's writes are in flight, and both go on writing.
  void play_term(const std::stop_token& stop) {
    stop_ = stop;
    if (old_.claim != 0) send_more(old_);
    if (random_.chance(0.3)) old_.connection.reset();
    claim();
    const std::uint64_t inherited = new_.last_request;
    send_more(new_);
    if (random_.chance(0.7)) collect(new_);
    if (old_.claim != 0) send_more(old_);
    collect(old_);
    check_inheritance(inherited);
    collect(new_);
    check_record();
    lane_.settle();
    std::swap(old_, new_);
  }

 private:
  // Runs the step until no lost connection interrupts it, or the run has failed.
  void insist(Rival& rival, const std::function<void(Connection&)>& step) {
    for (Instant deadline = Instant::max(); !run_.failed; std::this_thread::sleep_for(2ms)) {
      if (stop_.stop_requested()) deadline = std::min(deadline, Clock::now() + run_.options.recovery);
      if (Clock::now() > deadline) return complain(Promise::recovers, "no primary answers the rivals");
      try {
        if (!rival.connection) {
          rival.node = run_.primary;
          rival.connection = run_.connect(rival.node);
          rival.connection->set_timeout(3 * run_.options.timeout);
          for (const Operation& write : rival.unanswered) rival.connection->queue(command_for(write));
        }
        return step(*rival.connection);
      } catch (const ConnectionLost&) {
        rival.connection.reset();
      }
    }
  }

  static Reply from_primary(Reply reply) {
    if (severs(reply)) throw ConnectionLost(reply.describe());
    return reply;
  }

  Reply ask(Rival& rival, const Command& command) {
    Reply reply;
    insist(rival, [&](Connection& connection) { reply = from_primary(connection.call(command)); });
    return reply;
  }

  Command command_for(const Operation& write) const {
    Command command{"WRITE", "ONCE", name_, std::to_string(write.request), "CLAIM", run_.word(write.after)};
    for (const Clause& clause : write.clauses) append_clause(command, run_, clause);
    return command;
  }

  void claim() {
    Operation claim{{.kind = Kind::claim, .client = new_.client, .sent = lane_.open()}};
    const Reply reply = ask(new_, {"CLAIM", name_, run_.word(old_.claim)});
    // Nobody else is claiming, so any other holder is a try of this claim whose reply was lost.
    claim.sequence = holder_in(reply);
    claim.done = Clock::now();
    if (claim.sequence <= old_.claim)
      return complain(Promise::fenced, fmt::format("a claim after {} got {}", old_.claim, reply.describe()));
    new_.claim = claim.sequence;
    lane_.add(std::move(claim));
    new_.last_request = ask(new_, {"LASTONCE", name_}).number;
  }

  void send_more(Rival& rival) {
    const std::size_t first = rival.unanswered.size();
    for (std::uint64_t count = random_.below(kLargestBatch); count > 0; --count) {
      Random same_for_both(seed_ + ++rival.last_request);
      rival.unanswered.push_back({{.kind = Kind::unknown,
                                   .client = rival.client,
                                   .request = rival.last_request,
                                   .after = rival.claim,
                                   .sent = lane_.open()},
                                  draw_write(same_for_both, 0, kOrderLayout.required)});
    }
    std::size_t next = rival.connection ? first : rival.unanswered.size();  // A new connection gets them all.
    insist(rival, [&](Connection& connection) {
      for (; next < rival.unanswered.size(); ++next) connection.queue(command_for(rival.unanswered[next]));
      connection.flush();
    });
  }

  void collect(Rival& rival) {
    insist(rival, [&](Connection& connection) {
      for (; !rival.unanswered.empty(); rival.unanswered.pop_front())
        conclude(rival, from_primary(connection.receive()));
    });
  }

  void conclude(Rival& rival, const Reply& reply) {
    Operation& write = rival.unanswered.front();
    write.node = rival.node;
    // The replay must do without such a write.
    if (&rival == &old_ && reply.is_error(fmt::format("FENCED {} unapplied", new_.claim))) return;
    if (!take_outcome(reply, true, write))
      return complain(Promise::fenced,
                      fmt::format("the answer was {} to {}", reply.describe(), describe(write)));
    rival.last_answered = write.request;
    if (write.request > last_outcome_.request) last_outcome_ = write;
    lane_.add(std::move(write));
  }

  // What LASTONCE told the new holder must be where the old holder's outcomes end.
  void check_inheritance(std::uint64_t inherited) {
    if (inherited != old_.last_answered)
      complain(Promise::fenced,
               fmt::format("LASTONCE was {} after claim {}, but the outcomes before it end at {}", inherited,
                           new_.claim, old_.last_answered));
    new_.last_answered = std::max(new_.last_answered, inherited);
  }

  void check_record() {
    const std::string next = std::to_string(new_.last_request + 1);
    const Reply bare = ask(old_, {"WRITE", "ONCE", name_, next, "REMOVE", run_.name});
    if (!bare.is_error("ERR ONCE needs a claim"))
      complain(Promise::fenced, "a bare ONCE on a claimed name got " + bare.describe());
    if (last_outcome_.request == 0) return;
    const Reply receipt = ask(old_, {"RECEIPT", name_, std::to_string(last_outcome_.request)});
    Operation again = last_outcome_;
    if (!take_outcome(receipt, true, again) || !same_outcome(again, last_outcome_))
      complain(Promise::once,
               fmt::format("RECEIPT got {} for {}", receipt.describe(), describe(last_outcome_)));
  }

  void complain(Promise promise, std::string text) {
    if (!run_.failed) lane_.add(complaint(promise, std::move(text)));
    run_.failed = true;
  }

  Run& run_;
  Lane& lane_;
  const std::string name_;
  const std::uint64_t seed_;
  Random random_;
  std::stop_token stop_;
  Rival old_;
  Rival new_;
  Operation last_outcome_;
};

}  // namespace

void play_rivals(Run& run, std::uint32_t first_client, std::uint64_t seed, const std::stop_token& stop) {
  Rivals rivals(run, first_client, seed);
  for (; !stop.stop_requested() && !run.failed; std::this_thread::sleep_for(kTerm))
    if (!run.quiet) rivals.play_term(stop);
}

}  // namespace tidecast::torture
