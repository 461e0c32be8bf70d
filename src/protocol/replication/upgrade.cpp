#include "replication/upgrade.hpp"

#include <fmt/ranges.h>

#include <map>

#include "base/node_list.hpp"

namespace tidecast::replication {

bool is_ready_for(const Context& context, Instant now, const Upgrade& upgrade,
                  const health::Roll::Nodes& known, const log::Roster& seated) {
  Report own{.newest_format = context.host.newest_format()};
  context.host.complete(own);
  std::map<std::string, std::vector<NodeId>> faults;
  bool is_one_unheard = false;
  known.for_each([&](NodeId node) {
    if (node >= kVoters && upgrade.without.contains(node)) return;
    const bool is_own = node == context.settings.node;
    const Directory::Entry* entry = context.directory.find(node);
    if (!is_own && (!entry || entry->heard <= upgrade.asked)) {
      is_one_unheard = true;
      return faults["not heard"].push_back(node);
    }
    const Report& report = is_own ? own : entry->report;
    if (report.newest_format < upgrade.format) {
      faults[fmt::format("the release runs only format {}", report.newest_format)].push_back(node);
    } else if (!is_own && node < kVoters && entry->incarnation != seated[node]) {
      faults["not joined and confirming writes"].push_back(node);
    }
    if (const RawReader& reader = report.raw_reader; reader.lacks(upgrade.format)) {
      faults[fmt::format(
                 "an archiver or a warm copy at {}, which takes only format {}, has just read the log",
                 reader.address.to_string(), reader.format)]
          .push_back(node);
    }
  });
  if (faults.empty()) return true;
  if (is_one_unheard && now <= upgrade.asked + context.timers().report_life()) return false;
  std::vector<std::string> phrases;
  phrases.reserve(faults.size());
  for (const auto& [fault, nodes] : faults)
    phrases.push_back(fmt::format("Node{} {}: {}", nodes.size() > 1 ? "s" : "", list_of(nodes), fault));
  fail("the cluster is not ready for format {}. {}", upgrade.format, fmt::join(phrases, ". "));
}

Format first_format(const Context& context, Instant elected) {
  Format least = context.host.newest_format();
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (voter == context.settings.node) continue;
    const Directory::Entry* entry = context.directory.find(voter);
    least = std::min(least, entry && entry->heard >= elected ? entry->report.newest_format : Format{});
  }
  return least;
}

}  // namespace tidecast::replication
