#pragma once

#include <atomic>

#include "client/checkup.hpp"
#include "client/claimant.hpp"
#include "client/cluster.hpp"
#include "client/numbers_shown.hpp"
#include "client/silence_limit.hpp"
#include "client/turns.hpp"
#include "client/window.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// A call that needs the client's name, after another client has claimed that.
class Fenced : public Rejected {
 public:
  using Rejected::Rejected;
};

// The writing half of a Client, which documents its calls. It moves the Window's writes over one connection
// to the primary. Any thread may call it, with a Lane of its own.
class Pipeline {
 public:
  // Tells `shown` the number of each outcome. It and `cluster` must outlive this.
  Pipeline(Cluster& cluster, NumbersShown& shown, const ClientOptions& options);

  Outcome write(const std::shared_ptr<Lane>& lane, const Write& write);
  void submit(const std::shared_ptr<Lane>& lane, const Write& write);
  void flush();
  Outcome next(Lane& lane);
  std::optional<Outcome> poll(Lane& lane);
  bool has_room(const Lane& lane);
  void make_room(const Lane& lane);
  bool has_outcome(const Lane& lane);
  // Closes the connection, unless a call is using it.
  void hang_up();

  std::uint64_t last_request();
  std::optional<Outcome> last_outcome(const Lane& lane);
  void forget(const Lane& lane);
  // For a change of a layout, which takes too long for this connection, and so has its own.
  struct Hold {
    std::string_view name;
    std::uint64_t claim = 0;  // None, if the client has not taken its name.
    std::uint64_t moves = 0;  // Of the last site at which its writes are known to stand.
  };
  // Waits for the answers to earlier writes, and throws if a write could not follow them.
  Hold hold(bool takes_name);
  // That change may still be on its way, so nothing more is sent until a new claim has fenced it.
  void end_hold(const Hold& hold);
  // The highest number that has been acknowledged. It never waits.
  std::uint64_t last_write() const { return last_write_; }

 private:
  using Lock = Turns::Lock;
  using Step = std::function<void()>;
  struct FailedGuard {
    std::uint64_t request = 0, decided_at = 0;
  };

  void make_room(Lock& lock, const Lane& lane);
  void add(Lock& lock, const std::shared_ptr<Lane>& lane, const Write& write);
  Outcome take(Lock& lock, Lane& lane);
  void flush(Lock& lock);
  // Runs `step` as the leader, once no write is unanswered.
  void when_idle(Lock& lock, const Lane& lane, std::string_view call, const Step& step);
  // Returns once `done`. While this thread leads, it repeats `step`, with a connection to the primary.
  void await(Lock& lock, const Turns::Done& done, const Step& step);
  void ring();
  void require_unfenced() const;

  // The rest are the leader's. Those that take the lock release it for their I/O.
  void advance(Lock& lock, bool may_wait = true);
  std::size_t queue_unsent();
  void exchange(Lock& lock, bool may_wait);
  void receive(std::size_t most, bool may_wait);
  Duration on_silence(Duration silence);
  void resume(Lock& lock);
  // Before anything is sent to a new primary.
  void check_move(Lock& lock);
  void disconnect();
  void finish_errand(Lock& lock);
  const Reply& ask_primary(Lock& lock, const std::vector<std::string>& command);

  Cluster& cluster_;
  NumbersShown& shown_;
  const std::string name_;
  const Duration timeout_;

  std::mutex mutex_;
  Turns turns_;
  Window window_;
  std::optional<Instant> lost_since_;  // When the search for a primary began, until one answers.
  Fd bell_;                            // Tells a leader that waits for the socket that there is more to send.
  bool is_rung_ = false;
  bool is_discarded_ = false;
  std::uint64_t ended_claim_ = 0;  // By end_hold().
  // Calls of when_idle(). New writes wait for those that have begun, so that the window drains. They do not
  // while the primary is lost, since that wait would come on top of their own timeout.
  std::uint64_t idlers_begun_ = 0, idlers_ended_ = 0;
  std::condition_variable may_add_;

  // Only the leader touches these.
  std::optional<Connection> primary_;
  Checkup checkup_;                            // Of that connection.
  std::uint64_t moves_ = 0;                    // Of the last site that it has used.
  std::atomic<std::uint64_t> last_write_ = 0;  // The highest number that has been acknowledged to it.
  FailedGuard last_guard_;
  std::optional<Instant> quiet_since_;
  SilenceLimit silence_limit_;
  Claimant claimant_;
  std::vector<Answer> answers_;
};

}  // namespace tidecast::client
