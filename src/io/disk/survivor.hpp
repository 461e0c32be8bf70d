#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "disk/contents.hpp"

namespace tidecast::disk {

// What a recovery must know of a stopped voter's folder, to compare it with the other nodes.
struct Survivor {
  ClusterId cluster;  // Whose writes it holds. Zero if it does not say.
  Held held;
  std::vector<NodeId> replicas;  // All that it knows its cluster to have had.
  Tenures tenures{};             // Its own, as each voter.
  Tenures newest{};              // That it has heard of.
  log::Site site;                // At the end of its log.
  // False if `restore` or a founding filled it, so that it says nothing of what its voter held before.
  bool has_voters_log = false;
  std::uint64_t folder_id = 0;  // A copy has the same. Zero if it has no manifest.
  std::optional<NodeId> voter;  // That it last served as, if it says.
  log::History history;

  bool accounts_for(NodeId node) const { return has_voters_log && voter.value_or(node) == node; }
};

// Changes nothing. Throws if the folder is in use, or if a recovery could not read its log.
Survivor read_survivor(const std::filesystem::path& folder);
Survivor read_survivor(Contents& contents);

// How far the writes reach in a stopped voter's folder, an archive or a backup.
struct Holding {
  std::filesystem::path path;  // For an archive that ends in a gap, this is the gap's backup.
  ClusterId cluster;           // Zero if it does not say.
  Held held;
  log::History history;  // Empty for an archive.
};
Holding read_holding(const std::filesystem::path& path);

// Throws unless their ids, or else their histories, show them to be of one cluster.
void expect_comparable(const Holding& a, const Holding& b);

// The first of those that hold the most. Throws if they are of different clusters.
Holding find_fullest(const std::vector<std::string>& paths);

}  // namespace tidecast::disk
