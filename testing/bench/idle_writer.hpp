#pragma once

#include <tidecast/reader.hpp>

#include "base/histogram.hpp"
#include "bench/pipe.hpp"
#include "bench/schedule.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Makes one small write at a time on a connection of its own, as one that blocks an account would. It times
// each from its sending until a replica serves it, and takes the replicas in turn.
class IdleWriter {
 public:
  IdleWriter(const Target& target, std::span<const std::size_t> replicas, Duration interval,
             const Schedule& schedule);

  void poll();
  const Histogram& lags() const { return lags_; }

 private:
  void send(Instant now);

  Pipe pipe_;
  std::vector<Reader> replicas_;
  const Duration interval_;
  const Schedule& schedule_;
  std::uint64_t count_ = 0;
  std::string value_;
  Instant sent_{};
  bool is_served_ = true;
  int replies_due_ = 0;  // The last is the next ticket.
  std::string ticket_;
  Histogram lags_;
};

}  // namespace tidecast::bench
