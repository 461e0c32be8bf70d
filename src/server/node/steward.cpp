#include "node/steward.hpp"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "base/start_thread.hpp"

namespace tidecast::node {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kStuckAfter = 1s;
// After any handover: for the last replies, the last sync, and freeing a large table.
constexpr Duration kLongestStop = 3s;
constexpr int kWakeSignal = SIGUSR2;  // Only ends the wait for the others.

sigset_t signals() {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, kWakeSignal}) sigaddset(&set, signal);
  return set;
}

Duration watchdog_limit() {
  std::uint64_t microseconds = 0;
  return sd_watchdog_enabled(0, &microseconds) > 0 ? std::chrono::microseconds(microseconds) : Duration{};
}

}  // namespace

void Steward::block_signals() {
  const sigset_t set = signals();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

Steward::Steward(const config::Config& config, Duration start_grace)
    : is_voter_(config.node < kVoters),
      stop_limit_(config.timers.longest_handover() + kLongestStop),
      transfer_idle_(config.timers.transfer_idle),
      watchdog_(watchdog_limit()),
      start_grace_(start_grace) {
  if (is_voter_) sentry_.emplace(config, watchdog_);
  thread_ =
      start_thread("steward", config.background_cores, [this](const std::stop_token& stop) { run(stop); });
}

Steward::~Steward() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), kWakeSignal);
  if (std::uncaught_exceptions() == 0) return;
  // The error is still to be printed, and a signal must be able to end that wait too.
  thread_.join();
  const sigset_t set = signals();
  for (const int signal : {SIGHUP, kWakeSignal}) std::signal(signal, SIG_IGN);
  pthread_sigmask(SIG_UNBLOCK, &set, nullptr);
}

void Steward::attend(Ward* ward) {
  const std::lock_guard lock(mutex_);
  ward_ = ward;
  if (!std::exchange(has_started_, true)) prolong_stop();  // Its time counts from here.
  if (ward && sentry_) sentry_->tell(ward->witnesses());
  // A stall that freezes all five voters would make five timers expire, and so cost every seat. A voter turns
  // its timer off, and pulls the trigger itself.
  if (ward) sd_notify(0, is_voter_ && watchdog_ > Duration{} ? "READY=1\nWATCHDOG_USEC=0" : "READY=1");
}

void Steward::on_error(const std::exception& error) {
  const std::lock_guard lock(mutex_);
  error_ = error.what();
}

void Steward::run(const std::stop_token& stop) {
  const sigset_t set = signals();
  const timespec most = to_timespec(kTick);
  while (!stop.stop_requested()) {
    const int signal = sigtimedwait(&set, nullptr, &most);
    if (signal == SIGHUP) wants_reload_ = true;
    if ((signal == SIGTERM || signal == SIGINT) && !should_stop_.exchange(true)) sd_notify(0, "STOPPING=1");
    tick();
  }
}

void Steward::tick() {
  const std::lock_guard lock(mutex_);
  if (ward_ && std::exchange(wants_reload_, false)) ward_->reload();
  if (ward_) watch(*ward_);
  if (should_stop_) stopping_ += kTick;
  if (should_stop_ && !has_started_ && start_grace_ > Duration{}) {
    start_grace_ -= kTick;
    prolong_stop();
  }
  if (is_prolonged_.exchange(false)) {
    stopping_ = {};
    sd_notifyf(0, "EXTEND_TIMEOUT_USEC=%ld", 2 * stop_limit_ / 1us);
  }
  if (stopping_ <= stop_limit_) return;
  if (error_.empty() && ward_) error_ = ward_->harm_of_exit();
  std::string last_words =
      has_started_ ? "a thread is stuck: exiting without it\n" : "exiting without finishing the start\n";
  if (!error_.empty()) last_words += fmt::format("tidecast: {}\n", error_);
  // As safe as a crash. Not through the log, which may have ended, nor on this thread, since standard error
  // may be full.
  std::thread([&] { std::fputs(last_words.c_str(), stderr); }).detach();
  std::this_thread::sleep_for(kTick);
  _exit(error_.empty() ? 0 : 1);
}

// A node does nothing while its clock reads earlier than it has before, so that is as bad as being stuck.
bool Steward::has_pulse(Ward& ward) {
  const Instant now = Clock::now();
  latest_ = std::max(latest_, now);
  return ward.check_pulse() < kTick / 2 && now == latest_;
}

void Steward::watch(Ward& ward) {
  const bool has_answered = has_pulse(ward);
  const Duration before = std::exchange(stuck_, has_answered ? Duration{} : stuck_ + kTick);
  if (before < kStuckAfter && stuck_ >= kStuckAfter)
    spdlog::error("the node's thread has been stuck for {} s", stuck_ / 1s);
  if (has_answered) has_said_why_it_stays_ = false;
  if (should_stop_) return;
  if (sentry_) sentry_->tell(ward.witnesses());
  if (watchdog_ == Duration{}) return;
  if (has_answered) watch_table(ward);

  if (stuck_ < watchdog_) {
    sd_notify(0, "WATCHDOG=1");
  } else if (!is_voter_ || (ward.witnesses().is_any_serving(transfer_idle_) && !has_pulse(ward))) {
    // Asking takes time. The others may serve just because a stall that this voter shared has ended.
    spdlog::error("the node's thread is still stuck: asking systemd to restart the node");
    sd_notify(0, "WATCHDOG=trigger");
    stuck_ = kStuckAfter;
  } else {
    sd_notify(0, "WATCHDOG=1");
    if (!std::exchange(has_said_why_it_stays_, true))
      spdlog::error("not restarting this stuck voter: no other node serves, so its seat may be needed");
  }
}

// Such a voter still votes and confirms, so another may serve only thanks to it.
void Steward::watch_table(Ward& ward) {
  held_ = ward.is_table_held() ? held_ + kTick : Duration{};
  if (held_ < watchdog_) return;
  held_ = {};
  if (is_voter_ && !(ward.witnesses().is_majority_serving(transfer_idle_) && ward.is_table_held())) return;
  spdlog::error("a stalled thread still has the table: asking systemd to restart the node");
  sd_notify(0, "WATCHDOG=trigger");
}

}  // namespace tidecast::node
