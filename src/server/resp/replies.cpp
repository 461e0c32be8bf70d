#include "resp/replies.hpp"

#include "base/binary_frames.hpp"
#include "base/error.hpp"
#include "base/explained_words.hpp"
#include "resp/sequence_word.hpp"
#include "writes/change_decoder.hpp"

namespace tidecast::resp {
namespace {

std::string describe_misdirection(const Address& primary, table::Condition condition) {
  if (table::is_of_site(condition))
    return fmt::format("NOTLIVE {} (this site takes no write now, and applied none of this one)",
                       name(condition));
  return primary ? "NOTPRIMARY " + primary.to_string() : "NOTPRIMARY";
}

std::string describe_failure(const writes::Outcome& outcome, const WriteBatch& batch,
                             table::Condition condition, bool numbers_guards) {
  switch (outcome.status) {
    case writes::Status::guard:
      return fmt::format("GUARD {} {}{}", outcome.clause, name(outcome.reason),
                         numbers_guards ? fmt::format(" {}", batch.decided_at.value) : "");
    case writes::Status::out_of_order: return fmt::format("OUTOFORDER {}", outcome.number);
    case writes::Status::full:
      if (batch.keep_free == 0) return "FULL the table has no room for this write";
      return fmt::format("FULL the table has no room for this write, beside this user's keep_free={}%",
                         batch.keep_free);
    case writes::Status::different_body: return "ERR this ONCE number was used for a different write";
    case writes::Status::outdated:
    case writes::Status::outdated_in_doubt:
      return fmt::format("OUTDATED {} {} this name has no claim at that number", outcome.number,
                         outcome.status == writes::Status::outdated ? "unapplied" : "unknown");
    case writes::Status::too_old:
      return fmt::format("ERR this ONCE number was used, but only the last {} outcomes are kept",
                         kOnceWindow);
    case writes::Status::fenced:
    case writes::Status::fenced_in_doubt:
      return fmt::format("FENCED {} {} this name {}", outcome.number,
                         outcome.status == writes::Status::fenced ? "unapplied" : "unknown",
                         outcome.number == 0 ? "has no claim" : "is held by another claim");
    case writes::Status::needs_book: return std::string(kNeedsBookError);
    case writes::Status::layout_changed:
      return "ERR the layout of one of this write's keys changed while it was on its way, so none of it was "
             "applied";
    case writes::Status::not_primary: return describe_misdirection(batch.primary, condition);
    default: return "UNKNOWN applied wholly or not at all: reconnect and send it again with the same ONCE";
  }
}

// Takes the next of the batch's explanations. Every key in it is one that the write named, and so one that
// its login may read.
std::string explain(writes::ItemReader& items, const WriteBatch& batch) {
  const writes::Explanation explanation = items.explanation(items.number<std::uint32_t>());
  if (!items.ok()) return {};
  const auto operands = operands_of(explanation, [&](std::string_view key) {
    const layouts::Layout* const layout = batch.basis.layouts ? batch.basis.layouts->of_key(key) : nullptr;
    return layout && layout->is_active ? layout : nullptr;
  });
  std::string words;
  for (std::size_t side = 0; side < operands.size(); ++side) {
    const auto& [key, field, value] = operands[side];
    const explained::Names& names = explained::kNames[side];
    if (key) explained::append(words, names.key, *key);
    if (!field.empty()) explained::append(words, names.field, field);
    if (!value) continue;
    if (value->type == layouts::Type::integer) {
      explained::append(words, names.number, std::to_string(value->number));
    } else {
      explained::append(words, value->type == layouts::Type::text ? names.text : names.bytes, value->bytes);
    }
  }
  return words;
}

}  // namespace

void Replies::append_sum(ByteQueue& queue, std::size_t reply_bytes, std::uint32_t tag) {
  if (reply_bytes == 0) return;
  const std::uint32_t crc = message_crc(queue.view().substr(queue.size() - reply_bytes));
  queue.commit(put_reply_sum(queue.reserve(kReplySumBytes), crc, tag));
}

void Replies::end_summed_reply(std::uint32_t crc) {
  require(awaited() == 0, "a reply in pieces follows all answers");
  if (tag_) ready_.commit(put_reply_sum(ready_.reserve(kReplySumBytes), crc, *tag_));
}

void Replies::keep_place(Form form, std::span<const std::uint16_t> parts) {
  if (held_.size() > marked_bytes_ || form.elements > 0 || form.question > 0 || tag_ != tag_to_keep_ ||
      is_binary_ != keeps_binary_) {
    marks_.append(to_text(bytes_of(
        Mark{asked_, held_.size() - marked_bytes_, form, tag_.value_or(0), has_sums(), is_binary_})));
    keeps_binary_ = is_binary_;
    if (!parts.empty()) marks_.append(to_text(std::as_bytes(parts)));
    marked_bytes_ = held_.size();
  }
  ++asked_;
  if (tag_) tag_to_keep_ = *tag_ + 1;
}

std::size_t Replies::deliver(const WriteBatch& batch, const table::View& table) {
  require(batch.outcomes.size() == batch.count, "a batch is answered with one outcome for each request");
  Encoder out(ready_, resp3);
  std::size_t failed_guards = 0;
  writes::ItemReader explanations(batch.explanations);
  for (std::size_t at = 0; at < batch.count; ++at) {
    const writes::Outcome& outcome = batch.outcomes[at];
    const Form form = reach_next_place();
    if (fills_binary_ && outcome.status == writes::Status::done) {
      at += put_run(std::span(batch.outcomes).subspan(at)) - 1;
      continue;
    }
    const std::size_t before = ready_.size();
    if (outcome.status != writes::Status::done) {
      if (outcome.status == writes::Status::guard) {
        ++failed_guards;
        if (form.question == 0) last_guarded_ = std::max(last_guarded_, batch.decided_at.value);
      }
      if (!is_internal(outcome.status) && form.is_probe == 0)
        out.error(describe_failure(outcome, batch, table.header().condition, numbers_guards) +
                  (explains && outcome.is_explained ? explain(explanations, batch) : ""));
    } else {
      if (form.question == 0) last_written_ = std::max(last_written_, outcome.number);
      form.elements > 0 ? encode_parts(form, outcome, out) : encode_applied(outcome, out);
    }
    if (tag_to_fill_) append_sum(ready_, ready_.size() - before, (*tag_to_fill_)++);
    if (form.elements > 0) marks_.consume(form.elements * sizeof(std::uint16_t));
  }
  last_outcome_ = batch.outcomes.back();
  if (awaited() == 0) release_held(held_.size());
  return failed_guards;
}

// For the first outcome, whose place has been reached, and all that follow from it. Returns their count.
std::size_t Replies::put_run(std::span<const writes::Outcome> outcomes) {
  const std::uint64_t first = outcomes[0].number;
  const std::uint16_t skipped = outcomes[0].skipped;
  const auto most = std::min<std::uint64_t>({outcomes.size(), next_marked() - answered_ + 1, UINT16_MAX});
  std::size_t count = 1;
  while (count < most && outcomes[count].status == writes::Status::done &&
         outcomes[count].number == first + count && outcomes[count].skipped == skipped)
    ++count;
  binary::Run run{.count = static_cast<std::uint16_t>(count), .first = first, .skipped = skipped};
  run.check = run.check_for(*tag_to_fill_);
  ready_.append(to_text(bytes_of(run)));
  *tag_to_fill_ += run.count;
  answered_ += run.count - 1;
  last_written_ = std::max(last_written_, first + run.count - 1);
  return run.count;
}

std::uint64_t Replies::next_marked() const {
  return marks_.empty() ? asked_ : load<Mark>(to_bytes(marks_.view()).data()).request;
}

void Replies::encode_applied(const writes::Outcome& outcome, Encoder out) const {
  if (outcome.skipped == 0) return out.integer(outcome.number);
  out.array(2);
  out.integer(outcome.number);
  out.integer(outcome.skipped);
}

void Replies::encode_parts(Form form, const writes::Outcome& outcome, Encoder out) const {
  out.array(form.elements);
  Bytes parts = to_bytes(marks_.view()).first(form.elements * sizeof(std::uint16_t));
  while (const auto part = take<std::uint16_t>(parts))
    *part == 0 ? out.status("OK") : encode_applied(outcome, out);
}

Replies::Form Replies::reach_next_place() {
  const std::uint64_t request = answered_++;
  if (marks_.empty()) return {};
  const auto mark = load<Mark>(to_bytes(marks_.view()).data());
  if (mark.request != request) return {};
  marks_.consume(sizeof mark);
  release_held(mark.held_before);
  marked_bytes_ -= mark.held_before;
  if (mark.has_tag) tag_to_fill_ = mark.tag;
  fills_binary_ = mark.is_binary != 0;
  return mark.form;
}

void Replies::release_held(std::size_t bytes) {
  ready_.append(held_.view().substr(0, bytes));
  held_.consume(bytes);
}

void Replies::trim() {
  ready_.trim();
  held_.trim();
  marks_.trim();
}

}  // namespace tidecast::resp
