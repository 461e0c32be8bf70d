#include "writes/forgets.hpp"

#include <utility>

namespace tidecast::writes {

void Forgets::on_applied(Sequence last) {
  applied_ = last;
  if (newest_ <= last) [[likely]]
    return;
  for (; !added_.empty() && added_.back().by > last; added_.pop_back()) {
    const Added& undone = added_.back();
    last_.erase(undone.name);
    if (undone.replaced.by > reach_) last_.emplace(undone.name, undone.replaced);
  }
  reach_ = std::min(reach_, last);
  newest_ = added_.empty() ? reach_ : added_.back().by;
}

void Forgets::resume_at(Sequence last) {
  if (last != applied_) [[unlikely]] {
    last_.clear();
    added_.clear();
    reach_ = newest_ = last;
  }
  on_applied(last);
}

void Forgets::add(std::string_view name, Sequence by, std::uint64_t claim) {
  if (added_.empty()) last_.reserve(kMost);  // Growing later would take longer than the staleness bound.
  if (added_.size() == kMost) {
    const Added& oldest = added_.front();
    reach_ = oldest.by;
    if (last_of(oldest.name).by == oldest.by) last_.erase(oldest.name);
    added_.pop_front();
  }
  const std::uint64_t hashed = hash(name);
  added_.push_back({hashed, by, std::exchange(last_[hashed], {by, claim})});
  newest_ = by;
}

Forgets::Forget Forgets::last_of(std::uint64_t name) const {
  const auto found = last_.find(name);
  if (found != last_.end()) return found->second;
  return {.by = reach_};
}

bool Forgets::may_be_forgotten_after(std::string_view name, Sequence since) const {
  return last_of(hash(name)).by > since;
}

}  // namespace tidecast::writes
