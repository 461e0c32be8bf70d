#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "config/config.hpp"
#include "node/sentry.hpp"

namespace tidecast::node {

// The process as signals and systemd see it, on a thread that needs nothing of the node's thread: it starts a
// stop and sees it through, reloads on SIGHUP, and has a stuck node restarted.
class Steward {
 public:
  // A running node. These are called on the steward's thread.
  class Ward {
   public:
    // Hurries the node's thread, and says for how long it has not answered.
    virtual Duration check_pulse() = 0;
    // Another thread has stalled with the table.
    virtual bool is_table_held() = 0;
    virtual void reload() = 0;
    virtual Witnesses witnesses() = 0;
    // What an exit at this moment would have to report, or nothing.
    virtual std::string harm_of_exit() = 0;

   protected:
    ~Ward() = default;
  };

  // Call it before any thread starts, so that none of them takes a signal.
  static void block_signals();

  // No thread may have started. A stop waits up to `start_grace` longer for a start that is under way.
  Steward(const config::Config& config, Duration start_grace);
  ~Steward();

  // Tells systemd that the node is ready. Null, before the ward ends, gives it up.
  void attend(Ward* ward);
  bool should_stop() const { return should_stop_.load(std::memory_order_relaxed); }
  // The stop is still at work, so its time limit starts again.
  void prolong_stop() { is_prolonged_.store(true, std::memory_order_relaxed); }
  // As Sentry::post().
  void post(ClusterId cluster, const VoterAddresses& voters) const {
    if (sentry_) sentry_->post(cluster, voters);
  }
  // The node is ending with this error, which a thread that holds up the stop must not hide.
  void on_error(const std::exception& error);

 private:
  void run(const std::stop_token& stop);
  void tick();
  bool has_pulse(Ward& ward);
  void watch(Ward& ward);
  void watch_table(Ward& ward);

  const bool is_voter_;
  const Duration stop_limit_;
  const Duration transfer_idle_;
  const Duration watchdog_;  // Zero if systemd has none for this process.
  std::atomic<bool> should_stop_{false};
  std::atomic<bool> is_prolonged_{false};

  // Its own thread only. These three are counted in ticks, so that a pause of the whole process adds nothing.
  Duration stopping_{};
  Duration stuck_{};
  Duration held_{};
  Instant latest_{};  // Of the clock's readings.
  bool wants_reload_ = false;
  bool has_said_why_it_stays_ = false;
  std::optional<Sentry> sentry_;  // For a voter, in case this thread stops too.

  std::mutex mutex_;
  Ward* ward_ = nullptr;
  bool has_started_ = false;
  Duration start_grace_;  // What is left of it.
  std::string error_;
  std::jthread thread_;
};

}  // namespace tidecast::node
