#include "deploy/cores.hpp"

#include <map>
#include <set>

#include "base/error.hpp"

namespace tidecast::deploy {
namespace {

enum class Job : std::uint8_t { background, node, clients, log, table, sequencer, sender };
using enum Job;

// Each further core goes to the job that would otherwise limit the writes. The rest are for the background.
constexpr std::array kOfVoter{background, node,    clients, log,   table,  clients,   table,    table,
                              sender,     clients, clients, table, sender, sequencer, sequencer};
constexpr std::array kOfReplica{background, node, table, table};

}  // namespace

toml::table deal_cores(std::span<const int> cores, bool is_voter) {
  if (cores.size() < 2 || std::set(cores.begin(), cores.end()).size() != cores.size())
    fail("--cores must name two cores or more, each once");
  const std::span<const Job> jobs = is_voter ? std::span<const Job>(kOfVoter) : kOfReplica;
  std::map<Job, toml::array> dealt;
  for (std::size_t at = 0; at < cores.size(); ++at)
    dealt[at < jobs.size() ? jobs[at] : background].push_back(cores[at]);

  toml::table settings{{"idle", "spin"},
                       {"core", dealt[node].front()},
                       {"background_cores", dealt[background]},
                       {"applier_cores", dealt[table]}};
  if (!is_voter) return settings;
  // A voter never decides and applies at once.
  dealt[sequencer].insert(dealt[sequencer].cbegin(), dealt[table].cbegin(), dealt[table].cend());
  settings.insert("sequencer_cores", dealt[sequencer]);
  if (!dealt[sender].empty()) settings.insert("sender_cores", dealt[sender]);
  settings.insert("storage", toml::table{{"cores", dealt[log]}});
  settings.insert("clients", toml::table{{"cores", dealt[clients]},
                                         {"threads", std::max<std::int64_t>(std::ssize(dealt[clients]), 1)}});
  return settings;
}

}  // namespace tidecast::deploy
