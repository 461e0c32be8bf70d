#include "resp/grants.hpp"

#include "base/error.hpp"

namespace tidecast::resp {

bool Overdraft::is_turn_of(const Grants& thread) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(line_, &thread) == line_.end()) line_.push_back(&thread);
  return line_.front() == &thread;
}

void Overdraft::leave(const Grants& thread) {
  const std::lock_guard lock(mutex_);
  line_.remove(&thread);
}

Grant::~Grant() {
  end_pass();
  leave_line();
  release();
}

bool Grant::covers(std::size_t bytes) {
  if (bytes <= std::max(size_, Memory::kAllowance) || grants_.is_plentiful(bytes)) return true;
  release();  // Nobody waits with a grant, or those before it could be waiting for that.
  if (wanted_ == 0) {
    place_ = grants_.line_.insert(grants_.line_.end(), this);
    ticket_ = ++grants_.tickets_;
  }
  wanted_ = std::max(bytes, kWholeRequest);
  if (grants_.line_.front() == this && grants_.has_room_for_next()) grants_.grant_next();
  return size_ > 0;
}

bool Grant::passes(std::size_t held) {
  constexpr std::size_t kMostPassing = 512 * 1024;
  if (held > std::min(kMostPassing, grants_.memory_.budget() / 16)) return false;
  if (!grants_.passing_) grants_.passing_ = this;
  return grants_.passing_ == this;
}

void Grant::end_pass() {
  if (grants_.passing_ == this) grants_.passing_ = nullptr;
}

void Grant::leave_line() {
  if (std::exchange(wanted_, 0) > 0) grants_.line_.erase(place_);
}

void Grant::release() {
  if (size_ == 0) return;
  grants_.granted_ -= std::exchange(size_, 0);
  grants_.holders_.erase(place_);
}

void Grant::finish() {
  release();
  grants_.has_progressed_ = true;
}

bool Grants::is_as_free_as_it_gets(std::size_t wanted) const {
  const std::size_t most_used = wanted > Grant::kWholeRequest ? free_limit() : memory_.budget();
  return granted_ == 0 && !has_many_writes() &&
         (is_stalemate_ || memory_.used() - submitter_.bytes_out() <= most_used);
}

// One grant at a time may exceed the budget, which may be smaller than the largest request.
bool Grants::has_room_for_next() {
  while (!holders_.empty() && is_plentiful(0)) holders_.front()->finish();
  const std::size_t wanted = line_.empty() ? 0 : line_.front()->wanted_;
  const bool must_overdraw = wanted > 0 && !fits(wanted) && is_as_free_as_it_gets(wanted);
  const bool needs_turn = must_overdraw && wanted > Grant::kWholeRequest;
  if (is_overdrawn_ ? fits(0) : in_overdraft_line_ && !needs_turn) {
    overdraft_.leave(*this);
    in_overdraft_line_ = is_overdrawn_ = false;
  }
  if (!needs_turn) return must_overdraw || (wanted > 0 && fits(wanted));
  in_overdraft_line_ = true;
  return overdraft_.is_turn_of(*this);
}

Connection& Grants::grant_next() {
  Grant& grant = *line_.front();
  require(grant.size_ == 0, "a connection that waits for a grant has none");
  granted_ += grant.size_ = grant.wanted_;
  grant.leave_line();
  grant.place_ = holders_.insert(holders_.end(), &grant);
  is_overdrawn_ = in_overdraft_line_;
  is_stalemate_ = false;
  return grant.owner_;
}

}  // namespace tidecast::resp
