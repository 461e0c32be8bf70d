#include "bench/idle_writer.hpp"

#include "base/error.hpp"
#include "bench/info.hpp"

namespace tidecast::bench {
namespace {

constexpr std::string_view kKey = "tcbench:idle";

}  // namespace

IdleWriter::IdleWriter(const Target& target, std::span<const std::size_t> replicas, Duration interval,
                       const Schedule& schedule)
    : pipe_(connect_to_primary(target.electable)), interval_(interval), schedule_(schedule) {
  for (const std::size_t node : replicas)
    replicas_.emplace_back(Reader::open(target.nodes[node].table)).set_patience(0us);
  ticket_ = pipe_.call({"TICKET"}).text;
}

void IdleWriter::poll() {
  if (!is_served_) {
    const Reading reading = replicas_[count_ % replicas_.size()].read({kKey});
    is_served_ = reading && reading.values[0] == value_;
    if (is_served_ && schedule_.measured().holds(sent_)) lags_.record(Clock::now() - sent_);
    return;
  }
  const Instant now = Clock::now();
  if (now < sent_ + interval_ || now > schedule_.measured().to) return;
  for (; replies_due_ > 0; --replies_due_) {
    pipe_.receive();
    const Reply* reply = pipe_.next();
    if (!reply) return;
    if (reply->is_error()) fail("the primary refused the idle connection's write: {:?}", reply->text);
    ticket_ = reply->text;
  }
  send(now);
}

void IdleWriter::send(Instant now) {
  count_++;
  sent_ = now;
  value_ = std::to_string(now.time_since_epoch().count());  // No earlier run has left this one.
  pipe_.command({"WRITE", "TICKET", ticket_, "PUT", kKey, value_});
  pipe_.command({"TICKET"});
  while (!pipe_.flush()) continue;
  is_served_ = false;
  replies_due_ = 2;
}

}  // namespace tidecast::bench
