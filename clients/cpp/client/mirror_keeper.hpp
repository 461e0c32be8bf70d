#pragma once

#include <thread>

#include "client/mirror_feed.hpp"

namespace tidecast::client {

// The threads that keep a MirrorCopy current, and saved if it has a file. Nobody takes its writes one by one,
// so where the feed cannot go on, it starts again from a snapshot. It never gives up.
class MirrorKeeper {
 public:
  // Returns once the copy serves reads, or has been catching up for the timeout. `copy` must outlive this.
  MirrorKeeper(Origin origin, MirrorCopy& copy);
  ~MirrorKeeper() { stop_.request_stop(); }

  std::string trouble() const;

 private:
  void catch_up();
  std::jthread start(void (MirrorKeeper::*work)());
  void follow();
  void save();
  void report(std::string& trouble, std::string_view text);

  MirrorCopy& copy_;
  const Duration timeout_;
  std::stop_source stop_;
  MirrorFeed feed_;
  mutable std::mutex mutex_;
  std::string following_trouble_, saving_trouble_;
  std::jthread follower_, saver_;
};

}  // namespace tidecast::client
