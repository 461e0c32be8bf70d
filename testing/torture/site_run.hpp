// What the threads of a run on two sites share.
#pragma once

#include <array>
#include <mutex>

#include "torture/run.hpp"

namespace tidecast::torture {

// What a client found of its acknowledged writes when it connected again.
struct Resumption {
  std::uint64_t last_kept = 0;
  std::vector<std::uint64_t> lost;
};

class SiteRun {
 public:
  static constexpr std::size_t kClients = 4;

  // Of one client. The times are those at which a write was sent.
  struct Progress {
    std::atomic<Instant> acknowledged, confirmed;
    std::atomic<Duration> longest_pause;  // Between acknowledgements, since it was last taken.
  };

  explicit SiteRun(Options chosen) : options(std::move(chosen)) {}

  void set_nodes(int site, std::vector<Server> nodes) {
    const std::lock_guard lock(mutex_);
    nodes_[site] = std::move(nodes);
  }
  std::vector<Server> nodes(int site) const {
    const std::lock_guard lock(mutex_);
    return nodes_[site];
  }
  void add(Resumption resumption) {
    const std::lock_guard lock(mutex_);
    resumptions_.push_back(std::move(resumption));
  }
  std::vector<Resumption> take_resumptions() {
    const std::lock_guard lock(mutex_);
    return std::exchange(resumptions_, {});
  }

  // Until it is allowed again, the site may serve nothing that is sent from now on.
  void forbid(int site) { forbidden_since_[site] = Clock::now(); }
  void allow(int site) { forbidden_since_[site] = Instant::max(); }
  // Throws a Violation.
  void on_served(int site, Instant sent, std::string_view what) const {
    if (sent > forbidden_since_[site].load())
      throw Violation{Promise::one_site, {fmt::format("site {} served {}", "ab"[site], what)}};
  }

  const Options options;
  const std::string name = new_run_name();
  std::array<Progress, kClients> progress{};
  std::atomic<std::uint64_t> reads = 0;

 private:
  mutable std::mutex mutex_;
  std::array<std::vector<Server>, 2> nodes_;
  std::vector<Resumption> resumptions_;
  std::array<std::atomic<Instant>, 2> forbidden_since_{Instant::max(), Instant::max()};
};

}  // namespace tidecast::torture
