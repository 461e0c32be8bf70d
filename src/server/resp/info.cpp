#include "resp/info.hpp"

#include <fmt/format.h>

#include "feed/service.hpp"
#include "groups/groups.hpp"
#include "table/table.hpp"

namespace tidecast::resp {
namespace {

void add_duties(Fields& fields, const Duties& duties) {
  const auto add = [&](std::string_view thread, std::uint64_t microseconds, std::uint64_t turns) {
    fields.push_back({fmt::format("{}_busy_us", thread), microseconds});
    fields.push_back({fmt::format("{}_busy_turns", thread), turns});
  };
  std::pair<std::uint64_t, std::uint64_t> busiest;
  for (std::size_t at = 0; duties.appliers && at < duties.appliers->size(); ++at)
    busiest =
        std::max(busiest, {duties.appliers->duty(at).microseconds(), duties.appliers->duty(at).turns()});
  add("applier", busiest.first, busiest.second);
  add("node", duties.node.microseconds(), duties.node.turns());
  add("receiving", duties.receiving.microseconds(), duties.receiving.turns());
  const Duty none;
  const auto of_sequencer = [&](std::size_t thread) -> const Duty& {
    return duties.sequencers && thread < duties.sequencers->size() ? duties.sequencers->duty(thread) : none;
  };
  add("sequencer", of_sequencer(0).microseconds(), of_sequencer(0).turns());
  add("shard", of_sequencer(1).microseconds(), of_sequencer(1).turns());
  std::uint64_t microseconds = 0, turns = 0;
  for (const Duty& thread : duties.clients) {
    microseconds += thread.microseconds();
    turns += thread.turns();
  }
  add("clients", microseconds, turns);
  fields.push_back({"client_threads", duties.clients.size()});
}

}  // namespace

Fields gather_info(Backend& backend) {
  Fields fields = backend.info();
  add_duties(fields, backend.duties);
  const feed::Service::Counters& feed = backend.changes().counters();
  fields.insert(fields.end(), {{"feed_consumers", feed.consumers.load()},
                               {"feed_replies", feed.replies.load()},
                               {"feed_refusals", feed.refusals.load()},
                               {"feed_sent_bytes", feed.bytes_sent.load()},
                               {"feed_history_bytes", feed.history_bytes.load()},
                               {"feed_checks", "time"}});
  const groups::Groups::Room room = groups::Groups::room_of(backend.table().shadow().annex());
  fields.insert(
      fields.end(),
      {{"find_memory", room.memory}, {"find_memory_used", room.used}, {"find_overflows", room.overflows}});
  const ClientCounters& counters = backend.client_counters;
  fields.insert(fields.end(), {{"reads_served", counters.reads_served.load()},
                               {"reads_refused", counters.reads_refused.load()},
                               {"damaged_requests", counters.damaged_requests.load()},
                               {"connections", counters.connections.load()},
                               {"connections_rejected", counters.connections_rejected.load()},
                               {"connections_evicted", counters.connections_evicted.load()},
                               {"failed_guards", counters.failed_guards.load()},
                               {"auth_failures", counters.auth_failures.load()},
                               {"waited_for_answers_us", counters.waited_for_answers_ns.load() / 1000},
                               {"loading", std::uint64_t{0}},  // ioredis sends nothing until this is 0.
                               {"version", TIDECAST_VERSION}});
  return fields;
}

std::string to_lines(const Fields& fields) {
  std::string lines;
  for (const Field& field : fields) {
    std::visit([&](const auto& value) { lines += fmt::format("{}:{}\r\n", field.name, value); }, field.value);
  }
  return lines;
}

}  // namespace tidecast::resp
