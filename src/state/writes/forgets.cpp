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
    run_start_ = reach_ = newest_ = last;
  }
  on_applied(last);
}

void Forgets::add(std::string_view name, Sequence by, std::uint64_t claim, const Caller* caller) {
  if (added_.empty()) last_.reserve(kMost);  // Growing later would take longer than the staleness bound.
  if (added_.size() == kMost) {
    const Added& oldest = added_.front();
    if (std::exchange(run_caller_, oldest.caller) != oldest.caller) run_start_ = reach_;
    reach_ = oldest.by;
    if (last_of(oldest.name).by == oldest.by) last_.erase(oldest.name);
    added_.pop_front();
  }
  const std::uint64_t hashed = hash(name), id = caller ? caller->id : 0;
  added_.push_back({hashed, by, id, std::exchange(last_[hashed], {by, claim, id})});
  newest_ = by;
}

Forgets::Forget Forgets::last_of(std::uint64_t name, std::uint64_t caller) const {
  const auto found = last_.find(name);
  if (found != last_.end()) return found->second;
  return {.by = caller != 0 && caller == run_caller_ ? run_start_ : reach_};
}

bool Forgets::may_be_forgotten_after(std::string_view name, Sequence since) const {
  return last_of(hash(name)).by > since;
}

// A connection that keeps writing under one name stays clear, however far the reach passes its opening.
bool Forgets::clear(std::string_view name, Caller& caller) const {
  const std::uint64_t hashed = hash(name);
  const Sequence since = hashed == caller.cleared_name ? caller.cleared_through : caller.opened_at;
  if (since >= newest_) return true;
  const Forget last = last_of(hashed, caller.id);
  const bool is_its_own = last.caller != 0 && last.caller == caller.id;
  if (last.by > since && !is_its_own) return false;
  caller.cleared_name = hashed;
  caller.cleared_through = newest_;
  return true;
}

}  // namespace tidecast::writes
