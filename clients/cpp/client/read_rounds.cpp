#include "client/read_rounds.hpp"

#include <algorithm>

#include "client/read_wire.hpp"

namespace tidecast::client {

class ReadRounds::Place {
 public:
  // It takes the one that is free first, and releases the lock.
  Place(ReadRounds& rounds, std::unique_lock<std::mutex>& lock, Instant now)
      : rounds_(rounds), place_(*std::ranges::min_element(rounds.held_until_)), until_(now + kLongestHold) {
    place_ = until_;
    lock.unlock();
  }
  Place(const Place&) = delete;
  ~Place() {
    {
      const std::lock_guard lock(rounds_.mutex_);
      if (place_ == until_) place_ = {};
    }
    rounds_.freed_.notify_one();
  }

 private:
  ReadRounds& rounds_;
  Instant& place_;
  const Instant until_;
};

Reading ReadRounds::read(Read& own, const Together& together) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Round> round = forming_;
  if (round) {
    round->reads.push_back(&own);
    lock.unlock();
    round->is_over.wait(0);
    return own.result ? *own.result : own.alone();
  }
  Instant now = Clock::now();
  for (Instant free; now < (free = std::ranges::min(held_until_)); now = Clock::now()) {
    if (!round) forming_ = round = std::make_shared<Round>(std::vector{&own});
    freed_.wait_for(lock, free - now);
  }
  forming_.reset();
  const Place place(*this, lock, now);
  if (round && round->reads.size() > 1) make(*round, together);
  return own.result ? *own.result : own.alone();
}

// A read that is left without a result goes alone, and so gets the very error that it would have had.
void ReadRounds::make(Round& round, const Together& together) noexcept {
  try {
    std::vector<Query> queries;
    queries.reserve(round.reads.size());
    for (const Read* read : round.reads) queries.push_back(read->query);
    for (auto next = round.reads.begin(); Reading reading : together(queries)) {
      Read& read = **next++;
      if (reading.refusal == Refusal::invalid && !is_lost_number(reading)) continue;
      if (reading) {
        reading.values = read.values.copy(reading.values);
      } else {
        reading.reason = read.reason.copy_text(reading.reason);
      }
      read.result = reading;
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  }
  round.is_over = 1;
  round.is_over.notify_all();
}

}  // namespace tidecast::client
