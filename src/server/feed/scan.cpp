#include "feed/scan.hpp"

#include "base/error.hpp"
#include "feed/packer.hpp"
#include "layouts/layouts.hpp"
#include "table/import_marker.hpp"
#include "writes/change_decoder.hpp"

namespace tidecast::feed {
namespace {

void check_kept(const log::RecordHeader& header, Sequence cursor) {
  if (!header.discards() || cursor <= header.previous || cursor >= header.last()) return;
  fail(
      "DISCARDED {0} is the last number before {1} that was kept: a power cut, a promotion, a restore or a "
      "recovery gave up the writes after it, so start again from a snapshot",
      header.previous.value, cursor.value);
}

// Voters that start from old copies of their folders give out numbers again, but not at the same times.
void vouch_for(Place& place, std::int64_t unix_us) {
  if (place.unix_us != 0 && unix_us != 0 && place.unix_us != unix_us) {
    fail(
        "OTHERHISTORY {} is another write here than the one that this cursor was given for: the voters have "
        "gone back to old copies of their folders. See \"Old copies of folders\" in guide/backup.md",
        place.after.value);
  }
  place.move_to(place.after, unix_us);
  place.is_sure = true;
}

// A reply that ends inside a record leaves the next to find its place, which in a larger one takes an index.
constexpr std::size_t kMostUnindexedBytes = 64 * 1024;

// Both of these return false if the output was full before the record's end.
[[gnu::flatten]] bool pack_all(const log::Record& record, Place& place, Output& output) {
  struct {
    void on_change(const writes::Change& change) {
      if (next <= after || change.names_client()) return;
      if (!packer.add(next, unix_us, packed_from(change), to_bytes(change.key), change.bytes)) refused = next;
    }
    void on_user(std::string_view /*user*/) {}
    void on_once(const writes::Once& /*once*/) {}
    void on_write_end(std::size_t /*end*/) { next = next.next(); }

    Packer packer;
    std::int64_t unix_us;
    Sequence after, next;
    std::optional<Sequence> refused;
  } handler{Packer(output), record.header.unix_ns / 1000, place.after, record.header.first()};

  writes::ChangeDecoder decoder(record.body);
  while (handler.next <= record.header.last()) {
    if (!decoder.take_item(handler)) fail_as_malformed(record.header);
    if (handler.refused) {
      if (*handler.refused > record.header.first()) place.move_to(*handler.refused - 1, handler.unix_us);
      return false;
    }
  }
  if (!decoder.is_done()) fail_as_malformed(record.header);
  return true;
}

bool pack(Page& page, const Page::Entry& entry, const Filter& filter, Place& place, Output& output) {
  const log::RecordHeader& header = entry.record.header;
  if (header.kind != log::RecordKind::writes) return true;
  if (!filter.selects() && header.size <= kMostUnindexedBytes) return pack_all(entry.record, place, output);
  page.decode();
  const auto changes = page.changes().first(entry.changes_end);
  const auto heads = page.heads().first(entry.changes_end);
  const auto unseen = std::ranges::lower_bound(changes.subspan(entry.first_change),
                                               place.after - header.previous, {}, &Page::Change::write);
  Packer packer(output);
  const std::int64_t unix_us = header.unix_ns / 1000;
  for (std::size_t at = unseen - changes.begin(); (at = filter.find(heads, at)) < heads.size(); ++at) {
    const Page::Change& change = changes[at];
    PackedChange packed = change.packed;
    const Bytes key = page.bytes().subspan(change.key_at, packed.key_size);
    if (!filter.admits(to_text(key), packed)) continue;
    const Sequence sequence = header.first() + change.write;
    if (!packer.add(sequence, unix_us, packed, key, page.bytes().subspan(change.bytes_at, packed.size))) {
      if (sequence > header.first()) place.move_to(sequence - 1, unix_us);
      return false;
    }
  }
  return true;
}

bool give(Page& page, const Page::Entry& entry, const Filter& filter, Place& place, Output& output) {
  if (!filter.is_raw()) return pack(page, entry, filter, place, output);
  const Bytes record = page.bytes().subspan(entry.position - page.start().position, entry.record.header.size);
  copy_bytes(record, {output.extend(record.size()), record.size()});
  return true;
}

bool give_without(const std::set<Sequence>& left_out, const Page::Entry& entry, const Filter& filter,
                  Place& place, Output& output) {
  Buffer record = writes::leave_out(entry.record, left_out);
  if (record.size() > log::kMaxRecordBytes) fail_as_gone(entry.record.header.last().next());
  Page page(entry.position, std::move(record));
  return give(page, page.entries().front(), filter, place, output);
}

}  // namespace

Filter::Filter(std::vector<std::string> prefixes, bool imports)
    : prefixes_(std::move(prefixes)),
      imports_(imports),
      is_open_(prefixes_.empty() || std::ranges::any_of(prefixes_, &std::string::empty)) {
  require(prefixes_.size() <= kMaxPrefixes, "a request has been checked");
  const auto add = [&](std::string_view prefix) {
    const bool is_long = prefix.size() >= sizeof(Head);
    patterns_.push_back({is_long ? ~Head{} : (Head{1} << 8 * prefix.size()) - 1, head_of(prefix)});
  };
  if (is_open_) add("");
  std::ranges::for_each(watched(), add);
}

std::vector<std::string_view> Filter::watched() const {
  std::vector<std::string_view> all(prefixes_.begin(), prefixes_.end());
  if (imports_) all.insert(all.end(), {table::kImportKey, layouts::kLayoutsKey});
  return all;
}

std::size_t Filter::find(std::span<const Head> heads, std::size_t from) const {
  for (; from < heads.size(); ++from) {
    for (const Pattern& pattern : patterns_) {
      if ((heads[from] & pattern.mask) == pattern.head) return from;
    }
  }
  return from;
}

bool Filter::judge(std::string_view key, PackedChange& change) const {
  if (std::ranges::any_of(prefixes_, [&](const std::string& prefix) { return key.starts_with(prefix); }))
    return true;
  if (imports_ && key == layouts::kLayoutsKey) return true;
  if (!imports_ || key != table::kImportKey || change.offset >= table::kUnfinished.size()) return false;
  change.size = std::min<std::uint32_t>(change.size, table::kUnfinished.size() - change.offset);
  return true;
}

void scan(Page& page, const std::set<Sequence>& left_out, const Filter& filter, Place& place,
          Output& output) {
  require(page.start().sequence <= place.after, "a page leaves out no write of its consumer's");
  if (!place.spot || place.spot->position < page.start().position) place.spot = page.start();
  if (!place.is_sure && place.spot->sequence == place.after) vouch_for(place, place.spot->unix_us);

  const auto entries = page.entries();
  const auto next = std::ranges::lower_bound(entries, place.spot->position, {}, &Page::Entry::position);
  for (const Page::Entry& entry : std::span(next, entries.end())) {
    const log::RecordHeader& header = entry.record.header;
    if (output.is_full()) return;
    check_kept(header, place.after);
    Spot end = *place.spot;
    end.pass(header);
    if (!place.is_sure && end.sequence >= place.after) vouch_for(place, end.unix_us);
    if (header.last() > place.after || header.previous == place.after) {
      const bool has_misfit = left_out.upper_bound(header.previous) != left_out.upper_bound(header.last());
      if (!(has_misfit ? give_without(left_out, entry, filter, place, output)
                       : give(page, entry, filter, place, output)))
        return;
      place.move_to(end.sequence, end.unix_us);
    }
    place.spot = end;
  }
}

}  // namespace tidecast::feed
