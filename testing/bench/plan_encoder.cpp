#include "bench/plan_encoder.hpp"

#include "bench/record.hpp"

namespace tidecast::bench {

using Verb = TradingDay::Verb;

void PlanEncoder::encode(Commands& out, std::uint64_t first, std::uint64_t last) {
  for (std::uint64_t index = first; index <= last; ++index) {
    if (plan_.day()) {
      trade(out, index);
      continue;
    }
    const std::span<const Leg> legs = plan_.write(lane_, index);
    const KeyNumber key = legs.front().key;
    const RecordLayout& layout = simple_layout(key);
    switch (plan_.shape().workload) {
      case Workload::fields:
        sender_.begin(out, layout.words_to_patch(), index);
        layout.patch(out, KeyText(key).view(), Field(key, {index}).view());
        break;
      case Workload::records:
        sender_.begin(out, layout.words_to_put(), index);
        layout.put(out, KeyText(key).view(), Record(Workload::records, key, {index}).view());
        break;
      case Workload::fills:
        sender_.begin(out, 4 * kFillLegs, index);
        for (std::size_t leg = 0; leg < kFillLegs; ++leg) {
          out.word("ADD");
          out.word(KeyText(legs[leg].key).view());
          out.word("stamp");
          out.number(fill_delta(plan_, legs, index, leg));
        }
        break;
      case Workload::trading: break;
    }
  }
}

void PlanEncoder::trade(Commands& out, std::uint64_t index) {
  const TradingDay& day = *plan_.day();
  const std::span<const TradingDay::Leg> legs = day.write(lane_, index);
  const bool guarded = TradingDay::is_fill(legs);
  std::size_t words = guarded ? 4 : 0;
  for (const TradingDay::Leg& leg : legs) {
    const RecordLayout& layout = trading_layout(day.key_of(leg, index));
    words += leg.verb == Verb::remove  ? 2
             : leg.verb == Verb::put   ? layout.words_to_put()
             : leg.verb == Verb::patch ? layout.words_to_patch()
                                       : 4;
  }
  sender_.begin(out, words, index);
  for (const TradingDay::Leg& leg : legs) {
    const KeyNumber key = day.key_of(leg, index);
    const KeyText name = KeyText::varied(TradingDay::stored_under(key));
    const RecordLayout& layout = trading_layout(key);
    switch (leg.verb) {
      case Verb::add:
      case Verb::rejected_add:
        out.word("ADD");
        out.word(name.view());
        out.word(layout.stamp_name(key % kMaxLanes));
        out.number(TradingRecord::stamp(index) - TradingRecord::stamp(day.previous(leg, index)));
        break;
      case Verb::patch: layout.patch(out, name.view(), record_.make_patch(key, index)); break;
      case Verb::put: layout.put(out, name.view(), record_.make(key, {index, index, index})); break;
      case Verb::remove:
        out.word("REMOVE");
        out.word(name.view());
        break;
    }
  }
  if (!guarded) return;
  const KeyNumber key = day.key_of(legs.front(), index);
  out.word("ATMOST");
  out.word(KeyText::varied(TradingDay::stored_under(key)).view());
  out.word(trading_layout(key).stamp_name(key % kMaxLanes));
  // The limit is exactly what the add leaves, so the guard itself checks what the primary computed.
  out.number(legs.front().verb == Verb::add ? TradingRecord::stamp(index) : -1);
}

}  // namespace tidecast::bench
