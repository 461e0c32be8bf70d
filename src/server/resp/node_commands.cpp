// Questions and orders for the node itself.
#include <ranges>

#include "resp/info.hpp"
#include "resp/session.hpp"
#include "table/table.hpp"

namespace tidecast::resp {
namespace {

static_assert(snapshot::Feed::kMostTaps < Context::kMostBackgroundCommands,
              "streams leave room for HANDOVER and CAPACITY");

// The share goes back when the job ends, however that happens.
BackgroundCommand::Job holding(const Ration::Share& share, BackgroundCommand::Job job) {
  return [share, job = std::move(job)](const Sink& sink, const std::stop_token& stop) {
    return job(sink, stop);
  };
}

Ration::Share take_place(ExportPlaces& places, const std::string& user, Role role) {
  Ration::Share place = places.for_all.take(user);
  if (!place && role == Role::admin) place = places.for_admins.take();
  if (!place)
    fail("ERR busy: this node is running all the exports that it can: try again, or on another node");
  return place;
}

// Stock clients that choose among nodes ask for this section, and look for these words.
void use_redis_role(Fields& fields) {
  for (Field& field : fields) {
    if (field.name == "role")
      field.value = std::get<std::string>(field.value) == "primary" ? "master" : "slave";
  }
}

std::set<NodeId> nodes_left_out(Words words) {
  std::set<NodeId> nodes;
  for (const auto node : std::views::split(words.size() == 3 ? words[2] : std::string_view(), ','))
    nodes.insert(to_number({node.begin(), node.end()}, "a node's number", 0, kMaxNodes - 1));
  return nodes;
}

}  // namespace

bool Session::has_fresh_state() {
  if (!state_wanted_) state_wanted_ = Clock::now();
  if (!context_.services.backend.refresh(*state_wanted_)) return false;
  state_wanted_.reset();
  return true;
}

Wait Session::info(Words words) {
  if (!has_fresh_state()) return Wait::progress;
  context_.publish_counts();
  Fields fields = gather_info(context_.services.backend);
  // Says how old a report in NODES may be before its node counts as unheard.
  fields.push_back({"probe_us", static_cast<std::uint64_t>(context_.services.config.timers.probe / 1us)});
  if (words.size() == 2 && is(words[1], "REPLICATION")) use_redis_role(fields);
  replies_.next().bulk(to_lines(fields));
  return Wait::turn;
}

Wait Session::nodes(Words /*words*/) {
  if (!has_fresh_state()) return Wait::progress;
  const std::vector<Fields> known = context_.services.backend.nodes();
  Encoder out = replies_.next();
  out.array(known.size());
  for (const Fields& node : known) out.bulk(to_lines(node));
  return Wait::turn;
}

Wait Session::lag(Words /*words*/) {
  if (!has_fresh_state()) return Wait::progress;
  const Series series = context_.services.backend.series();
  const Histogram &least = series.write_lag_at_least, &most = series.write_lag_at_most;
  std::vector<std::uint64_t> numbers;
  for (std::size_t at = 0; at < std::max(least.buckets(), most.buckets()); ++at) {
    const Histogram::Bucket low = least.bucket(at), high = most.bucket(at);
    if (low.count + high.count == 0) continue;
    for (const Duration edge : {low.bottom, low.top}) numbers.push_back(edge.count());
    numbers.insert(numbers.end(), {low.count, high.count});
  }
  Encoder out = replies_.next();
  out.array(numbers.size());
  for (const std::uint64_t number : numbers) out.integer(number);
  return Wait::turn;
}

Wait Session::state_hash(Words /*words*/) {
  if (!has_fresh_state()) return Wait::progress;
  const auto state = context_.services.backend.state_hash();
  if (!state) fail("STALE loading 0");
  Encoder out = replies_.next();
  out.array(2);
  out.integer(state->sequence.value);
  out.bulk(fmt::format("{:016x}", state->hash));
  return Wait::turn;
}

Wait Session::stop_lock(Words words) {
  if (role_ != Role::admin && std::ranges::count(scope_.readable, StopLocks::kGrant) == 0)
    fail("NOPERM STOPLOCK needs the admin role, or the grant read={}", StopLocks::kGrant);
  const std::uint64_t caller = to_number(words[1], "a caller's number", 0, kMaxSequence);
  std::optional<NodeId> node;
  if (words.size() == 3) node = to_number(words[2], "a voter's number", 0, kVoters - 1);
  if (!log_command(words)) return Wait::later;
  const Instant now = Clock::now();
  const auto others = context_.services.stop_locks.exchange(caller, node, now);
  Encoder out = replies_.next();
  out.array(others.size());
  for (const auto& [locked, taken] : others)
    out.bulk(to_lines(
        {{"node", locked}, {"age_ms", static_cast<std::uint64_t>(std::max(now - taken, Duration{}) / 1ms)}}));
  return Wait::turn;
}

Wait Session::hand_over(Words words) {
  std::optional<NodeId> to;
  const bool may_relay = is(words.back(), "RELAY");
  if (words.size() == 3 && !may_relay) fail("ERR only RELAY may follow the node of HANDOVER");
  if (words.size() - may_relay == 2) to = to_number(words[1], "a voter's number", 0, kVoters - 1);
  return start_background(
      [&backend = context_.services.backend, to, may_relay](const Sink&, const std::stop_token&) {
        return backend.hand_over(to, may_relay);
      });
}

Wait Session::capacity(Words words) {
  const std::uint64_t bytes = to_number(words[1], "a number of bytes", 1, table::Table::kMaxCapacity);
  const std::set<NodeId> without = nodes_left_out(words);
  return start_background(
      [&backend = context_.services.backend, bytes, without](const Sink&, const std::stop_token&) {
        backend.raise_capacity(bytes, without);
        return std::nullopt;
      });
}

Wait Session::upgrade(Words words) {
  const auto format = static_cast<Format>(to_number(words[1], "a format", 1, UINT8_MAX));
  const std::set<NodeId> without = nodes_left_out(words);
  if (!without.empty() && *without.begin() < kVoters) fail("ERR an upgrade needs all five voters");
  return start_background(
      [&backend = context_.services.backend, format, without](const Sink&, const std::stop_token&) {
        backend.finish_upgrade(format, without);
        return std::nullopt;
      });
}

Wait Session::retire(Words words) {
  std::bitset<kVoters> voters;
  for (const auto voter : std::views::split(words[1], ','))
    voters.set(to_number({voter.begin(), voter.end()}, "a voter's number", 0, kVoters - 1));
  if (!retire_order_ || retire_order_->voters != voters)
    retire_order_ = std::make_shared<RetireOrder>(voters);
  return start_background(
      [&backend = context_.services.backend, order = retire_order_](const Sink&, const std::stop_token&) {
        std::optional<Tenures> before = std::exchange(order->before, std::nullopt);
        const bool is_done = backend.retire_voters(order->voters, before);
        if (!is_done) order->before = before;
        return is_done;
      });
}

Wait Session::snapshot(Words words) {
  require_raw("SNAPSHOT");
  const auto send = words.size() == 1           ? &Backend::send_snapshot
                    : is(words[1], "WARM")      ? &Backend::send_warm_snapshot
                    : is(words[1], "LASTKNOWN") ? &Backend::send_last_known
                                                : nullptr;
  if (!send) fail("ERR unknown option {}: SNAPSHOT takes LASTKNOWN or WARM", quote(words[1]));
  const Wait wait = start_background(
      with_file([&backend = context_.services.backend, send](const Sink& sink, const std::stop_token& stop) {
        (backend.*send)(sink, stop);
        return std::nullopt;
      }));
  streamed_at_ = context_.now;
  return wait;
}

Wait Session::export_keys(Words words) {
  require_raw("EXPORT");
  const std::vector<std::string> prefixes(words.begin() + 1, words.end());
  for (const std::string& prefix : prefixes) {
    check_key(prefix);
    scope_.check_read_under(prefix);
  }
  Services& services = context_.services;
  const Ration::Share place = take_place(services.exports, writer_.user, role_);
  if (!log_command(words)) return Wait::later;
  snapshot::Excerpt::ShowLayouts show;
  if (hides_layouts(scope_)) show = std::bind_front(shown_change, scope_);
  launch(with_file([&services, prefixes, place, show, user = writer_.user, role = role_](
                       const Sink& sink, const std::stop_token& stop) {
           if (services.passes.send_shared(prefixes, sink, stop, show)) return std::nullopt;
           const Ration::Share large = take_place(services.large_exports, user, role);
           services.passes.send_alone(prefixes, sink, stop, show);
           return std::nullopt;
         }),
         BackgroundCommand::Output::bulk_strings);
  streamed_at_ = context_.now;
  return Wait::turn;
}

// A stream holds a spool open.
BackgroundCommand::Job Session::with_file(BackgroundCommand::Job job) {
  const Ration::Share file = context_.services.files.take();
  if (!file) fail("ERR busy: clients hold all the open files that this node can spare");
  return holding(file, std::move(job));
}

Wait Session::start_background(BackgroundCommand::Job job, BackgroundCommand::Output output) {
  const Ration::Share place = context_.backgrounds.take();
  if (!place) {
    fail("ERR busy: {} SNAPSHOT, ONCENAMES, CAPACITY, RETIRE or HANDOVER commands are already running",
         Context::kMostBackgroundCommands);
  }
  launch(holding(place, std::move(job)), output);
  return Wait::turn;
}

void Session::launch(BackgroundCommand::Job job, BackgroundCommand::Output output) {
  const auto notify = [&context = context_] { context.bring_news(); };
  try {
    background_ = std::make_unique<BackgroundCommand>(std::move(job), output,
                                                      context_.services.config.background_cores, notify);
  } catch (const std::system_error& error) {
    fail("ERR busy: cannot start a thread: {}", error.what());
  }
}

Wait Session::attend_background() {
  if (!background_) return Wait::nothing;
  if (replies_.size() >= Memory::kAllowance) return Wait::output;
  if (streamed_at_) streamed_at_ = context_.now;
  if (!background_->collect(replies_)) return Wait::background;
  end_background();
  return Wait::nothing;
}

void Session::end_background() {
  context_.memory.refund(std::exchange(large_read_bytes_, 0));
  background_.reset();
  streamed_at_.reset();
  if (!has_spent_ticket_) put_tickets_away();  // Otherwise its request goes on.
}

}  // namespace tidecast::resp
