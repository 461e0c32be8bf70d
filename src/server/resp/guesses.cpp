#include "resp/guesses.hpp"

#include "resp/passwords.hpp"

namespace tidecast::resp {
namespace {

// A host may use any loopback address, and any in its IPv6 subnet.
std::size_t key_of(Address peer, std::string_view user) {
  const std::size_t telling = peer.is_loopback() ? 0 : peer.is_v4() ? peer.ip.size() : peer.ip.size() / 2;
  std::fill(peer.ip.begin() + telling, peer.ip.end(), 0);
  return std::hash<std::string>{}(std::string(peer.ip.begin(), peer.ip.end()).append(user));
}

}  // namespace

Guesses::Attempt::Attempt(Guesses& guesses, Address peer, std::string_view user, std::string_view password)
    : guesses_(guesses), key_(key_of(peer, user)), digest_(hash_password("guess", password)) {
  const std::lock_guard lock(guesses.mutex_);
  auto& sources = guesses.sources_;
  if (sources.size() >= guesses.sweep_at_) {
    std::erase_if(sources, [now = Clock::now()](const auto& each) { return each.second.is_idle(now); });
    guesses.sweep_at_ = 2 * sources.size() + 64;
  }
  auto& line = sources[key_].line;
  place_ = line.insert(line.end(), this);
}

Guesses::Attempt::~Attempt() {
  const std::lock_guard lock(guesses_.mutex_);
  Source& source = guesses_.sources_.at(key_);
  source.line.erase(place_);
  source.hung_up -= is_hung_up_;
}

bool Guesses::Attempt::may_wait_hung_up() {
  if (is_hung_up_) return true;
  const std::lock_guard lock(guesses_.mutex_);
  int& hung_up = guesses_.sources_.at(key_).hung_up;
  is_hung_up_ = hung_up < kMostHungUp;
  hung_up += is_hung_up_;
  return is_hung_up_;
}

bool Guesses::Attempt::is_due(Instant now) const {
  const std::lock_guard lock(guesses_.mutex_);
  const Source& source = guesses_.sources_.at(key_);
  const Instant due = source.forgiven - (kFreeFailures - 1) * kSpacing;
  // With allowance to spare for all in the line, they need not go in order.
  return now >= due + (source.line.front() == this ? 0 : std::ssize(source.line)) * kSpacing ||
         now >= source.forgiven || source.has_seen(digest_);
}

void Guesses::Attempt::on_failure(Instant now) {
  const std::lock_guard lock(guesses_.mutex_);
  Source& source = guesses_.sources_.at(key_);
  if (source.has_seen(digest_)) return;
  source.forgiven = std::max(source.forgiven, now) + kSpacing;
  source.wrong.push_back(digest_);
  if (source.wrong.size() > kRemembered) source.wrong.pop_front();
}

}  // namespace tidecast::resp
