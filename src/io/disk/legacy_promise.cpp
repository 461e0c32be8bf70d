#include "disk/legacy_promise.hpp"

#include "disk/promise_file.hpp"

namespace tidecast::disk::legacy {

std::vector<wal::SlotContent> read_promises(const wal::File& file) {
  constexpr std::uint32_t kLastVersion = 6;
  std::vector<wal::SlotContent> found;
  for (const std::uint64_t offset : {0UL, wal::kBlock}) {
    auto fields = wal::read_label(file, offset, kPromiseMagic);
    if (fields && wal::version_of(file, offset) <= kLastVersion) found.push_back({std::move(*fields)});
  }
  return found;
}

}  // namespace tidecast::disk::legacy
