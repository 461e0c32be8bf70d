#pragma once

#include "client/neighbours.hpp"
#include "client/remote_reads.hpp"

namespace tidecast::client {

// Reads that each make one try of one neighbour, and that end by a deadline. For one thread.
class Detour : public RemoteReads {
 public:
  // For the reads that follow.
  void aim(Neighbours& neighbours, std::uint64_t book, Instant deadline, Duration longest_silence,
           std::uint64_t max_age_us) {
    neighbours_ = &neighbours;
    book_ = book;
    deadline_ = deadline;
    longest_silence_ = longest_silence;
    max_age_us_ = max_age_us;
  }
  // Of the node that it last asked.
  std::uint64_t horizon() const { return horizon_; }

 private:
  std::uint64_t book() const override { return book_; }
  Reading ask_any(Scratch& scratch) override;

  Neighbours* neighbours_ = nullptr;
  std::uint64_t book_ = 0, horizon_ = 0;
  Instant deadline_;
  Duration longest_silence_{};
  std::uint64_t max_age_us_ = 0;  // A node whose answer is older has failed, though the answer is passed on.
};

}  // namespace tidecast::client
