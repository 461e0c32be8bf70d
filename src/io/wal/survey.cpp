#include "wal/survey.hpp"

#include <algorithm>
#include <ranges>

namespace tidecast::wal {
namespace {

// Whether a batch has been written at that end since it was read.
bool has_grown(const std::filesystem::path& segment, const Extent& extent) {
  SegmentReader again(segment);
  const auto batch = again.header_at(extent.used);
  return batch && (extent.batches == 0 || batch->position == extent.end) && again.records_of(*batch);
}

Extent follow_batches(SegmentReader& reader) {
  reader.set_settled(reader.label().size);
  Extent extent;
  while (const auto batch = reader.header_at(extent.used)) {
    if (extent.batches == 0) extent.start = extent.end = batch->position;
    if (batch->position != extent.end || !reader.records_of(*batch)) break;
    if (reader.has_bad_block()) extent.mendable.push_back(batch->offset);
    ++extent.batches;
    extent.used = batch->next_offset();
    extent.end = batch->end();
  }
  extent.torn =
      reader.has_trace_at(extent.used, extent.batches > 0 ? std::optional(extent.end) : std::nullopt);
  // A batch that is being written now may look damaged for a moment.
  extent.damaged = reader.is_damaged_at(extent.used) &&
                   SegmentReader(reader.path()).is_damaged_at(extent.used) &&
                   !has_grown(reader.path(), extent);
  extent.torn |= extent.damaged;
  extent.is_rest_unwritten = !extent.torn && reader.is_unwritten_from(extent.used);
  if (reader.label().is_stamped && !extent.is_rest_unwritten)
    extent.torn |= !has_grown(reader.path(), extent);
  return extent;
}

void expect_no_more(SegmentReader& reader, Extent& extent) {
  if (extent.is_rest_unwritten) return;
  const auto first_from = [&](std::uint64_t at) { return reader.first_header_in(at, reader.label().size); };
  auto later = first_from(extent.used + kBlock);
  for (; later && later->synced_offset() <= extent.used; later = first_from(later->next_offset()))
    extent.torn = true;
  if (later && !has_grown(reader.path(), extent)) {
    throw Damage(reader.path(),
                 fmt::format("the batch at byte {} is not valid, and others follow it", extent.used));
  }
}

}  // namespace

std::optional<Segment> read_start(SegmentReader& reader) {
  const auto first = reader.header_at(kBlock);
  if (!first) return std::nullopt;
  const SegmentLabel& label = reader.label();
  Segment segment{.number = label.number,
                  .size = label.size,
                  .salt = label.salt,
                  .used = label.size,
                  .start = first->position,
                  .is_used_exact = false,
                  .is_stamped = label.is_stamped != 0,
                  .may_have_noise = true};
  if (const auto filled = first->size > 0 ? first : reader.header_at(first->next_offset()))
    segment.previous = filled->previous;
  return segment;
}

Damage damaged_last_batch(const std::filesystem::path& segment, std::uint64_t offset) {
  return {segment, fmt::format("the batch at byte {} is not valid, and was not torn", offset)};
}

Extent check_segment(SegmentReader& reader) {
  Extent extent = follow_batches(reader);
  expect_no_more(reader, extent);
  return extent;
}

std::vector<std::uint64_t> segment_numbers(const std::filesystem::path& folder) {
  std::vector<std::uint64_t> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (const auto number = segment_number(entry.path())) numbers.push_back(*number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Survey survey(const std::filesystem::path& folder, std::uint64_t first_number,
              std::optional<Position> known_end, std::uint64_t end_number) {
  Survey found{.next_number = first_number};
  std::vector<std::filesystem::path> blank;
  for (const std::uint64_t number : segment_numbers(folder)) {
    if (number < first_number || number >= end_number) {
      found.unused.push_back(segment_path(folder, number));
      continue;
    }
    SegmentReader reader(segment_path(folder, number));
    const auto segment = read_start(reader);
    if (!segment) {
      blank.push_back(reader.path());
      continue;
    }
    if (!found.segments.empty() && number != found.next_number)
      throw Damage(segment_path(folder, found.next_number), "it is missing or blank, and the log goes on");
    found.segments.push_back(*segment);
    found.next_number = number + 1;
  }

  if (!found.segments.empty()) {
    SegmentReader reader(segment_path(folder, found.segments.back().number));
    Extent extent = follow_batches(reader);
    if (extent.end != known_end) expect_no_more(reader, extent);
    found.segments.back().used = extent.used;
    found.segments.back().is_used_exact = true;
    found.end = extent.end;
    found.torn = extent.torn;
    found.damaged = extent.damaged && extent.end != known_end;
    found.is_rest_unwritten = extent.is_rest_unwritten;
    found.mendable = std::move(extent.mendable);
  }
  for (const std::filesystem::path& path : blank) {
    SegmentReader reader(path);
    if (found.end != known_end) check_segment(reader);
    found.unused.push_back(path);
  }
  std::ranges::sort(found.unused);
  return found;
}

void settle_end(const Directory& folder, const Survey& log) {
  if (log.segments.empty()) return;
  const Entry last = segment_path(folder, log.segments.back().number);
  File(last, File::Mode::update).sync();
  for (const std::uint64_t offset : log.mendable) mend_batch(last, offset);
}

std::optional<Segment> oldest_in_unbroken_run(const std::filesystem::path& folder, std::uint64_t end_number) {
  const std::vector<std::uint64_t> numbers = segment_numbers(folder);
  std::optional<Segment> oldest;
  for (const std::uint64_t number : numbers | std::views::reverse) try {
      if (number >= end_number) continue;
      SegmentReader reader(segment_path(folder, number));
      const std::optional<Segment> segment = read_start(reader);
      if (oldest && (!segment || number + 1 != oldest->number)) break;
      oldest = segment;
    } catch (const Damage&) {
      break;
    }
  return oldest;
}

std::optional<std::uint64_t> first_damaged_spare(const std::filesystem::path& folder, std::uint64_t newest) {
  std::optional<std::uint64_t> damaged;
  for (const std::uint64_t number : segment_numbers(folder)) try {
      if (number <= newest) continue;
      SegmentReader reader(segment_path(folder, number));
      if (read_start(reader) && damaged) return std::nullopt;
    } catch (const Damage&) {
      damaged = damaged.value_or(number);
    }
  return damaged;
}

}  // namespace tidecast::wal
