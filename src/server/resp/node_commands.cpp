// Questions and orders for the node itself.
#include "resp/info.hpp"
#include "resp/session.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kMostErrands = 16;  // For each server thread.

}  // namespace

Wait Session::info(Words /*words*/) {
  context_.publish_counts();
  Fields fields = gather_info(context_.services.backend);
  // Says how old a report in NODES may be before its node counts as unheard.
  fields.push_back({"probe_us", static_cast<std::uint64_t>(context_.services.config.timers.probe / 1us)});
  replies_.next().bulk(to_lines(fields));
  return Wait::turn;
}

Wait Session::nodes(Words /*words*/) {
  const std::vector<Fields> known = context_.services.backend.nodes();
  Encoder out = replies_.next();
  out.array(known.size());
  for (const Fields& node : known) out.bulk(to_lines(node));
  return Wait::turn;
}

Wait Session::state_hash(Words /*words*/) {
  const auto state = context_.services.backend.state_hash();
  if (!state) fail("STALE loading 0");
  Encoder out = replies_.next();
  out.array(2);
  out.integer(state->sequence.value);
  out.bulk(fmt::format("{:016x}", state->hash));
  return Wait::turn;
}

Wait Session::hand_over(Words words) {
  std::optional<NodeId> to;
  if (words.size() == 2) to = to_number(words[1], "a voter's number", 0, kVoters - 1);
  return start_errand([&backend = context_.services.backend, to](const Sink&, const std::stop_token&) {
    return backend.hand_over(to);
  });
}

Wait Session::snapshot(Words /*words*/) {
  return start_errand([&backend = context_.services.backend](const Sink& sink, const std::stop_token& stop) {
    backend.send_snapshot(sink, stop);
    return std::nullopt;
  });
}

Wait Session::log(Words words) {
  const Sequence from{static_cast<std::uint64_t>(to_number(words[1], "a sequence number", 0, kMaxSequence))};
  const bool follow = words.size() == 3;
  if (follow && !is(words[2], "FOLLOW")) fail("ERR unknown option {}: LOG takes FOLLOW", quote(words[2]));
  const Wait wait = start_errand(
      [&backend = context_.services.backend, from, follow](const Sink& sink, const std::stop_token& stop) {
        backend.send_log(from, follow, sink, stop);
        return std::nullopt;
      });
  following_ = follow;
  return wait;
}

Wait Session::start_errand(Errand::Job job) {
  if (context_.errands == kMostErrands) {
    fail("ERR busy: {} SNAPSHOT, LOG or HANDOVER commands are already running", kMostErrands);
  }
  const auto notify = [&context = context_] {
    context.errand_news = true;
    context.bell.ring();
  };
  try {
    errand_ = std::make_unique<Errand>(std::move(job), context_.services.config.background_cores, notify);
  } catch (const std::system_error& error) {
    fail("ERR busy: cannot start a thread: {}", error.what());
  }
  ++context_.errands;
  return Wait::turn;
}

Wait Session::attend_errand(bool client_hung_up) {
  if (!errand_) return Wait::nothing;
  if (following_ && client_hung_up) errand_->cancel();
  if (replies_.size() >= Memory::kAllowance) return Wait::output;
  if (!errand_->collect(replies_.next())) return Wait::errand;
  end_errand();
  return Wait::nothing;
}

void Session::end_errand() {
  if (errand_) --context_.errands;
  errand_.reset();
  following_ = false;
}

}  // namespace tidecast::resp
