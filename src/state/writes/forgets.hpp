#pragma once

#include <atomic>
#include <deque>
#include <unordered_map>

#include "table/view.hpp"

namespace tidecast::writes {

// What the sequencer knows of a connection. Once that has sent a write, only the sequencer changes it.
struct alignas(kCacheLine) Caller {
  std::uint64_t id = 0;  // No other connection of this process has it, and 0 is none.
  Sequence opened_at;    // What its node had applied when it took the connection.
  // Set by a request that may be a late copy. That and all its later ones get not_primary.
  std::atomic<bool> is_turned_away{false};

  // The hash of a name that no other connection forgot from `opened_at` to `cleared_through`.
  std::uint64_t cleared_name = 0;
  Sequence cleared_through;
};

// The names that were forgotten lately. They leave nothing in the table, so only this tells a late copy of a
// request from a new one. It is in memory only, and belongs to whichever thread changes the table.
//
// Invariant: it holds every forget after `reach_`. Any name may have been forgotten up to there.
class Forgets {
 public:
  static constexpr std::size_t kMost = 65'536;

  // Names are hashed under the secret, so that nobody can make one that passes for another's.
  explicit Forgets(SlotSecret secret) { hasher_.set_secret(secret); }

  // The table is at `last`, and every forget up to there has been added. Later ones are taken back.
  void on_applied(Sequence last);
  // The table is at `last`, however it came there. Call it before adding the forgets that follow.
  void resume_at(Sequence last);
  // `claim` held the name. `caller` is null unless this node took the write.
  void add(std::string_view name, Sequence by, std::uint64_t claim, const Caller* caller);

  bool may_be_forgotten_after(std::string_view name, Sequence since) const;
  // The claim that held the name when it was last forgotten, or 0 if none is known to have.
  std::uint64_t last_claim(std::string_view name) const { return last_of(hash(name)).claim; }
  // Whether another connection may have forgotten the name since this one was opened. What this one says
  // under that name may then have been sent before the forget.
  bool may_be_late(std::string_view name, Caller& caller) const {
    return caller.opened_at < newest_ && !clear(name, caller);
  }

 private:
  struct Forget {
    Sequence by;
    std::uint64_t claim = 0;
    std::uint64_t caller = 0;
  };
  struct Added {
    std::uint64_t name;
    Sequence by;
    std::uint64_t caller;
    Forget replaced;
  };

  std::uint64_t hash(std::string_view name) const { return hasher_.hash(table::Space::system, name); }
  // For a name that it does not hold, the latest that there may have been, leaving out those of `caller`.
  Forget last_of(std::uint64_t name, std::uint64_t caller = 0) const;
  bool clear(std::string_view name, Caller& caller) const;

  table::Hasher hasher_;
  Sequence reach_, newest_, applied_;
  // That caller, unless it is 0, made all the forgets after `run_start_`, up to `reach_`.
  std::uint64_t run_caller_ = 0;
  Sequence run_start_;
  std::unordered_map<std::uint64_t, Forget> last_;  // By the name's hash.
  std::deque<Added> added_;                         // Oldest first.
};

}  // namespace tidecast::writes
