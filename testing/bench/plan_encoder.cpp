#include "bench/plan_encoder.hpp"

#include "bench/record.hpp"

namespace tidecast::bench {

using Verb = TradingDay::Verb;

void PlanEncoder::encode(Commands& out, std::uint64_t first, std::uint64_t last) {
  for (std::uint64_t index = first; index <= last; ++index) {
    write_.clear();
    plan_.day() ? trade(index) : simple(index);
    sender_.queue(out, write_, index);
  }
}

void PlanEncoder::simple(std::uint64_t index) {
  const std::span<const Leg> legs = plan_.write(lane_, index);
  const KeyNumber key = legs.front().key;
  const RecordLayout& layout = simple_layout(key);
  switch (plan_.shape().workload) {
    case Workload::fields: return layout.patch(write_, KeyText(key).view(), Field(key, {index}).view());
    case Workload::records:
      return layout.put(write_, KeyText(key).view(), Record(Workload::records, key, {index}).view());
    case Workload::fills:
      for (std::size_t leg = 0; leg < kFillLegs; ++leg)
        write_.add(KeyText(legs[leg].key).view(), "stamp", fill_delta(plan_, legs, index, leg));
      return;
    case Workload::trading: return;
  }
}

void PlanEncoder::trade(std::uint64_t index) {
  const TradingDay& day = *plan_.day();
  const std::span<const TradingDay::Leg> legs = day.write(lane_, index);
  for (const TradingDay::Leg& leg : legs) {
    const KeyNumber key = day.key_of(leg, index);
    const KeyText name = KeyText::varied(TradingDay::stored_under(key));
    const RecordLayout& layout = trading_layout(key);
    switch (leg.verb) {
      case Verb::add:
      case Verb::rejected_add:
        write_.add(name.view(), layout.stamp_name(key % kMaxLanes),
                   TradingRecord::stamp(index) - TradingRecord::stamp(day.previous(leg, index)));
        break;
      case Verb::patch: layout.patch(write_, name.view(), record_.make_patch(key, index)); break;
      case Verb::put: layout.put(write_, name.view(), record_.make(key, {index, index, index})); break;
      case Verb::remove: write_.remove(name.view()); break;
    }
  }
  if (!TradingDay::is_fill(legs)) return;
  const KeyNumber key = day.key_of(legs.front(), index);
  // The limit is exactly what the add leaves, so the guard itself checks what the primary computed.
  write_.at_most(KeyText::varied(TradingDay::stored_under(key)).view(),
                 trading_layout(key).stamp_name(key % kMaxLanes),
                 legs.front().verb == Verb::add ? TradingRecord::stamp(index) : -1);
}

}  // namespace tidecast::bench
