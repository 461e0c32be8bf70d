#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/fd.hpp"
#include "link/interface.hpp"
#include "link/link.hpp"

namespace tidecast::link {

// Keeps a link open on an interface that may vanish, be made anew, or change its address or MTU.
//
// Opening and closing a link take milliseconds, so a thread of the port's own does both. The node's thread
// only picks up the result.
class Port {
 public:
  // Called from the port's thread, or from the constructor.
  using Warn = std::function<void(std::string_view)>;

  // An interface that cannot be opened is tried again: see failure().
  Port(Options options, std::span<const int> cores, Warn warn);
  ~Port();

  // Why the constructor could not open the link. Empty if it could.
  const std::string& failure() const { return first_failure_; }
  const std::string& interface() const { return options_.interface; }

  // Takes over what the port's thread has prepared. True if link() or mac() changed.
  bool refresh() { return has_news_.load(std::memory_order_acquire) && take_news(); }
  // Null while the interface cannot be used.
  Link* link() const { return link_.get(); }
  const frame::Mac& mac() const { return mac_; }

  // Totals over all the links that it has had. The first makes a system call.
  std::uint64_t ring_drops() const { return past_ring_drops_ + (link_ ? link_->ring_drops() : 0); }
  Sending sending() const { return past_sending_ + (link_ ? link_->sending() : Sending{}); }

 private:
  struct News {
    frame::Mac mac{};
    bool swaps_link = false;
    std::unique_ptr<Link> link;  // The new one, and once it is taken the old one.
  };

  bool take_news();
  void watch(const std::stop_token& stop);
  void check(const std::stop_token& stop);
  std::unique_ptr<Link> open_link();
  // Returns once the node's thread has taken it.
  void announce(News news, const std::stop_token& stop);

  const Options options_;
  const Warn warn_;
  std::string first_failure_;

  // The node's thread.
  std::unique_ptr<Link> link_;
  frame::Mac mac_{};
  std::uint64_t past_ring_drops_ = 0;
  Sending past_sending_;

  // The port's thread.
  std::optional<Interface> opened_;
  Fd membership_;
  std::string last_failure_;

  News news_;  // The node's thread has it while `has_news_`, and the port's thread otherwise.
  std::atomic<bool> has_news_{false};
  std::jthread watcher_;
};

}  // namespace tidecast::link
