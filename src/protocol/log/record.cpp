#include "log/record.hpp"

#include "base/error.hpp"
#include "log/checksum.hpp"

namespace tidecast::log {
namespace {

bool is_well_formed(const RecordHeader& header) {
  switch (header.kind) {
    case RecordKind::writes: return header.size >= sizeof header && header.size <= kMaxRecordBytes;
    case RecordKind::opening:
      return header.size == kOpeningBytes || header.size == kLongOpeningBytes || header.size == kRestoreBytes;
    case RecordKind::mark: return header.size == sizeof header && header.count == 0;
    case RecordKind::joining: return header.size == sizeof header + sizeof(Roster) && header.count == 0;
    case RecordKind::site: return header.size == sizeof header + sizeof(Site);
    case RecordKind::format: return header.size == sizeof header + sizeof(Gate) && header.count == 0;
    case RecordKind::capacity:
      return header.size == sizeof header + sizeof(std::uint64_t) && header.count == 0;
  }
  return false;
}

// Its size counts as the number of bytes that are summed.
std::uint32_t checksum_of(Bytes record) {
  const Bytes rest = record.subspan(offsetof(RecordHeader, epoch));
  return std::max(checksum(rest, load<std::uint8_t>(&record[offsetof(RecordHeader, kind)])) >> 8, 1U);
}

// Every format keeps the header and its checksum, which tells a later kind of record from damage.
[[noreturn, gnu::cold]] void refuse(const RecordHeader& header, Bytes bytes) {
  constexpr auto kLastKind = RecordKind::format;
  if (header.kind > kLastKind && header.size >= sizeof header && header.size <= bytes.size() &&
      header.checksum == checksum_of(bytes.first(header.size)))
    throw LaterFormat(fmt::format("the log record after write {}", header.previous.value));
  fail("malformed log record after write {}", header.previous.value);
}

bool is_long_opening(const Record& record) {
  return record.header.kind == RecordKind::opening &&
         record.body.size() >= sizeof(Opening) + sizeof(Sequence);
}

}  // namespace

Sequence first_discarded(const Record& record) {
  const Sequence first = record.header.first();
  return is_long_opening(record) ? std::min(load<Sequence>(&record.body[sizeof(Opening)]), first) : first;
}

Sequence last_discarded(const Record& record) {
  return record.header.last() - (is_long_opening(record) && is_restore(record) ? 0 : 1);
}

bool is_restore(const Record& record) {
  return record.header.kind == RecordKind::opening && record.header.count > 0 &&
         load<Opening>(record.body.data()).roster == Roster{};
}

ClusterId restored_book(const Record& record) {
  if (record.header.kind != RecordKind::opening || record.header.size != kRestoreBytes) return {};
  return load<ClusterId>(record.body.last(sizeof(ClusterId)).data());
}

std::optional<Record> take_record(Bytes& bytes) {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load<RecordHeader>(bytes.data());
  if (!is_well_formed(header)) refuse(header, bytes);
  if (bytes.size() < header.size) return std::nullopt;
  const Record record{header, bytes.subspan(sizeof header, header.size - sizeof header)};
  if (header.kind == RecordKind::site && load<Site>(record.body.data()).bond > Bond::yielded)
    fail("malformed site record after write {}", header.previous.value);
  bytes = bytes.subspan(header.size);
  return record;
}

std::optional<Record> take_intact_record(Bytes& bytes) {
  const Bytes start = bytes;
  const std::optional<Record> record = take_record(bytes);
  if (!record || record->header.checksum == 0) return record;
  const RecordHeader& header = record->header;
  if (header.checksum != checksum_of(start.first(header.size)))
    fail("the log record after write {} was damaged in a node's memory", header.previous.value);
  return record;
}

void expect_intact(Bytes records) {
  while (take_intact_record(records)) {
  }
  if (!records.empty()) fail("the size of a log record was damaged in a node's memory");
}

void seal(MutableBytes record) {
  auto header = load<RecordHeader>(record.data());
  require(header.size == record.size(), "a record is sealed whole");
  header.checksum = checksum_of(record);
  store_at(record.data(), header);
}

}  // namespace tidecast::log
