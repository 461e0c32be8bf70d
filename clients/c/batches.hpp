// A batch as C has it: queries in, and answers into the caller's buffer.
#pragma once

#include "translation.hpp"

namespace tidecast::translation {

// Lays out the answers, and behind them whatever they point to. It counts what does not fit.
class Answers {
 public:
  Answers(void* to, std::size_t room, std::size_t count) : to_(static_cast<char*>(to)), room_(room) {
    check_batch_size(count);
    if (room < count * TIDECAST_LEAST_ROOM ||
        reinterpret_cast<std::uintptr_t>(to) % alignof(tidecast_answer) != 0)
      throw std::invalid_argument("a batch needs an aligned buffer with TIDECAST_LEAST_ROOM for each query");
    given(to_, room);
    used_ = needed_ = count * TIDECAST_LEAST_ROOM;
    reasons_ = to_ + count * sizeof(tidecast_answer);
  }

  template <class Result>
  std::int64_t put(std::span<const Result> readings) {
    auto* answer = reinterpret_cast<tidecast_answer*>(to_);
    for (const Result& reading : readings) put(reading, items_of(reading), *answer++);
    return static_cast<std::int64_t>(needed_);
  }

 private:
  static constexpr std::size_t kReasonBytes = TIDECAST_LEAST_ROOM - sizeof(tidecast_answer);

  static auto items_of(const Reading& reading) { return reading.values; }
  static auto items_of(const FieldReading& reading) { return reading.fields; }
  static tidecast_value to_value(const std::optional<std::string_view>& bytes) {
    return {nullptr, bytes ? TIDECAST_BYTES : TIDECAST_MISSING, 0, to_c(bytes)};
  }
  static tidecast_value to_value(const FieldValue& field) {
    return {nullptr, static_cast<std::uint64_t>(field.type), field.number,
            field.type >= FieldValue::Type::text ? to_c(field.data) : tidecast_bytes{}};
  }

  void put(const Reading& reading, const auto& items, tidecast_answer& answer) {
    if (!reading) [[unlikely]]
      return refuse(reading, answer);
    std::size_t size = items.size() * sizeof(tidecast_value);
    for (const auto& item : items) size += to_value(item).data.size;
    size = (size + alignof(tidecast_value) - 1) / alignof(tidecast_value) * alignof(tidecast_value);
    needed_ += size;
    if (size > room_ - used_) [[unlikely]]
      return refuse({.refusal = Refusal::invalid, .reason = "buffer_full"}, answer);

    auto* value = reinterpret_cast<tidecast_value*>(to_ + std::exchange(used_, used_ + size));
    answer = {TIDECAST_SERVED, to_c(reading.sequence), reading.age_us, "", value, items.size()};
    char* bytes = reinterpret_cast<char*>(value + items.size());
    for (const auto& item : items) {
      *value = to_value(item);
      if (value->type >= TIDECAST_TEXT) {
        const tidecast_bytes from = value->data;
        value->data.data = std::exchange(bytes, std::copy_n(from.data, from.size, bytes));
      }
      ++value;
    }
  }

  void refuse(const Reading& reading, tidecast_answer& answer) {
    char* const reason = std::exchange(reasons_, reasons_ + kReasonBytes);
    reason[reading.reason.copy(reason, kReasonBytes - 1)] = '\0';
    answer = {static_cast<std::uint64_t>(reading.refusal), to_c(reading.sequence), reading.age_us, reason};
  }

  char* to_;
  std::size_t room_, used_ = 0, needed_ = 0;
  char* reasons_ = nullptr;
};

// Both take anything that has the C++ call, and `arguments` is only for their use.
std::int64_t read_batch(auto& source, Results& arguments, std::span<const tidecast_query> asked, void* to,
                        std::size_t room) {
  Answers answers(to, room, asked.size());
  std::size_t count = 0;
  for (const tidecast_query& query : asked) count += given(query.ranges, query.count).size();
  arguments.ranges.resize(count);
  arguments.queries.resize(asked.size());
  Range* range = arguments.ranges.data();
  for (Query* query = arguments.queries.data(); const tidecast_query& each : asked) {
    *query++ = {{range, each.count}, from_c(&each.after)};
    for (const auto& [key, offset, size] : std::span(each.ranges, each.count))
      *range++ = {text_of(key.data, key.size), offset, size};
  }
  return answers.put(source.read_batch(arguments.queries));
}

std::int64_t read_batch(auto& source, Results& arguments, std::span<const tidecast_field_query> asked,
                        void* to, std::size_t room) {
  Answers answers(to, room, asked.size());
  std::size_t count = 0;
  for (const tidecast_field_query& query : asked) count += given(query.fields, query.count).size();
  arguments.fields.resize(count);
  arguments.field_queries.resize(asked.size());
  Field* field = arguments.fields.data();
  for (FieldQuery* query = arguments.field_queries.data(); const tidecast_field_query& each : asked) {
    *query++ = {{field, each.count}, from_c(&each.after)};
    for (const tidecast_field& named : std::span(each.fields, each.count)) *field++ = from_c(named);
  }
  return answers.put(source.read_fields_batch(arguments.field_queries));
}

}  // namespace tidecast::translation
