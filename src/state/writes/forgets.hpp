#pragma once

#include <deque>
#include <unordered_map>

#include "table/view.hpp"

namespace tidecast::writes {

// The names that were forgotten lately. In the table they share marks, so this best tells a late copy of a
// claim from a new one. It is in memory only, and belongs to whichever thread changes the table.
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
  // `claim` held the name.
  void add(std::string_view name, Sequence by, std::uint64_t claim);

  bool may_be_forgotten_after(std::string_view name, Sequence since) const;
  // The claim that held the name when it was last forgotten, or 0 if none is known to have.
  std::uint64_t last_claim(std::string_view name) const { return last_of(hash(name)).claim; }

 private:
  struct Forget {
    Sequence by;
    std::uint64_t claim = 0;
  };
  struct Added {
    std::uint64_t name;
    Sequence by;
    Forget replaced;
  };

  std::uint64_t hash(std::string_view name) const { return hasher_.hash(table::Space::system, name); }
  // For a name that it does not hold, the latest that there may have been.
  Forget last_of(std::uint64_t name) const;

  table::Hasher hasher_;
  Sequence reach_, newest_, applied_;
  std::unordered_map<std::uint64_t, Forget> last_;  // By the name's hash.
  std::deque<Added> added_;                         // Oldest first.
};

}  // namespace tidecast::writes
