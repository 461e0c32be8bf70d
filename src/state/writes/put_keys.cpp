#include "writes/put_keys.hpp"

#include "writes/once_record.hpp"

namespace tidecast::writes {

void for_each_put_key(const log::Record& record, const std::function<void(const table::BareKey&)>& visit) {
  for_each_write(record, [&](const Write& write) {
    for (const Change& change : write.changes) {
      if (change.kind == ChangeKind::put) visit({table::Space::user, change.key});
      if (change.kind != ChangeKind::claim) continue;
      std::string key(OnceRecord::Run(client_id(change.key), "", 1).head_key());
      if (load<Predecessor>(change.bytes.data()).last_request == 0) visit({table::Space::system, key});
      key.back() = static_cast<char>(254);  // The claim's entry.
      visit({table::Space::system, key});
    }
    if (write.once && OnceRecord::adds_page(write.once->request)) {
      OnceRecord::Run run(client_id(write.once->client), "", write.once->request);
      if (write.once->request == 1) visit({table::Space::system, run.head_key()});
      visit({table::Space::system, run.page_key()});
    }
  });
}

}  // namespace tidecast::writes
