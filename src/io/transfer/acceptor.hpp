#pragma once

#include <deque>
#include <vector>

#include "base/doorbell.hpp"
#include "transfer/listeners.hpp"
#include "transfer/options.hpp"
#include "transfer/protocol.hpp"

namespace tidecast::transfer {

// A connection whose fetcher has proved that it holds a cluster key.
struct Accepted {
  Fd socket;
  Messages replies;
  MessageKind want{};
  Request request;
  bool is_voter = false;
};

// Accepts connections and authenticates them, all on the calling thread. A connection that has proved nothing
// costs a descriptor and a few bytes, for `idle_limit` at most; when there are too many, the oldest goes.
class Acceptor {
 public:
  static constexpr std::size_t kMostWaiting = 128;

  Acceptor(const Options& options, Listeners& listeners) : options_(options), listeners_(listeners) {}

  // Waits until something happens, `wake_fd` is readable, or a while has passed.
  std::vector<Accepted> admit(int wake_fd);

 private:
  struct Stranger {
    Fd socket;  // Closed once it is dealt with.
    Instant deadline;
    Hello hello;  // Ours.
    Approach approach;
    std::size_t received = 0;
  };

  void warn(std::string_view text);
  void greet(int listener);
  std::optional<Accepted> hear(Stranger& stranger);

  const Options& options_;
  Listeners& listeners_;
  std::deque<Stranger> strangers_;
  Instant quiet_until_;  // Strangers must not be able to flood the log.
};

}  // namespace tidecast::transfer
