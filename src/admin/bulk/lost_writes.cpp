#include "bulk/lost_writes.hpp"

#include "base/error.hpp"
#include "base/say.hpp"
#include "disk/stored_log.hpp"
#include "disk/survivor.hpp"

namespace tidecast::bulk {
namespace {

struct Voter {
  NodeId node;
  std::filesystem::path folder;
  disk::Survivor survivor;
  bool has_joined;
  Sequence first;  // In its log.
};

Voter read_voter(NodeId node, const std::filesystem::path& folder) {
  const disk::Survivor survivor = disk::read_survivor(folder);
  disk::StoredLog log(folder);
  return {node, folder, survivor, survivor.cluster && log.voter()->promise.founded, log.first()};
}

}  // namespace

// As in an election: the newest log of a majority has every acknowledged write.
std::filesystem::path folder_with_lost_writes(const std::map<NodeId, std::filesystem::path>& folders,
                                              Sequence kept) {
  std::vector<Voter> all, counted;
  for (const auto& [node, folder] : folders) {
    for (const Voter& other : all) {
      if (exists(folder) && equivalent(folder, other.folder))
        fail("{} is named for two voters", folder.string());
    }
    all.push_back(read_voter(node, folder));
  }
  for (const Voter& voter : all) {
    const disk::Survivor& own = voter.survivor;
    const auto knows_successor = [&](const Voter& other) {
      return other.survivor.newest.at(voter.node) > own.tenures.at(voter.node);
    };
    // A copy that has since served as another voter says so.
    const auto is_original = [&](const Voter& other) {
      return own.folder_id != 0 && own.folder_id == other.survivor.folder_id &&
             !(own.voter && other.survivor.voter);
    };
    if (own.site.bond != log::Bond::yielded && own.site.moves > 0 && own.site.kept >= kept)
      fail("{} has a promotion after write {}: give the old site's folders", voter.folder.string(),
           kept.value);
    if (!voter.has_joined || std::ranges::any_of(all, knows_successor)) {
      say("{} does not count, since it never joined as voter {}, or was replaced.\n", voter.folder.string(),
          voter.node);
    } else if (!counted.empty() && own.cluster != counted.front().survivor.cluster) {
      fail("{} and {} are of different clusters", counted.front().folder.string(), voter.folder.string());
    } else if (!own.accounts_for(voter.node) || std::ranges::any_of(counted, is_original)) {
      say("{} does not count, since it is not voter {}'s own folder.\n", voter.folder.string(), voter.node);
    } else {
      counted.push_back(voter);
    }
  }
  if (counted.size() < kMajority) {
    fail(
        "only the folders of three voters are sure to hold every lost write, and {} count. If no more have "
        "survived, `tidecast changes --log DIR --uncommitted --from {}` lists the part that one holds",
        counted.size(), kept.next().value);
  }
  const auto holds_less = [](const Voter& one, const Voter& other) {
    return std::tie(one.survivor.held, other.first) < std::tie(other.survivor.held, one.first);
  };
  return std::ranges::max(counted, holds_less).folder;
}

}  // namespace tidecast::bulk
