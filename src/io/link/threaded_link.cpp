#include "link/threaded_link.hpp"

#include "base/team.hpp"
#include "link/send_queue.hpp"

namespace tidecast::link {
namespace {

// Two of a primary's turns. Stamps wait in the queue too, so a long one would age the proofs of freshness.
constexpr std::size_t kMostWaiting = 16;
// So many bytes within this time are a stream, whose sending takes a fifth of a core or more.
constexpr std::size_t kStreamBytes = 256 << 10;
constexpr Duration kStreamTime = 2ms;
// If nothing has left for this long, outside a call, a helper is being kept from running.
constexpr Duration kPatience = 50us;
// So is a sender whose call takes this long, which is more than SendPatience waits.
constexpr Duration kLongestCall = 250us;
// A shorter tail is sealed in less time than it takes to lend.
constexpr std::size_t kLeastLentBytes = 512;

// Decides when frames pass the queue: during a stream, and while its helpers run.
class ThreadedLink final : public Link {
 public:
  ThreadedLink(std::unique_ptr<Link> link, std::unique_ptr<Outlet> outlet, std::span<const int> cores)
      : link_(std::move(link)),
        outlet_(std::move(outlet)),
        queue_(cores.size(), frame::kEthernetHeaderBytes + link_->mtu(), *outlet_) {
    // They yield, since a second network's helpers share the cores.
    helpers_.emplace("sender", cores, Idle::yield, unheeded_,
                     [this](std::size_t helper) { return queue_.work(helper); });
  }

  ~ThreadedLink() override {
    helpers_.reset();
    recall();  // A node's last vote may be waiting.
  }

  MutableBytes reserve() override { return has_slot() ? queue_.reserve() : link_->reserve(); }

  void queue(std::size_t size) override {
    counted_bytes_ += size;
    queue_.is_open() ? queue_.queue(size) : link_->queue(size);
  }

  bool lend(const frame::Letter& letter, const std::shared_ptr<const frame::Secrets>& secrets) override {
    if (helpers_->size() == 1 || letter.tail.size() < kLeastLentBytes ||
        letter.head.size() > SendQueue::kMostHeadBytes || !has_slot())
      return false;
    counted_bytes_ += letter.frame_size();
    queue_.lend(letter, secrets);
    queue_.offer();
    return true;
  }

  void recall() override {
    if (queue_.is_open()) shut(true);
  }

  void flush() override {
    if (queue_.is_open()) return watch_helpers(Clock::now());
    link_->flush();
    if (!is_on_duty_ && counted_bytes_ < kStreamBytes) return;
    const bool is_stream = judge_stream(Clock::now());
    if (is_stream != is_on_duty_) return set_on_duty(is_stream);
    if (is_stream && !link_->has_unsent() && queue_.open()) was_waiting_ = false;
  }

  bool has_unsent() const override { return queue_.is_open() ? queue_.waiting() > 0 : link_->has_unsent(); }
  bool is_backed_up() const override {
    return queue_.is_open() ? queue_.waiting() >= kMostWaiting : link_->is_backed_up();
  }

  Bytes receive() override { return link_->receive(); }
  int fd() const override { return link_->fd(); }
  frame::Mac mac() const override { return link_->mac(); }
  std::size_t mtu() const override { return link_->mtu(); }
  std::uint64_t ring_drops() override { return link_->ring_drops(); }

  Sending sending() const override {
    const auto busy = [&](std::size_t helper) {
      if (helper >= helpers_->size()) return Sending::Busy{};
      return Sending::Busy{helpers_->duty(helper).microseconds(), helpers_->duty(helper).turns()};
    };
    return {link_->sending().drops + outlet_->drops(), busy(0), busy(1)};
  }

 private:
  bool judge_stream(Instant now) {
    const bool is_recent = now - counted_since_ < kStreamTime;
    if (counted_bytes_ >= kStreamBytes) {
      was_stream_ = is_recent;
      counted_bytes_ = 0;
      counted_since_ = now;
    }
    return was_stream_ && is_recent;
  }

  void set_on_duty(bool is_on_duty) {
    if (is_on_duty) queue_.call_helpers();
    helpers_->set_on_duty(is_on_duty_ = is_on_duty);
  }

  // False if the queue is shut, or has to be.
  bool has_slot() {
    while (queue_.is_open() && queue_.waiting() == SendQueue::kSlots) watch_helpers(Clock::now());
    return queue_.is_open();
  }

  void watch_helpers(Instant now) {
    using enum SendQueue::Progress;
    queue_.offer();
    const SendQueue::Progress progress = queue_.look();
    if (!std::exchange(was_waiting_, queue_.waiting() > 0) || progress != none) waits_since_ = now;
    if (!judge_stream(now) && queue_.waiting() == 0) {
      shut(true);
      set_on_duty(false);
    } else if (progress == device_is_full && queue_.waiting() == SendQueue::kSlots) {
      shut(true);  // The link itself keeps more.
    } else if (now - waits_since_ > kPatience) {
      shut(now - waits_since_ > kLongestCall);
    }
  }

  void shut(bool is_forced) {
    if (queue_.shut(*link_, is_forced)) link_->flush();
  }

  const std::unique_ptr<Link> link_;
  const std::unique_ptr<Outlet> outlet_;
  SendQueue queue_;
  Instant waits_since_, counted_since_;
  std::size_t counted_bytes_ = 0;
  bool was_stream_ = false, is_on_duty_ = false, was_waiting_ = false;

  Doorbell unheeded_;  // The user never sleeps.
  std::optional<Team> helpers_;
};

}  // namespace

std::unique_ptr<Link> with_senders(std::unique_ptr<Link> link, std::unique_ptr<Outlet> outlet,
                                   std::span<const int> cores) {
  return std::make_unique<ThreadedLink>(std::move(link), std::move(outlet), cores);
}

}  // namespace tidecast::link
