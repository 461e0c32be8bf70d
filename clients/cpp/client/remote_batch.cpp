#include "client/remote_batch.hpp"

#include <algorithm>

#include "base/resp_framing.hpp"
#include "layouts/field_reader.hpp"

namespace tidecast::client {
namespace {

// A command costs a node as much as several keys do, so neighbours share one. More would meet more writes,
// and leave each less of the node's turn. See journal/reads-in-batches.md.
constexpr std::size_t kRangesInCommand = 32;
// The node works on these while the rest are encoded.
constexpr std::size_t kBytesInSend = 4096;

const char* objection_to(Reader::Ranges ranges) {
  if (layouts::has_too_many(ranges)) return "too_many_keys";
  const auto is_long = [](const Range& range) { return range.key.size() > kMaxKeyBytes; };
  return std::ranges::any_of(ranges, is_long) ? "key_too_long" : nullptr;
}

// Otherwise it is true of the node, or of the command's number.
bool may_be_for_one_key(const Reading& refusal) {
  if (refusal.refusal == Refusal::invalid) return true;
  return refusal.reason == "busy" || refusal.reason == "damaged" || refusal.reason == kImporting;
}

void sort_falling(std::vector<SequenceNumber>& numbers) {
  std::ranges::sort(numbers, std::greater(), whole);
  numbers.erase(std::ranges::unique(numbers, {}, whole).begin(), numbers.end());
  while (!numbers.empty() && numbers.back() == 0) numbers.pop_back();
}

}  // namespace

bool RemoteBatch::begin(std::uint64_t book, std::span<const std::uint64_t> carried,
                        std::span<const Query> queries) {
  queries_ = queries;
  carried_.clear();
  for (const std::uint64_t number : carried) carried_.push_back(to_send(book, {number, book}));
  sort_falling(carried_);
  lost_.clear();
  open_.clear();
  copies_.clear();
  bytes_ = 0;
  readings_.assign(queries.size(), kUnreachable);
  std::uint32_t values = 0;
  for (std::uint32_t at = 0; at < queries.size(); ++at) {
    if (const char* const objection = objection_to(queries[at].ranges)) {
      readings_[at] = {.refusal = Refusal::invalid, .reason = objection};
    } else {
      open_.push_back({at, values, to_send(book, queries[at].after)});
      values += queries[at].ranges.size();
    }
  }
  values_.resize(values);
  return !open_.empty();
}

SequenceNumber RemoteBatch::least_for(const Open& open) const {
  return carried_.empty() ? open.passed : std::ranges::max(open.passed, carried_.front(), {}, whole);
}

void RemoteBatch::queue(Connection& connection) {
  for (Open& open : open_) open.is_due = true;
  queue_due(connection, true);
}

// A command asks for the highest number that its queries need. Each other number gets one check, after them
// all, since it may be discarded at any time until then.
void RemoteBatch::queue_due(Connection& connection, bool may_share) {
  commands_.clear();
  checks_.clear();
  bool checks_highest = false;
  for (std::size_t at = 0; at < open_.size(); ++at) {
    const Open& open = open_[at];
    if (!open.is_due) continue;
    const SequenceNumber after = least_for(open);
    if (whole(after) != whole(open.passed) && open.passed != 0) checks_.push_back(open.passed);
    checks_highest |= !carried_.empty() && whole(after) != whole(carried_.front());
    const std::size_t ranges = ranges_of(open).size();
    Command* const last = commands_.empty() ? nullptr : &commands_.back();
    if (may_share && last && last->end == at && whole(last->after) == whole(after) &&
        last->ranges + ranges <= kRangesInCommand) {
      ++last->end;
      last->ranges += ranges;
    } else {
      commands_.push_back({at, at + 1, ranges, after});
    }
  }
  if (!carried_.empty())
    checks_.insert(checks_.end(), carried_.begin() + (checks_highest ? 0 : 1), carried_.end());
  sort_falling(checks_);

  std::size_t unsent = 0;
  const auto put = [&](const Command& command) {
    encode(command);
    connection.queue_encoded(text_);
    unsent += text_.size();
    if (unsent < kBytesInSend) return;
    connection.send();
    unsent = 0;
  };
  std::ranges::for_each(commands_, put);
  for (const SequenceNumber number : checks_) put({.after = number});
  connection.send();
}

void RemoteBatch::encode(const Command& command) {
  std::size_t size = 0;
  const auto room = [&](std::size_t bytes) {
    return room_in(text_, size, bytes + 3 * kMostRespFraming + 2 * kMostRespDigits);
  };
  text_.clear();
  append_count(text_, 2 + 3 * command.ranges);
  append_word(text_, "READRANGEAFTER");
  append_sequence(text_, command.after);
  size = text_.size();
  for (const Open& open : std::span(open_).first(command.end).subspan(command.first)) {
    for (const auto& [key, offset, length] : ranges_of(open)) {
      char* const at = room(key.size());
      size += put_resp_digits(put_resp_digits(put_resp_bulk(at, key), offset), length) - at;
    }
  }
  text_.resize(size);
}

bool RemoteBatch::hear(Connection& connection, const OnSilence& on_silence) {
  for (bool is_whole = false; !is_whole;) {
    is_whole = true;
    for (const Command& command : commands_) is_whole &= take_reply(command, connection.receive(on_silence));
    for (const SequenceNumber number : checks_) take_check(number, connection.receive(on_silence));
    if (!is_whole) queue_due(connection, false);
  }
  return std::ranges::any_of(open_,
                             [](const Open& open) { return open.answer || is_lost_number(open.answer); });
}

bool RemoteBatch::take_reply(const Command& command, const Reply& reply) {
  const std::span<Open> own = std::span(open_).first(command.end).subspan(command.first);
  if (reply.is_error()) {
    const Reading refusal = keep_refusal(reply);
    const bool is_due = own.size() > 1 && may_be_for_one_key(refusal);
    for (Open& open : own) {
      refuse(open, is_due ? kUnreachable : refusal, command.after);
      open.is_due = is_due;
    }
    return !is_due;
  }
  const std::uint64_t sequence = reply.number_at(0);
  const auto [size, age_us] = split_age(reply, 1 + command.ranges);
  if (sequence < command.after || size != 1 + command.ranges) malformed();
  std::size_t item = 1;
  for (Open& open : own) {
    const auto values = std::span(values_).subspan(open.first_value, ranges_of(open).size());
    for (std::optional<std::string_view>& value : values) {
      const std::optional<std::string_view>& given = reply.items[item];
      if (given && reply.item_types[item] != Reply::Type::bulk) malformed();
      value = given ? std::optional(keep(*given)) : std::nullopt;
      ++item;
    }
    open.answer = {.age_us = age_us, .sequence = sequence, .values = values};
    open.is_due = false;
  }
  return true;
}

void RemoteBatch::take_check(SequenceNumber number, const Reply& reply) {
  if (!reply.is_error() && reply.type != Reply::Type::array) malformed();
  if (!reply.is_error()) return;
  const Reading refusal = keep_refusal(reply);
  const bool is_carried = std::ranges::count(carried_, whole(number), whole) > 0;
  for (Open& open : open_) {
    if (open.answer && (is_carried || whole(open.passed) == whole(number))) refuse(open, refusal, number);
  }
}

Reading RemoteBatch::keep_refusal(const Reply& reply) try {
  std::string reason;
  Reading refusal = to_refusal(reply, reason);
  reason = std::string(refusal.reason) + '\0';  // C may expect a zero.
  refusal.reason = keep(reason).substr(0, reason.size() - 1);
  return refusal;
} catch (const Forbidden&) {
  return kForbidden;
}

void RemoteBatch::refuse(Open& open, const Reading& refusal, SequenceNumber number) const {
  open.answer = refusal;
  open.about = std::ranges::count(carried_, whole(number), whole) > 0 ? number.value : 0;
}

std::string_view RemoteBatch::keep(std::string_view bytes) {
  if (bytes.empty()) return "";
  bytes_ += bytes.size();
  if (bytes_ > kMostBytes)
    throw std::length_error(fmt::format("a batch may read {} MiB at most", kMostBytes >> 20));
  auto* const copy = reinterpret_cast<char*>(copies_.take(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

Reading RemoteBatch::accept(std::uint64_t book) {
  std::optional<Reading> lag;
  std::uint64_t highest = 0, oldest_us = 0;
  std::erase_if(open_, [&](Open& open) {
    Reading& answer = open.answer;
    answer.sequence.book = book;
    highest = std::max(highest, answer.sequence.value);
    oldest_us = std::max(oldest_us, answer.age_us);
    // What the live site says matters more.
    if (!is_not_live(answer.reason)) readings_[open.query] = answer;
    if (answer) [[likely]]
      return true;
    if (is_lost_number(answer) && open.about != 0 && std::ranges::count(lost_, open.about) == 0)
      lost_.push_back(open.about);
    if (is_lag(answer) && !lag) lag = answer;
    return !is_lag(answer) && answer.reason != kForbidden.reason;
  });
  if (open_.empty()) return {.age_us = oldest_us};
  // So the numbers still rise after a node has stalled in the middle of a batch.
  carried_.push_back(to_send(book, {highest, book}));
  sort_falling(carried_);
  if (!lag) throw Forbidden("a query is forbidden");
  return *lag;
}

std::span<const Reading> RemoteBatch::end(const Reading& last) {
  for (const Open& open : open_) {
    if (readings_[open.query].reason == kUnreachable.reason) readings_[open.query] = last;
  }
  return readings_;
}

}  // namespace tidecast::client
