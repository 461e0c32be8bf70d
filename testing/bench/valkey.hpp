// The same load for Valkey or Redis, which number nothing: the benchmark numbers the writes in its schedule's
// order. Each sampled write is followed by a PUBLISH, which replicas pass on as they apply it.
#pragma once

#include <deque>

#include "bench/target.hpp"
#include "bench/writer.hpp"

namespace tidecast::bench {

class ValkeyWriter final : public Writer {
 public:
  // `stride` is a multiple of the lanes, so that one connection carries every sampled write, in order.
  ValkeyWriter(Setup setup, const Plan& plan, Valkey mode, std::uint64_t stride)
      : Writer(std::move(setup), false),
        plan_(plan),
        confirmed_(mode == Valkey::confirmed),
        stride_(stride) {}

 private:
  std::uint64_t room(std::uint64_t in_flight) const override;
  void request(Pipe& pipe, std::uint64_t first, std::uint64_t last) override;
  void answered(const Reply& reply) override;
  Sequence number_of(std::uint64_t index) const { return {index * plan_.shape().lanes + lane()}; }

  const Plan& plan_;
  bool confirmed_;
  std::uint64_t stride_;
  std::uint64_t unconfirmed_ = 0;  // Answered, but not yet by WAIT.
};

class ValkeyObserver {
 public:
  ValkeyObserver(const Target& target, std::span<const std::size_t> nodes, Channel<Sighting>& sightings);
  bool poll();

 private:
  std::vector<std::size_t> nodes_;
  std::vector<Pipe> pipes_;
  Fd epoll_;
  Channel<Sighting>& sightings_;
};

}  // namespace tidecast::bench
