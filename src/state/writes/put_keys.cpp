#include "writes/put_keys.hpp"

#include "writes/once_record.hpp"

namespace tidecast::writes {

void for_each_put_key(const log::Record& record, const std::function<void(const table::BareKey&)>& visit) {
  for_each_write(record, [&](const Write& write) {
    for (const Change& change : write.changes) {
      if (change.kind == ChangeKind::put) visit({table::Space::user, change.key});
      if (change.kind == ChangeKind::claim) OnceRecord(change).visit_puts(Tenure::from(change.bytes), visit);
      if (change.adds_entry) visit(OnceRecord(change).added_by(change.kind).first.key());
    }
    if (write.once) OnceRecord(*write.once).visit_puts(*write.once, visit);
  });
}

}  // namespace tidecast::writes
