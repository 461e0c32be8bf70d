#include "resp/shown_layouts.hpp"

#include "base/feed_format.hpp"
#include "layouts/written_range.hpp"

namespace tidecast::resp {
namespace {

bool has_keys_under(const KeyPattern& pattern, std::string_view prefix) {
  for (const KeyPattern::Part& part : pattern.parts()) {
    const bool is_literal = part.kind == KeyPattern::Kind::literal;
    if (&part == &pattern.parts().back() || prefix.find(':') == std::string_view::npos)
      return !is_literal || part.literal.starts_with(prefix);
    if (const std::string_view own = KeyPattern::take_part(prefix, false); is_literal && own != part.literal)
      break;
  }
  return false;
}

}  // namespace

bool shows(const Scope& scope, const KeyPattern& pattern) {
  const auto reaches = [&](std::string_view grant) {
    return grant.ends_with('*') ? has_keys_under(pattern, grant.substr(0, grant.size() - 1))
                                : pattern.matches(grant);
  };
  return !hides_layouts(scope) || std::ranges::any_of(scope.readable, reaches) ||
         std::ranges::any_of(scope.writable, reaches);
}

layouts::Layouts shown_to(const Scope& scope, const layouts::Layouts& all) {
  return all.only([&](const layouts::Layout& layout) { return shows(scope, layout.pattern()); });
}

std::string shown_change(const Scope& scope, bool is_put, std::string_view bytes) {
  return is_put ? shown_to(scope, *layouts::decode(bytes)).entry() : "";
}

Bytes shown_writes(const Scope& scope, Bytes packed, Buffer& room) {
  if (!hides_layouts(scope) || to_text(packed).find(layouts::kLayoutsKey) == std::string_view::npos)
    return packed;
  room.clear();
  while (std::optional write = take<PackedWrite>(packed)) {
    const std::size_t start = room.size();
    room.resize(start + sizeof *write);
    for (std::size_t left = write->changes; left > 0; --left) {
      PackedChange change = take<PackedChange>(packed).value();
      const std::string_view key = to_text(packed.first(change.key_size));
      std::string_view bytes = to_text(packed.subspan(change.key_size, change.size));
      packed = packed.subspan(change.key_size + change.size);
      std::string shown;
      if (key == layouts::kLayoutsKey)
        bytes = shown = shown_change(scope, change.kind == PackedChange::put, bytes);
      change.size = bytes.size();
      for (const Bytes piece : {Bytes(bytes_of(change)), to_bytes(key), to_bytes(bytes)}) append(room, piece);
    }
    write->size = room.size() - start - sizeof *write;
    store_at(&room[start], *write);
  }
  return room;
}

std::optional<std::size_t> ShownEntry::ask_for_version(std::span<Range> ranges) {
  std::optional<std::size_t> found;
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    if (ranges[at].key != layouts::kLayoutsKey || layouts::is_written_range(ranges[at])) continue;
    ranges[at] = layouts::kVersionRange;
    found = at;
  }
  return found;
}

void ShownEntry::put_in(Reading& reading, Reader::Ranges ranges, std::size_t most, Values& room) const {
  room.assign(reading.values.begin(), reading.values.end());
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    if (ranges[at].key != layouts::kLayoutsKey || layouts::is_written_range(ranges[at]) || !room[at])
      continue;
    room[at] = std::string_view(entry).substr(std::min<std::size_t>(ranges[at].offset, entry.size()),
                                              std::min<std::size_t>(ranges[at].size, most));
  }
  reading.values = room;
}

const std::shared_ptr<const ShownEntry>& ShownEntries::of(const Scope& scope,
                                                          const layouts::FieldReader& stored) {
  OfUser& known = users_[scope.user];
  if (!known.shown || known.shown->version != stored.version() || known.scope != scope) {
    known = {scope, std::make_shared<const ShownEntry>(
                        ShownEntry{stored.version(), shown_to(scope, stored.layouts()).entry()})};
  }
  return known.shown;
}

}  // namespace tidecast::resp
