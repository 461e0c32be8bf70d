#include "bench/read_check.hpp"

#include <algorithm>
#include <utility>

#include "bench/record.hpp"

namespace tidecast::bench {
namespace {

// Keeps a claim's counts close to its time.
constexpr std::uint32_t kMostReads = 256;

}  // namespace

void ReadCheck::served(std::size_t node, Instant began, Sequence sequence, std::span<const KeyNumber> keys,
                       Values values, std::uint32_t reads) {
  if (node != claim_.node || sequence != claim_.sequence || claim_.served >= kMostReads) {
    flush();
    if (sequence < newest_[node])
      findings_.add("reordered: node {} served {} after {}", node, sequence.value, newest_[node].value);
    newest_[node] = claim_.sequence = sequence;
    claim_.node = node;
  }
  claim_.began = began;
  claim_.served += reads;
  if (values.size() != keys.size())
    return findings_.add("torn: node {} gave {} values for {} keys", node, values.size(), keys.size());
  if (!trading_) return by_range_ ? add<Field::verify>(keys, values) : add<Record::verify>(keys, values);
  for (std::size_t at = 0; at < keys.size(); ++at)
    by_range_ ? trading_->add_range(claim_, keys[at], values[at])
              : trading_->add(claim_, keys[at], values[at]);
}

template <auto kVerify>
void ReadCheck::add(std::span<const KeyNumber> keys, Values values) {
  versions_.resize(std::max(versions_.size(), version_count_ + keys.size()));
  Seen* next = versions_.data() + version_count_;
  const Workload workload = plan_.shape().workload;
  for (std::size_t at = 0; at < keys.size(); ++at) {
    if (const std::optional<Stamp> stamp = kVerify(workload, keys[at], values[at].value_or(""))) [[likely]] {
      *next++ = {keys[at], stamp->index};
    } else {
      findings_.add("{}: {} on node {} at {}", values[at] ? "torn" : "lost", KeyText(keys[at]).view(),
                    claim_.node, claim_.sequence.value);
    }
  }
  version_count_ = next - versions_.data();
}

void ReadCheck::refused(std::size_t node, Instant began) {
  if (node != claim_.node || claim_.served > 0 || claim_.refused == kMostReads) flush();
  if (node != claim_.node) claim_ = {.node = node, .sequence = newest_[node]};
  claim_.began = began;
  ++claim_.refused;
}

void ReadCheck::flush() {
  if (claim_.served + claim_.refused == 0) return;
  const std::span versions = std::span(versions_).first(std::exchange(version_count_, 0));
  for (const Seen version : versions) plan_.prefetch(version.key, version.index);
  for (const Seen version : versions) narrow(version);
  if (trading_) trading_->narrow(claim_);
  claims_.send(claim_);
  claim_ = {.node = claim_.node, .sequence = claim_.sequence};
}

[[gnu::always_inline]] inline void ReadCheck::narrow(Seen version) {
  const std::size_t lane = plan_.lane_of(version.key);
  Claim::Progress& progress = claim_.lanes[lane];
  if (version.index == 0) {
    progress.beyond = std::min(progress.beyond, plan_.first_write(version.key));
    return;
  }
  const std::span<const Leg> legs = plan_.write(lane, version.index);
  const auto leg =
      legs.front().key == version.key ? legs.begin() : std::ranges::find(legs, version.key, &Leg::key);
  if (leg == legs.end()) {
    return findings_.add("lost or doubled: {} on node {} at {} names write {}, which did not change it",
                         KeyText(version.key).view(), claim_.node, claim_.sequence.value, version.index);
  }
  progress.least = std::max(progress.least, version.index);
  progress.beyond = std::min(progress.beyond, version.index + leg->until);
}

}  // namespace tidecast::bench
