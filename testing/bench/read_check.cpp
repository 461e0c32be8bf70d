#include "bench/read_check.hpp"

#include <algorithm>

#include "bench/record.hpp"

namespace tidecast::bench {
namespace {

// Keeps a claim's counts close to its time.
constexpr std::uint32_t kMostReads = 64;

}  // namespace

void ReadCheck::served(std::size_t node, Instant began, Sequence sequence, std::span<const KeyNumber> keys,
                       Values values) {
  if (node != claim_.node || sequence != claim_.sequence || claim_.served == kMostReads) {
    flush();
    if (sequence < newest_[node])
      findings_.add("reordered: node {} served {} after {}", node, sequence.value, newest_[node].value);
    newest_[node] = claim_.sequence = sequence;
    claim_.node = node;
  }
  claim_.began = began;
  ++claim_.served;
  if (values.size() != keys.size())
    return findings_.add("torn: node {} gave {} values for {} keys", node, values.size(), keys.size());
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const KeyNumber key = keys[at];
    if (trading_) {
      by_range_ ? trading_->add_range(claim_, key, values[at]) : trading_->add(claim_, key, values[at]);
      continue;
    }
    const auto verify = by_range_ ? Field::verify : Record::verify;
    const std::optional<Stamp> stamp = verify(plan_.shape().workload, key, values[at].value_or(""));
    if (!stamp) [[unlikely]] {
      findings_.add("{}: {} on node {} at {}", values[at] ? "torn" : "lost", KeyText(key).view(), node,
                    sequence.value);
      continue;
    }
    versions_.push_back({key, stamp->index});
  }
}

void ReadCheck::refused(std::size_t node, Instant began) {
  if (node != claim_.node || claim_.served > 0 || claim_.refused == kMostReads) flush();
  if (node != claim_.node) claim_ = {.node = node, .sequence = newest_[node]};
  claim_.began = began;
  ++claim_.refused;
}

void ReadCheck::flush() {
  if (claim_.served + claim_.refused == 0) return;
  for (const Seen version : versions_) plan_.prefetch(version.key, version.index);
  for (const Seen version : versions_) narrow(version);
  versions_.clear();
  if (trading_) trading_->narrow(claim_);
  claims_.send(claim_);
  claim_ = {.node = claim_.node, .sequence = claim_.sequence};
}

void ReadCheck::narrow(Seen version) {
  const std::size_t lane = plan_.lane_of(version.key);
  Claim::Progress& progress = claim_.lanes[lane];
  if (version.index == 0) {
    progress.beyond = std::min(progress.beyond, plan_.first_write(version.key));
    return;
  }
  const std::span<const Leg> legs = plan_.write(lane, version.index);
  const auto leg = std::ranges::find(legs, version.key, &Leg::key);
  if (leg == legs.end()) {
    return findings_.add("lost or doubled: {} on node {} at {} names write {}, which did not change it",
                         KeyText(version.key).view(), claim_.node, claim_.sequence.value, version.index);
  }
  progress.least = std::max(progress.least, version.index);
  progress.beyond = std::min(progress.beyond, version.index + leg->until);
}

}  // namespace tidecast::bench
