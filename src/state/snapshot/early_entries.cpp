#include "snapshot/early_entries.hpp"

#include <algorithm>

#include "writes/put_keys.hpp"

namespace tidecast::snapshot {

void EarlyEntries::hold(const table::BareKey& key, const table::Entry& entry) {
  in(key.space)[std::string(key.bytes)] = {{entry.value.begin(), entry.value.end()}, entry.written};
}

void EarlyEntries::make_way(Bytes records, const table::Visitor& put) {
  if (std::ranges::all_of(spaces_, [](const ByKey& held) { return held.empty(); })) return;
  Sequence last;
  while (const auto record = log::take_record(records)) {
    last = record->header.last();
    writes::for_each_put_key(*record, [&](const table::BareKey& key) {
      ByKey& held = in(key.space);
      if (const auto found = held.find(key.bytes); found != held.end()) held.erase(found);
    });
  }
  release(last, put);
}

void EarlyEntries::release(Sequence last, const table::Visitor& put) {
  for (const table::Space space : {table::Space::user, table::Space::system}) {
    std::erase_if(in(space), [&](const auto& each) {
      const auto& [key, held] = each;
      if (held.written > last) return false;
      put({space, key}, {held.value, held.written});
      return true;
    });
  }
}

}  // namespace tidecast::snapshot
