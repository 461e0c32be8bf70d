#include "link/port.hpp"

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/start_thread.hpp"

namespace tidecast::link {
namespace {

// A look costs a few system calls, and the kernel takes about this long to close a link anyway.
constexpr Duration kLookEvery = 50ms;

}  // namespace

Port::Port(Options options, std::span<const int> cores, Warn warn)
    : options_(std::move(options)), warn_(std::move(warn)) {
  try {
    link_ = open_link();
    mac_ = opened_->mac;
  } catch (const Error& error) {
    first_failure_ = last_failure_ = error.what();
  }
  watcher_ = start_thread("link", cores, [this](const std::stop_token& stop) { watch(stop); });
}

Port::~Port() = default;

bool Port::take_news() {
  mac_ = news_.mac;
  if (news_.swaps_link) {
    past_ring_drops_ = ring_drops();
    if (link_) link_->recall();
    past_sending_ = sending();
    link_.swap(news_.link);
  }
  has_news_.store(false, std::memory_order_release);
  return true;
}

void Port::watch(const std::stop_token& stop) {
  while (sleep_unless_stopped(kLookEvery, stop)) {
    try {
      check(stop);
    } catch (const Error& error) {
      if (error.what() != last_failure_) warn_(last_failure_ = error.what());
    }
  }
}

void Port::check(const std::stop_token& stop) {
  if (opened_) {
    const std::optional<Interface> found = Interface::look_up(options_.interface);
    if (found && found->index == opened_->index && found->mtu == opened_->mtu) {
      if (found->mac == opened_->mac) return;
      warn_(fmt::format("the address of {} changed to {:02x}", found->name, fmt::join(found->mac, ":")));
      opened_ = found;
      return announce({found->mac}, stop);
    }
    warn_(fmt::format("the interface {} was removed, made anew or given another MTU", options_.interface));
    opened_.reset();
    // Left open, it would leave the group after its successor had joined, if the index is the same.
    membership_ = {};
    announce({.swaps_link = true}, stop);  // An interface takes only one XDP link.
  }
  if (stop.stop_requested()) return;
  std::unique_ptr<Link> link = open_link();
  last_failure_.clear();
  warn_(fmt::format("reopened the link on {}, with MTU {}", options_.interface, link->mtu()));
  announce({opened_->mac, true, std::move(link)}, stop);
}

std::unique_ptr<Link> Port::open_link() {
  // Looked up first, so that a change during the opening is found by the next look.
  const Interface interface = Interface::find(options_.interface);
  std::unique_ptr<Link> link = open(options_);
  if (options_.multicast) membership_ = interface.join(*options_.multicast);
  opened_ = interface;
  return link;
}

void Port::announce(News news, const std::stop_token& stop) {
  news_ = std::move(news);
  has_news_.store(true, std::memory_order_release);
  while (has_news_.load(std::memory_order_acquire)) {
    if (stop.stop_requested()) return;
    std::this_thread::sleep_for(1ms);
  }
  news_ = {};
}

}  // namespace tidecast::link
