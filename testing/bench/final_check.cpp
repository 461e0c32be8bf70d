#include "bench/final_check.hpp"

#include <algorithm>
#include <thread>

#include "bench/info.hpp"
#include "bench/trading_record.hpp"

namespace tidecast::bench {
namespace {

// Replicas that fell behind may need a snapshot of a large table.
constexpr Duration kLongestCatchUp = 120s;

struct State {
  std::int64_t number = -1;  // While it refuses reads.
  std::string hash;
};

State state_of(const Options& options, Pipe& pipe) {
  if (options.valkey != Valkey::no) return {Info(pipe.call({"INFO"}).text).number("master_repl_offset")};
  pipe.command({"READ", KeyText(0).view()});
  if (pipe.await().is_error()) return {};
  pipe.command({"STATEHASH"});
  const Reply& reply = pipe.await();
  if (reply.items.size() != 2) return {};
  return {parse_integer(reply.items[0].value_or("")), std::string(reply.items[1].value_or(""))};
}

}  // namespace

void await_agreement(const Options& options, std::span<const Server> servers, Findings& findings) {
  std::vector<Pipe> pipes(servers.begin(), servers.end());
  std::vector<State> states(pipes.size());
  for (const Instant deadline = Clock::now() + kLongestCatchUp;; std::this_thread::sleep_for(20ms)) {
    // Only those that refused or lag are asked again. Many nodes rarely all serve in one pass on a busy host.
    const std::int64_t newest = std::ranges::max(states, {}, &State::number).number;
    for (std::size_t at = 0; at < pipes.size(); ++at) {
      if (newest < 0 || states[at].number < newest) states[at] = state_of(options, pipes[at]);
    }
    const auto [least, most] = std::ranges::minmax_element(states, {}, &State::number);
    if (least->number == most->number && least->number >= 0) break;
    if (Clock::now() > deadline) {
      fail("{} is still at {} while others are at {}", servers[least - states.begin()].name, least->number,
           most->number);
    }
  }
  for (std::size_t at = 1; at < states.size(); ++at) {
    if (states[at].hash == states[0].hash) continue;
    findings.add("diverged: {} and {} have different hashes at {}", servers[0].name, servers[at].name,
                 states[0].number);
  }
}

std::vector<std::int64_t> replay(const Plan& plan, std::span<const std::uint64_t> writes) {
  if (plan.day()) return plan.day()->last_writes(writes);
  std::vector<std::int64_t> stamps(plan.shape().keys);
  const bool fills = plan.shape().workload == Workload::fills;
  // Two periods write every key and leave every balance at zero, so earlier ones leave no trace.
  const std::uint64_t pair = 2 * plan.period();
  for (std::size_t lane = 0; lane < writes.size(); ++lane) {
    const std::uint64_t skipped = (std::max<std::uint64_t>(writes[lane] / pair, 1) - 1) * pair;
    for (std::uint64_t index = skipped + 1; index <= writes[lane]; ++index) {
      const std::span<const Leg> legs = plan.write(lane, index);
      for (std::size_t leg = 0; leg < legs.size(); ++leg) {
        std::int64_t& stamp = stamps[legs[leg].key];
        stamp = Stamp{index, fills ? Stamp::unpack(stamp).balance + plan.amount(index, leg) : 0}.packed();
      }
    }
  }
  return stamps;
}

void compare_state(const Options& options, const Server& server, const Plan& plan,
                   std::span<const KeyNumber> keys, std::span<const std::uint64_t> writes,
                   Findings& findings) {
  const std::vector<std::int64_t> stamps = replay(plan, writes);
  TradingRecord record;
  const bool valkey = options.valkey != Valkey::no;
  Pipe pipe(server);
  for (Instant progress = Clock::now(); !keys.empty();) {
    const std::span<const KeyNumber> batch = keys.first(std::min(keys.size(), kMaxReadKeys));
    pipe.begin(1 + batch.size());
    pipe.word(valkey ? "MGET" : "READ");
    for (const KeyNumber key : batch) pipe.word(plan.name(key).view());
    const Reply& reply = pipe.await();
    if (reply.text.starts_with("STALE") && Clock::now() - progress < kLongestCatchUp) continue;
    if (reply.items.size() < batch.size()) fail("{} answered a read with {:?}", server.name, reply.text);

    const auto values = std::span(reply.items).last(batch.size());
    for (std::size_t at = 0; at < batch.size(); ++at) {
      const Stamp stamp = Stamp::unpack(stamps[batch[at]]);
      const bool right = plan.day() ? values[at] == record.make_final(*plan.day(), batch[at], stamps)
                                    : values[at] == Record(options.shape.workload, batch[at], stamp).view();
      if (right) continue;
      findings.add("lost: {} on {} does not end as write {} left it", plan.name(batch[at]).view(),
                   server.name, stamp.index);
    }
    keys = keys.subspan(batch.size());
    progress = Clock::now();
  }
}

}  // namespace tidecast::bench
