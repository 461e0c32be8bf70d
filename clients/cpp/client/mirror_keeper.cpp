#include "client/mirror_keeper.hpp"

#include "base/library_thread.hpp"
#include "base/start_thread.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kAfterFailure = 200ms;
// Saving takes no more than this share of the time.
constexpr Duration kLeastBetweenSaves = 5s;
constexpr int kTimePerSaveTime = 50;
constexpr std::string_view kLagging =
    "writes reach the mirror later than its staleness bound allows: the route, the node, the cluster's "
    "heartbeats or the voters' disks are too slow for it";

bool snapshot_cures(const tidecast::FeedBroken& broken) {
  return broken.reason() == "gone" || broken.reason() == "discarded" || broken.reason() == "misfit";
}

}  // namespace

// A needless snapshot loses nothing, so it does not wait for voters that might still have the log.
MirrorKeeper::MirrorKeeper(Origin origin, MirrorCopy& copy)
    : copy_(copy),
      timeout_(origin.timeout),
      feed_({std::move(origin.cluster), origin.timeout, stop_.get_token()}, copy, Round::Proof::disputed) {
  try {
    if (!feed_.start_from_file()) feed_.start_from_snapshot();
    catch_up();
  } catch (const tidecast::FeedBroken& broken) {
    if (!snapshot_cures(broken)) throw;
    feed_.start_from_snapshot();
    catch_up();
  }
  try {
    follower_ = start(&MirrorKeeper::follow);
    if (copy_.file().empty()) return;
    if (!exists(copy_.file())) copy_.save();  // So that the caller learns of a wrong path.
    saver_ = start(&MirrorKeeper::save);
  } catch (...) {
    stop_.request_stop();
    throw;
  }
}

void MirrorKeeper::catch_up() {
  for (const Instant deadline = Clock::now() + timeout_;
       feed_.stream().fresh_as_of() < Clock::now() - copy_.staleness() / 2 && Clock::now() < deadline;) {
    feed_.keep_up();
  }
}

std::jthread MirrorKeeper::start(void (MirrorKeeper::*work)()) {
  return start_library_thread([this, work](const std::stop_token&) { (this->*work)(); });
}

void MirrorKeeper::follow() {
  Instant served = Clock::now();
  std::string failure;
  for (bool must_start_again = false; !stop_.stop_requested();) {
    try {
      if (must_start_again) feed_.start_from_snapshot();
      must_start_again = false;
      const Instant before = feed_.stream().fresh_as_of();
      feed_.keep_up();
      const Instant now = Clock::now(), fresh = feed_.stream().fresh_as_of();
      if (fresh > before) failure.clear();
      if (fresh > now - copy_.staleness()) served = now;
      report(following_trouble_, failure.empty() && now - served > timeout_ ? kLagging : failure);
    } catch (const std::exception& error) {
      must_start_again |= feed_.has_failed();
      report(following_trouble_, failure = error.what());
      sleep_unless_stopped(kAfterFailure, stop_.get_token());
    }
  }
}

void MirrorKeeper::save() {
  for (Duration took{};
       sleep_unless_stopped(std::max(kLeastBetweenSaves, kTimePerSaveTime * took), stop_.get_token());) {
    const Instant began = Clock::now();
    try {
      copy_.save(stop_.get_token());
      report(saving_trouble_, "");
    } catch (const std::exception& error) {
      report(saving_trouble_, error.what());
    }
    took = Clock::now() - began;
  }
}

void MirrorKeeper::report(std::string& trouble, std::string_view text) {
  const std::lock_guard lock(mutex_);
  trouble = text;
}

std::string MirrorKeeper::trouble() const {
  const std::lock_guard lock(mutex_);
  return following_trouble_.empty() ? saving_trouble_ : following_trouble_;
}

}  // namespace tidecast::client
