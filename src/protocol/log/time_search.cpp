#include "log/time_search.hpp"

#include <utility>

#include "log/lineage.hpp"
#include "log/stamper.hpp"

namespace tidecast::log {
namespace {

// In a stored log, a time's last digits may be the clock's own. So many of those do not agree by chance.
constexpr int kRecordsThatShowAStretch = 8;

struct ClockStretch {
  Epoch epoch;
  std::int64_t number = 0;
  bool lags = false;

  static ClockStretch of(const RecordHeader& header) {
    return {header.epoch, stretch_of(header.unix_ns), is_lagging(header.unix_ns)};
  }
  bool is_ordered() const { return number >= kFirstStretch && number < kUnorderedStretch; }
  bool operator==(const ClockStretch&) const = default;
};

struct Found {
  std::optional<Sequence> for_sure, in_part;
};

Found search(std::int64_t unix_ns, const std::function<void(const IsEarly&)>& go_to,
             const std::function<Bytes()>& next) {
  std::optional<Sequence> found, bisected_at;
  Sequence end;
  ClockStretch reached, bisected;
  std::int64_t in_a_row = 0;
  bool is_sure = false;  // That every write up to `found` is early.
  go_to([](const RecordHeader&) { return false; });
  for (Bytes records = next(); !records.empty(); records = next()) {
    while (const auto record = take_record(records)) {
      const RecordHeader& header = record->header;
      if (header.previous == Sequence{} && !found) {
        found = Sequence{};
        is_sure = true;
      }
      // A bisection passes only over early records of one stretch, so this is a gap.
      if (std::exchange(end, header.last()) < header.previous &&
          (ClockStretch::of(header) != reached || header.unix_ns >= unix_ns))
        is_sure = false;
      if (is_restore(*record)) continue;
      if (reaches_time(header, unix_ns)) return {is_sure ? found : std::nullopt, header.previous};
      if (header.unix_ns >= unix_ns) continue;
      is_sure |= vouches_for_earlier(header);
      found = header.last();
      in_a_row = ClockStretch::of(header) == reached ? in_a_row + 1 : 1;
      reached = ClockStretch::of(header);
    }
    const bool is_new = reached != bisected && found > bisected_at;  // A bisection may go back a little.
    if (!is_new || in_a_row < kRecordsThatShowAStretch || !reached.is_ordered()) continue;
    bisected = reached;
    bisected_at = found;
    go_to([&](const RecordHeader& header) {
      return header.epoch < reached.epoch || header.previous < found ||
             (ClockStretch::of(header) == reached && header.unix_ns < unix_ns);
    });
  }
  return {.for_sure = is_sure ? found : std::nullopt};
}

}  // namespace

bool vouches_for_earlier(const RecordHeader& header) {
  // A restore's opening is stamped by its input. A seed's, which uses no number, is marked like any record.
  // A record with no checksum has no mark.
  return header.checksum != 0 && !is_lagging(header.unix_ns) &&
         (header.count == 0 || !spans_restore(header.previous_epoch, header.epoch));
}

std::optional<Sequence> find_time(std::int64_t unix_ns, const std::function<void(const IsEarly&)>& go_to,
                                  const std::function<Bytes()>& next) {
  return search(unix_ns, go_to, next).for_sure;
}

std::optional<Sequence> find_time_in_part(std::int64_t unix_ns,
                                          const std::function<void(const IsEarly&)>& go_to,
                                          const std::function<Bytes()>& next) {
  return search(unix_ns, go_to, next).in_part;
}

}  // namespace tidecast::log
