// The benchmark's writes, as commands.
#pragma once

#include <memory>

#include "bench/options.hpp"
#include "bench/plan_encoder.hpp"
#include "bench/writer.hpp"

namespace tidecast::bench {

// The keys that a run puts in their first state beforehand, and compares afterwards.
std::vector<KeyNumber> keys_in_play(const Plan& plan, Load load);
// Returns once all are acknowledged.
void load_keys(const Options& options, const Plan& plan, std::span<const KeyNumber> keys,
               std::vector<Server> servers);

// One lane of the plan, for Tidecast.
class PlanWriter final : public Writer {
 public:
  PlanWriter(Setup setup, const Plan& plan);
  void finish() override { release(sender_); }

 private:
  std::uint64_t room(std::uint64_t in_flight) const override;
  void request(Pipe& pipe, std::uint64_t first, std::uint64_t last) override {
    encoder_.encode(pipe, first, last);
  }
  void answered(const Reply& reply) override;
  bool expects(std::string_view error) const override;

  const Plan& plan_;
  const Sender sender_;
  PlanEncoder encoder_;
};

}  // namespace tidecast::bench
