#include "log/record.hpp"

#include "base/error.hpp"

namespace tidecast::log {
namespace {

bool is_well_formed(const RecordHeader& header) {
  switch (header.kind) {
    case RecordKind::writes: return header.size >= sizeof header && header.size <= kMaxRecordBytes;
    case RecordKind::opening: return header.size == kOpeningBytes || header.size == kLongOpeningBytes;
    case RecordKind::mark: return header.size == sizeof header && header.count == 0;
    case RecordKind::joining: return header.size == sizeof header + sizeof(Roster) && header.count == 0;
    case RecordKind::capacity:
      return header.size == sizeof header + sizeof(std::uint64_t) && header.count == 0;
  }
  return false;
}

}  // namespace

Sequence first_discarded(const Record& opening) {
  Bytes rest = opening.body.subspan(std::min(opening.body.size(), sizeof(Opening)));
  return std::min(take<Sequence>(rest).value_or(opening.header.first()), opening.header.first());
}

Sequence last_discarded(const Record& opening) {
  return opening.header.last() - (opening.body.size() > sizeof(Opening) && is_restore(opening) ? 0 : 1);
}

bool is_restore(const Record& record) {
  return record.header.kind == RecordKind::opening && record.header.count > 0 &&
         load<Opening>(record.body.data()).roster == Roster{};
}

std::optional<Record> take_record(Bytes& bytes) {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load<RecordHeader>(bytes.data());
  if (!is_well_formed(header)) fail("malformed log record after write {}", header.previous.value);
  if (bytes.size() < header.size) return std::nullopt;
  const Record record{header, bytes.subspan(sizeof header, header.size - sizeof header)};
  bytes = bytes.subspan(header.size);
  return record;
}

}  // namespace tidecast::log
