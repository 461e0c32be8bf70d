#include "bench/writes.hpp"

#include <thread>

#include "bench/info.hpp"
#include "bench/record.hpp"
#include "bench/schedule.hpp"
#include "writes/request.hpp"

namespace tidecast::bench {
namespace {

using Verb = TradingDay::Verb;

class Loader final : public Writer {
 public:
  Loader(Setup setup, const Options& options, const TradingDay* day, std::span<const KeyNumber> keys)
      : Writer(std::move(setup), true), options_(options), day_(day), keys_(keys) {
    if (options.valkey != Valkey::no) return;
    for (const RecordLayout& layout : layouts_of(options.shape.workload)) declare(layout);
    sender_ = claim();
  }
  void finish() override {
    if (sender_) release(*sender_);
  }

 private:
  static constexpr std::uint64_t kWindow = 4096;

  std::uint64_t room(std::uint64_t in_flight) const override { return std::min(kBatch, kWindow - in_flight); }
  void request(Pipe& pipe, std::uint64_t first, std::uint64_t last) override {
    for (std::uint64_t index = first; index <= last; ++index) {
      const KeyNumber key = keys_[index - 1];
      const auto put = [&](const RecordLayout& layout, const KeyText& name, std::string_view value) {
        if (!sender_) return pipe.command({"SET", name.view(), value});
        layout.put(write_.clear(), name.view(), value);
        sender_->queue(pipe, write_, index);
      };
      if (!day_) {
        put(simple_layout(key), KeyText(key), Record(options_.shape.workload, key, {}).view());
      } else if (day_->starts_present(key)) {
        put(trading_layout(key), KeyText::varied(key), record_.make(key, {}));
      } else {
        sender_->queue(pipe, write_.clear().remove(KeyText::varied(key).view()), index);
      }
    }
  }
  void answered(const Reply& /*reply*/) override { acknowledge({}); }

  const Options& options_;
  const TradingDay* day_;
  std::span<const KeyNumber> keys_;
  std::optional<Sender> sender_;  // None for Valkey.
  TradingRecord record_;
  Write write_;
};

}  // namespace

std::vector<KeyNumber> keys_in_play(const Plan& plan, Load load) {
  std::vector<KeyNumber> keys;
  // A day covers a large table a million keys at a time. Loaded in order, those would lie together in the
  // heap.
  const std::uint64_t count = plan.shape().keys, step = plan.day() && count > 1 << 20 ? kScatter : 1;
  for (std::uint64_t at = 0; at < count; ++at) {
    const KeyNumber key = at * step % count;
    if (plan.day() ? TradingDay::stored_under(key) == key : load == Load::all || plan.first_write(key) != 0)
      keys.push_back(key);
  }
  return keys;
}

void load_keys(const Options& options, const Plan& plan, std::span<const KeyNumber> keys,
               std::vector<Server> servers) {
  Loader loader({.servers = std::move(servers), .is_plain = options.sends_plain_resp()}, options, plan.day(),
                keys);
  for (const Instant start = Clock::now(); loader.acknowledged() < keys.size();) {
    const Instant now = Clock::now();
    const std::uint64_t due = options.load_rate ? to_seconds(now - start) * *options.load_rate : keys.size();
    if (!loader.step(now, std::min(due, keys.size()))) std::this_thread::sleep_for(50us);
  }
  loader.finish();
}

PlanWriter::PlanWriter(Setup setup, const Plan& plan)
    : Writer(std::move(setup), true), plan_(plan), sender_(claim()), encoder_(plan, lane(), sender_) {}

std::uint64_t PlanWriter::room(std::uint64_t in_flight) const {
  return std::min(kBatch, kOnceWindow - in_flight);
}

bool PlanWriter::expects(std::string_view error) const {
  if (!plan_.day()) return false;
  const std::span<const TradingDay::Leg> legs = plan_.day()->write(lane(), acknowledged() + 1);
  return legs.front().verb == Verb::rejected_add && error == fmt::format("GUARD {} limit", legs.size() + 1);
}

void PlanWriter::answered(const Reply& reply) {
  if (plan_.day() && plan_.day()->write(lane(), acknowledged() + 1).front().verb == Verb::rejected_add)
    fail("the primary accepted write {}, which breaks its limit", reply.number());
  acknowledge(Sequence{reply.number()});
}

}  // namespace tidecast::bench
