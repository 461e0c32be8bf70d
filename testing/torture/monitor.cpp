#include "torture/monitor.hpp"

#include <array>

namespace tidecast::torture {
namespace {

constexpr std::size_t kHashesKept = 4096;
constexpr std::array<std::string_view, 7> kCounters{
    "gaps",        "frames_retransmitted", "log_catchups", "snapshot_catchups", "old_epoch_frames",
    "checkpoints", "hash_mismatches"};

}  // namespace

Monitor::Monitor(Run& run) : run_(run), lane_(run.history.new_lane()), nodes_(run.options.servers.size()) {}

void Monitor::poll() {
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (Clock::now() < node.shunned_until) continue;
    try {
      const bool is_same_process = node.connection.has_value();
      if (!is_same_process) node.connection = run_.connect(index);
      check_info(index, node.connection->info(), is_same_process);
      check_hash(index, node.connection->call({"STATEHASH"}));
    } catch (const ConnectionLost&) {
      node.connection.reset();
      node.shunned_until = Clock::now() + 2 * run_.options.timeout;
    }
  }
}

void Monitor::check_info(std::size_t node, Info info, bool is_same_process) {
  const Info before = std::exchange(nodes_[node].info, info);
  const std::uint64_t epoch = number_in(info, "epoch");
  if (is_same_process && epoch < number_in(before, "epoch"))
    lane_.add(complaint(Promise::epochs, fmt::format("node {} went from epoch {} to {}", node,
                                                     number_in(before, "epoch"), epoch)));
  if (cluster_.empty() && info["serving"] == "1") cluster_ = info["cluster_id"];
  if (!cluster_.empty() && info["cluster_id"] != cluster_ &&
      (info["role"] == "primary" || info["serving"] == "1"))
    lane_.add(complaint(Promise::one_cluster, fmt::format("node {} is a {} of cluster {}, and not of {}",
                                                          node, info["role"], info["cluster_id"], cluster_)));
  if (info["role"] == "primary") {
    const std::uint64_t number = number_in(info, "node");
    const std::uint64_t first = primaries_.try_emplace(epoch, number).first->second;
    if (first != number)
      lane_.add(
          complaint(Promise::epochs, fmt::format("nodes {} and {} led epoch {}", first, number, epoch)));
    if (epoch == primaries_.rbegin()->first) run_.primary = static_cast<int>(node);
  }

  if (before.empty()) return;
  for (const std::string_view counter : kCounters) {
    if (counter == "checkpoints" && info["role"] == "replica") continue;
    const std::uint64_t now = number_in(info, counter);
    const std::uint64_t then = number_in(before, counter);
    totals_[counter] += now >= then ? now - then : now;  // A restart begins again at zero.
  }
  if (is_same_process && info["role"] == "primary" && before.at("role") == "primary")
    totals_["snapshots from a primary"] +=
        number_in(info, "snapshots_given") - number_in(before, "snapshots_given");
  // The node mends this by reloading, which could hide it from every read.
  const std::uint64_t found = number_in(info, "hash_mismatches"),
                      known = number_in(before, "hash_mismatches");
  if (found > known && (!run_.is_damaged[node].exchange(false) || found > known + 1))
    lane_.add(
        complaint(Promise::replay, fmt::format("node {} found that its state was not the primary's", node)));
}

void Monitor::check_hash(std::size_t node, const Reply& reply) {
  if (reply.items.size() != 2 || !reply.items[1].text) return;
  const std::int64_t sequence = reply.items[0].number;
  const std::pair state{sequence, nodes_[node].info["version"]};
  const auto& [other, hash] = hashes_.try_emplace(state, node, *reply.items[1].text).first->second;
  if (hash != *reply.items[1].text)
    lane_.add(complaint(Promise::unique_numbers,
                        fmt::format("at {}, node {} has the hash {:?} and node {} has {}", sequence, other,
                                    hash, node, reply.items[1].describe())));
  if (hashes_.size() > kHashesKept) hashes_.erase(hashes_.begin());
}

std::string Monitor::summary() const {
  std::string text = fmt::format("{} primaries", primaries_.size());
  for (const auto& [counter, total] : totals_) text += fmt::format(", {} {}", total, counter);
  return text;
}

}  // namespace tidecast::torture
