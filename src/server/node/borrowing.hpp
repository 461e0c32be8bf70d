#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/clock.hpp"

namespace tidecast::node {

// Decides when a node applies on spare cores, and on how many. See "Spare cores" in docs/design/table.md.
//
// A thread is first **called**. It then polls, and yields to anything else on its core, so it runs all the
// time only if that core is spare. If it does so for a whole trial it is **seated**, and gets work until it
// loses too much time. Threads are called and seated in order.
class Borrowing {
 public:
  static constexpr Duration kLookEvery = 100us;  // While any is called.
  static constexpr Duration kTrial = 1ms;
  static constexpr Duration kWindow = 16ms;  // Over which a thread's work is measured.

  Borrowing(std::size_t most, Instant now) : most_(most), looked_(now), window_{now} {}

  struct Sight {
    bool applies = true;  // It follows, with a whole table.
    bool serves = true;
    std::uint64_t backlog = 0;
    Duration node_busy{}, applier_busy{};  // In all so far. The second is the first thread's.
    std::span<const Duration> ran;         // For how long each called thread has run since the last look.
  };
  bool is_due(Instant now) const { return now >= looked_ + (called_ > 0 ? kLookEvery : kTrial); }
  void look(Instant now, const Sight& sight);

  std::size_t called() const { return called_; }
  std::size_t seated() const { return seated_; }
  std::size_t failed_trials() const { return failures_; }

 private:
  enum class Need { none, holding, behind };
  struct Window {
    Instant began;
    Duration node_busy{}, applier_busy{};
    bool was_seated = false, has_refused = false;  // Throughout.
  };

  void judge_need(Instant now, const Sight& sight);
  void judge_cores(Instant now, Duration passed, std::span<const Duration> ran);
  void dismiss_from(std::size_t thread, Instant now);

  const std::size_t most_;
  Need need_ = Need::none;
  std::size_t called_ = 0, seated_ = 0;
  Instant looked_;
  Window window_;
  Instant called_at_{}, rests_until_{};
  std::optional<Instant> began_trial_;
  std::size_t failures_ = 0;
  Instant holds_until_ = Instant::min();
  Duration hold_{};
  Duration next_rest_ = kTrial;
  std::array<Duration, 8> lost_{};  // Lately, by each.
};

}  // namespace tidecast::node
