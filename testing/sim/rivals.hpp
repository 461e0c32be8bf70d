#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Clients that keep taking one name from each other, and go on writing under claims that they have lost. All
// make the same write, so only the claim tells one's request from another's. The oracle checks each outcome.
class Rivals {
 public:
  explicit Rivals(Cluster& cluster);
  Rivals(const Rivals&) = delete;

  void stop_writing() { is_writing_ = false; }

 private:
  void tick();
  Write draw_write();

  Cluster& cluster_;
  std::array<std::uint64_t, 3> claims_{};  // The last ones committed, newest first.
  std::int64_t claims_sent_ = 0;           // Two in a row share a token, or both have none.
  std::shared_ptr<Batch> sent_;
  Instant sent_at_;
  bool is_writing_ = true;
};

}  // namespace tidecast::sim
