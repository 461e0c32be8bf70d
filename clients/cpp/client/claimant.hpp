#pragma once

#include "client/roster.hpp"
#include "client/wire.hpp"

namespace tidecast::client {

// Takes, renews and releases a client's name. It does no I/O.
//
// An errand is finished before another begins, even by a later call, since a copy may have been applied. Its
// command names the claim that it replaces, so a late copy does nothing, and carries this client's token, so
// a copy that is sent again gets the first one's claim. If it replaces none, it names a write at which the
// name was free.
class Claimant {
 public:
  enum class Errand : std::uint8_t { none, claim, release };
  enum class Progress : std::uint8_t { unfinished, done, fenced };

  explicit Claimant(std::string name) : name_(std::move(name)) {}

  // Kept through reconnections. 0 until the name is taken, and once it is released.
  std::uint64_t claim() const { return claim_; }
  Errand errand() const { return errand_; }

  void begin(Errand errand);
  // Call it for each send.
  std::vector<std::string> command(const Roster& roster);
  // Any error but FENCED or OUTDATED is thrown as Rejected. It ends the errand, unless a copy may have been
  // applied.
  Progress on_reply(const Reply& reply);

 private:
  std::string name_;
  std::uint64_t token_ = 0;  // Drawn on first use, since a client may be made before a fork.
  std::uint64_t claim_ = 0;
  std::uint64_t free_at_ = 0;

  Errand errand_ = Errand::none;
  std::optional<std::uint64_t> holder_;  // The claim that the errand replaces, once that is known.
  std::size_t sends_ = 0;                // Of its present command.
};

}  // namespace tidecast::client
