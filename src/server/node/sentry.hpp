#pragma once

#include "base/fd.hpp"
#include "config/config.hpp"
#include "node/lifeline.hpp"
#include "node/witnesses.hpp"

namespace tidecast::node {

// A child process that speaks for a voter which cannot. It tells the others when the voter has died. It also
// has systemd restart one in which no thread runs, while the others serve without it.
// It ends with this object, or with the voter.
class Sentry {
 public:
  // It forks, so no thread may have started. With no `freeze_limit`, it restarts nothing.
  Sentry(const config::Config& config, Duration freeze_limit);

  // Until the first call, the sentry has no keys. One that has ended is replaced.
  void tell(const Witnesses& witnesses);
  // For the node's thread, before it acts on news of these. The sentry has them however soon it freezes.
  void post(ClusterId cluster, const VoterAddresses& voters) const;

  // The program's only argument, if it is to do nothing but run().
  static constexpr const char* kCommand = "sentry";
  // The life of the child, which starts with its line and the lifeline's file.
  [[noreturn]] static void run() noexcept;

 private:
  // Returns the child's end.
  Fd open_line();
  void send_orders();
  void replace();

  const config::Config& config_;
  const Duration freeze_limit_;
  pid_t child_ = 0;
  Instant next_replacement_{};
  Fd line_;
  Lifeline lifeline_;  // One for all its children, since only the node's thread can hold it.
};

}  // namespace tidecast::node
