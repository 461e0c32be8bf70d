#include "client/remote_reads.hpp"

#include <algorithm>

#include "groups/page_end.hpp"

namespace tidecast::client {
namespace {

void begin(RemoteReads::Scratch& scratch, std::string_view verb, std::size_t arguments) {
  scratch.starts.push_back(scratch.command.size());
  append_count(scratch.command, 1 + arguments);
  append_word(scratch.command, verb);
}

void append_checks(RemoteReads::Scratch& scratch) {
  for (const SequenceNumber number : std::span(scratch.numbers).subspan(1)) {
    begin(scratch, "READRANGEAFTER", 1);
    append_sequence(scratch.command, number);
  }
}

// After its number, a read has a value or nil for each key. A listing has a cursor and a find a number, and
// then strings.
void require_shape(const Reply& reply, std::size_t size, const RemoteReads::Scratch& scratch) {
  const std::optional<std::size_t> keys = scratch.keys;
  if (keys && size != 1 + *keys) malformed();
  if (!keys && scratch.pattern.empty() && reply.items.size() > 1 &&
      reply.item_types[1] == Reply::Type::bulk) {
    if (!parse_list_cursor(reply.items[1].value_or("")).value_or(0)) malformed();
  } else if (!keys) {
    std::ignore = reply.number_at(1);
  }
  for (const Reply::Type type : std::span(reply.item_types).first(size).subspan(keys ? 1 : 2)) {
    if (type != Reply::Type::bulk && !(keys && type == Reply::Type::nil)) malformed();
  }
}

// Copies the reply, since another thread may use its connection next.
Reading to_reading(const Reply& reply, RemoteReads::Scratch& scratch, std::string& reason) {
  if (reply.is_error()) return to_refusal(reply, reason);
  const std::uint64_t sequence = reply.number_at(0);
  if (sequence < scratch.numbers.front()) malformed();
  const auto [size, age_us] = split_age(reply, 1 + scratch.keys.value_or(1));
  require_shape(reply, size, scratch);
  if (!scratch.pattern.empty() && (size % 2 != 0 || (reply.number_at(1) != 0 && size == 2))) malformed();
  const auto items = std::span(reply.items).first(size).subspan(1);
  return {.age_us = age_us, .sequence = sequence, .values = scratch.values.copy(items)};
}

}  // namespace

void RemoteReads::expect(Scratch& scratch, Least least, std::optional<std::size_t> keys) const {
  scratch.command.clear();
  scratch.starts.clear();
  scratch.keys = keys;
  scratch.pattern.clear();
  scratch.batch = nullptr;
  std::vector<SequenceNumber>& numbers = scratch.numbers;
  numbers.assign(1, to_send(book(), least.passed));
  for (const std::uint64_t number : least.carried) numbers.push_back(to_send(book(), {number, book()}));
  std::ranges::sort(numbers, std::greater(), whole);
  numbers.erase(std::ranges::unique(numbers, {}, whole).begin(), numbers.end());
  while (numbers.size() > 1 && numbers.back() == 0) numbers.pop_back();
}

Reading RemoteReads::read_after(Scratch& scratch, Least least, Reader::Keys keys) {
  if (keys.empty()) return read_ranges_after(scratch, least, {});
  expect(scratch, least, keys.size());
  begin(scratch, "READAFTER", 1 + keys.size());
  append_sequence(scratch.command, scratch.numbers.front());
  for (const std::string_view key : keys) append_word(scratch.command, key);
  append_checks(scratch);
  return ask_any(scratch);
}

Reading RemoteReads::read_ranges_after(Scratch& scratch, Least least, Reader::Ranges ranges) {
  expect(scratch, least, ranges.size());
  begin(scratch, "READRANGEAFTER", 1 + 3 * ranges.size());
  append_sequence(scratch.command, scratch.numbers.front());
  for (const Range& range : ranges) {
    append_word(scratch.command, range.key);
    append_number(scratch.command, range.offset);
    append_number(scratch.command, range.size);
  }
  append_checks(scratch);
  return ask_any(scratch);
}

// It has no key that its user is sure to be allowed, so each check asks for the page again.
Listing RemoteReads::list(Scratch& scratch, Least least, std::string_view prefix, ListCursor cursor) {
  expect(scratch, least, std::nullopt);
  for (const SequenceNumber number : scratch.numbers) {
    begin(scratch, "LIST", 3);
    append_word(scratch.command, prefix);
    append_word(scratch.command, to_word(cursor));
    append_sequence(scratch.command, number);
  }
  Listing page{ask_any(scratch), cursor};
  if (!page) return page;
  page.cursor = parse_list_cursor(page.values.front().value_or("")).value_or(cursor);
  page.values = page.values.subspan(1);
  return page;
}

GroupPage RemoteReads::find(Scratch& scratch, Least least, std::string_view pattern, Reader::Keys parts,
                            std::string_view cursor) {
  expect(scratch, least, std::nullopt);
  scratch.pattern = pattern;
  const auto from = groups::PageEnd::of(cursor);
  const bool has_page = from.key != cursor;
  begin(scratch, "FIND", (has_page ? 7 : 5) + parts.size());
  if (has_page) {
    append_word(scratch.command, "PAGE");
    append_sequence(scratch.command, from.sequence);
  }
  append_word(scratch.command, "AFTER");
  append_sequence(scratch.command, scratch.numbers.front());
  for (const std::string_view word : {std::string_view("FROM"), from.key, pattern})
    append_word(scratch.command, word);
  for (const std::string_view part : parts) append_word(scratch.command, part);
  append_checks(scratch);

  std::string own_cursor(cursor);  // The caller's may lie in the last page.
  GroupPage page{ask_any(scratch)};
  const std::size_t count = page.values.size() / 2;
  if (page) {
    const bool has_more = count > 0 && parse_number(page.values.front().value_or("")) != 0;
    own_cursor =
        has_more ? groups::PageEnd{page.values[2 * count - 1].value_or(""), page.sequence}.to_cursor() : "";
  }
  const std::size_t value_bytes = count * sizeof(ResultBlock::Value);
  const auto keys = scratch.found_keys.make<std::string_view>(count, value_bytes + own_cursor.size());
  char* const room = ResultBlock::room_after(keys);
  cursor = {room + value_bytes, own_cursor.copy(room + value_bytes, own_cursor.size())};
  if (!page) return {page, {}, cursor};
  auto* const values = reinterpret_cast<ResultBlock::Value*>(room);
  for (std::size_t at = 0; at < count; ++at) {
    keys[at] = page.values[1 + 2 * at].value_or("");
    std::construct_at(values + at, page.values[2 + 2 * at]);
  }
  page.values = {values, count};
  return {page, keys, cursor};
}

std::span<const Reading> RemoteReads::read_batch(Scratch& scratch, RemoteBatch& batch,
                                                 std::span<const std::uint64_t> carried,
                                                 std::span<const Query> queries) {
  expect(scratch, {}, std::nullopt);
  scratch.batch = &batch;
  if (!batch.begin(book(), carried, queries)) return batch.end({});
  try {
    return batch.end(ask_any(scratch));
  } catch (const Forbidden&) {
    return batch.end(RemoteBatch::kForbidden);
  }
}

void RemoteReads::queue(Connection& connection, Scratch& scratch) {
  if (scratch.batch) return scratch.batch->queue(connection);
  for (std::size_t at = 0; at < scratch.starts.size(); ++at) {
    const std::size_t end = at + 1 < scratch.starts.size() ? scratch.starts[at + 1] : scratch.command.size();
    connection.queue_encoded(std::string_view(scratch.command).substr(0, end).substr(scratch.starts[at]));
  }
}

Reading RemoteReads::hear(Connection& connection, Scratch& scratch, std::string& reason,
                          const std::function<void()>& admit, const OnSilence& on_silence) const {
  if (scratch.batch) {
    if (scratch.batch->hear(connection, on_silence)) admit();
    return scratch.batch->accept(book());
  }
  Reading reading = to_reading(connection.receive(on_silence), scratch, reason);
  const bool is_result = reading || reading.refusal == Refusal::discarded;
  scratch.refused = scratch.numbers.front();
  for (const SequenceNumber number : std::span(scratch.numbers).subspan(1)) {
    const Reply& check = connection.receive(on_silence);
    if (!check.is_error() && check.type != Reply::Type::array) malformed();
    if (!reading || !check.is_error()) continue;
    reading = to_refusal(check, reason);
    scratch.refused = number;
  }
  if (is_result) admit();
  reading.sequence.book = book();
  return reading;
}

}  // namespace tidecast::client
