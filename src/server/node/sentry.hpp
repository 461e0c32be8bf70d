#pragma once

#include "base/fd.hpp"
#include "config/config.hpp"
#include "node/witnesses.hpp"

namespace tidecast::node {

// A child process that has systemd restart a voter in which no thread runs, while the others serve without
// it. It ends with this object, or with the voter.
class Sentry {
 public:
  // It forks, so no thread may have started.
  Sentry(const config::Config& config, Duration limit);

  // Never waits. Until the first call, the sentry has nobody to ask. False if it has ended.
  bool tell(const Witnesses& witnesses);

 private:
  Fd line_;
};

}  // namespace tidecast::node
