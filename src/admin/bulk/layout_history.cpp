#include "bulk/layout_history.hpp"

namespace tidecast::bulk {

void LayoutHistory::enter(const log::RecordHeader& header) {
  if (header.previous > std::max(known_.sequence, entered_)) forget();
  entered_ = header.last();
}

void LayoutHistory::forget() {
  known_ = {};
  is_known_ = false;
}

void LayoutHistory::take(const writes::Write& write) {
  std::optional<std::string> entry;
  for (const writes::Change& change : write.changes) {
    if (change.names_client() || change.key != layouts::kLayoutsKey) continue;
    if (change.kind != writes::ChangeKind::patch) {
      entry = to_text(change.bytes);
    } else if (entry || write.sequence > known_.sequence) {
      if (!entry) entry = known_.layouts.entry();
      if (change.offset <= entry->size())
        entry->replace(change.offset, change.bytes.size(), to_text(change.bytes));
    }
  }
  // The entry has a hash of itself, so a patch of one that was not known gives no layouts.
  if (!entry) return;
  known_ = {*layouts::decode(*entry), write.sequence};
  is_known_ |= known_.layouts.version() != layouts::Version::none;
}

}  // namespace tidecast::bulk
