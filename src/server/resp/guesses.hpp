#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <mutex>
#include <string>
#include <unordered_map>

#include "base/address.hpp"

namespace tidecast::resp {

// Spaces out the logins of one user from one host once several have failed, across connections and threads.
// A right password waits its turn too, since a quick answer would give it away, but it is never refused.
class Guesses {
 public:
  static constexpr int kFreeFailures = 20;
  static constexpr Duration kSpacing = 100ms;

  // Wrong passwords that are remembered. Trying one again is no guess, so it neither waits nor counts.
  static constexpr std::size_t kRemembered = 8;

  // A client that has hung up may still read. But its place delays others at no cost to itself, so only this
  // many in one line keep theirs.
  static constexpr int kMostHungUp = 3;

  // One login. It keeps its place in the line for as long as it lives.
  class Attempt {
   public:
    Attempt(Guesses& guesses, Address peer, std::string_view user, std::string_view password);
    Attempt(const Attempt&) = delete;
    ~Attempt();

    bool is_due(Instant now) const;
    void on_failure(Instant now);
    bool may_wait_hung_up();

   private:
    Guesses& guesses_;
    std::size_t key_;
    std::string digest_;
    bool is_hung_up_ = false;
    std::list<const Attempt*>::iterator place_;
  };

 private:
  struct Source {
    Instant forgiven;  // When its failures will all have been waited out.
    std::list<const Attempt*> line;
    int hung_up = 0;                // In the line.
    std::deque<std::string> wrong;  // Digests, oldest first.

    bool has_seen(const std::string& digest) const { return std::ranges::count(wrong, digest) > 0; }
    bool is_idle(Instant now) const { return line.empty() && forgiven <= now; }
  };

  std::mutex mutex_;
  std::unordered_map<std::size_t, Source> sources_;
  std::size_t sweep_at_ = 0;
};

}  // namespace tidecast::resp
