// All that sets a stand-in apart from a node. The linker sends the node's calls of five functions here, which
// works for calls from another source file. `nm` shows their names. See journal/fair-measure.md.
#include "seams.hpp"

#include "replication/own_report.hpp"
#include "replication/peer.hpp"

#define PLAN_ADD "_ZN8tidecast6writes4Plan3addERKNS_3log6RecordERKNS_5table4ViewE"
#define EXPECT_ROOM_FOR "_ZN8tidecast11replication15expect_room_forEmm"
#define MAY_STAND                                                                      \
  "_ZNK8tidecast11replication10Membership9may_standENSt6chrono10time_pointINS_5ClockE" \
  "NS2_8durationIlSt5ratioILl1ELl1000000000EEEEEE"
#define ON_MESSAGE                                                               \
  "_ZN8tidecast11replication4Peer10on_messageENSt6chrono10time_pointINS_5ClockE" \
  "NS2_8durationIlSt5ratioILl1ELl1000000000EEEEEERKNS_5frame7MessageE"
#define OWN_REPORT                                                                         \
  "_ZN8tidecast11replication10own_reportERKNS0_7ContextENSt6chrono10time_pointINS_5ClockE" \
  "NS4_8durationIlSt5ratioILl1ELl1000000000EEEEEENS_7OrdinalINS_8EpochTagEEENS_5table9ConditionEb"

namespace tidecast::stand_in {

using namespace replication;

// It finds no change in any record, and never looks into one.
std::optional<std::uint64_t> add(writes::Plan&, const log::Record&,
                                 const table::View&) asm("__wrap_" PLAN_ADD);
std::optional<std::uint64_t> add(writes::Plan&, const log::Record&, const table::View&) { return 0; }

// So a small table will do.
void expect_room(std::uint64_t, std::uint64_t) asm("__wrap_" EXPECT_ROOM_FOR);
void expect_room(std::uint64_t, std::uint64_t) {}

// It must never lead with that table,
bool may_stand(const Membership&, Instant) asm("__wrap_" MAY_STAND);
bool may_stand(const Membership&, Instant) { return false; }

// or give it to another node.
Report real_report(const Context&, Instant, Epoch, table::Condition, bool) asm("__real_" OWN_REPORT);
Report report(const Context&, Instant, Epoch, table::Condition, bool) asm("__wrap_" OWN_REPORT);
Report report(const Context& context, Instant now, Epoch epoch, table::Condition condition, bool is_matched) {
  Report own = real_report(context, now, epoch, condition, is_matched);
  own.can_donate = 0;
  own.memory = claimed_memory;
  return own;
}

// It takes the primary's hash for its own, so its agreement proves nothing.
void real_on_message(Peer&, Instant, const frame::Message&) asm("__real_" ON_MESSAGE);
void on_message(Peer&, Instant, const frame::Message&) asm("__wrap_" ON_MESSAGE);
void on_message(Peer& peer, Instant now, const frame::Message& message) {
  using enum frame::Kind;
  const frame::Kind kind = message.kind;
  const std::uint64_t hash = peer.table().hash();
  if ((kind == data || kind == heartbeat || kind == repair || kind == parity) &&
      message.head_bytes.size() >= offsetof(Marks, hash) + sizeof hash) {
    // The frame was opened into this thread's own memory.
    std::memcpy(const_cast<std::byte*>(&message.head_bytes[offsetof(Marks, hash)]), &hash, sizeof hash);
  }
  real_on_message(peer, now, message);
}

}  // namespace tidecast::stand_in
