// What the C calls share: room for results, and exceptions turned into errors.
#pragma once

#include <algorithm>
#include <array>
#include <cstdio>

#include "client/per_thread.hpp"
#include "records.hpp"
#include "tidecast/client.hpp"
#include "tidecast/tidecast.h"

namespace tidecast::translation {

// It has no destructor, since calls may come after a thread's destructors, as from atexit().
inline thread_local std::array<char, 1024> last_error{};
inline thread_local bool was_unavailable = false, was_discarded = false;
inline thread_local std::string_view why_broken;  // A literal, or nothing.

template <class Result, class Call>
Result or_else(Result failure, Call call) {
  try {
    return call();
  } catch (const std::exception& error) {
    std::snprintf(last_error.data(), last_error.size(), "%s", error.what());
    was_unavailable = dynamic_cast<const Unavailable*>(&error) != nullptr;
    was_discarded = dynamic_cast<const Discarded*>(&error) != nullptr;
    const auto* const broken = dynamic_cast<const FeedBroken*>(&error);
    why_broken = broken ? broken->reason() : std::string_view();
    return failure;
  }
}

template <class Call>
auto or_null(Call call) {
  return or_else(decltype(call()){nullptr}, call);
}

template <class Call>
int or_minus_one(Call call) {
  return or_else(-1, [&] { return call(), 0; });
}

template <class T>
T& given(T* pointer) {
  if (!pointer) throw std::invalid_argument("an argument that the call needs is NULL");
  return *pointer;
}
template <class T>
std::span<T> given(T* items, std::size_t count) {
  return {count == 0 ? items : &given(items), count};
}
inline std::string_view text_of(const char* data, std::size_t size) {
  return {size == 0 ? "" : &given(data), size};
}

// Options as this library knows them, from a program that may know fewer or more.
template <class Options>
Options whole(const Options& options) {
  constexpr std::size_t kMostBytes = 4096;
  if (options.size <= sizeof options.size || options.size > kMostBytes ||
      options.size % alignof(Options) != 0)
    throw std::invalid_argument("options must begin with their size");
  const std::string_view bytes(reinterpret_cast<const char*>(&options), options.size);
  if (bytes.find_first_not_of('\0', sizeof options) != std::string_view::npos)
    throw std::invalid_argument("an option is set that this release of the library lacks");
  Options known{};
  bytes.copy(reinterpret_cast<char*>(&known), sizeof known);
  return known;
}

inline SequenceNumber from_c(const tidecast_number* number) {
  return number ? SequenceNumber(number->value, number->book) : SequenceNumber();
}
inline ListCursor from_c(const tidecast_cursor* cursor) {
  return cursor ? ListCursor(cursor->place, cursor->seal) : ListCursor();
}
inline tidecast_number to_c(SequenceNumber number) { return {number.value, number.book}; }

inline std::vector<std::string_view> texts_of(const tidecast_bytes* items, std::size_t count) {
  std::vector<std::string_view> texts;
  texts.reserve(count);
  for (const auto& [data, size] : given(items, count)) texts.push_back(text_of(data, size));
  return texts;
}

inline std::string_view name_of(const char* name) { return name ? name : Field().name; }
inline Field from_c(const tidecast_field& field) {
  return {text_of(field.key.data, field.key.size), name_of(field.name)};
}

// Room for what the calls on a Reader or a Client return.
struct Results {
  const tidecast_reading* read(auto& source, SequenceNumber after, std::span<const tidecast_range> asked) {
    ranges.clear();
    for (const auto& [key, offset, size] : asked)
      ranges.push_back({text_of(key.data, key.size), offset, size});
    return keep(source.read_ranges_after(after, ranges), 0);
  }

  const tidecast_reading* read_fields(auto& source, SequenceNumber after,
                                      std::span<const tidecast_field> asked) {
    fields.clear();
    for (const tidecast_field& field : asked) fields.push_back(from_c(field));
    const FieldReading got = source.read_fields_after(after, fields);
    return with_records(keep(got, 0), std::span(&got.fields, got ? 1 : 0));
  }

  tidecast_reading* keep(GroupPage page) {
    std::vector<std::optional<std::string_view>> pairs(2 * page.keys.size());
    for (std::size_t at = 0; at < page.keys.size(); ++at) {
      pairs[2 * at] = page.keys[at];
      pairs[2 * at + 1] = page.values[at];
    }
    page.values = pairs;
    return keep(page, 0, page.cursor);
  }

  tidecast_reading* keep(const Listing& page) { return keep(page, page.cursor); }
  tidecast_reading* keep(const RecordReading& got) { return with_records(keep(got, 0), got.records); }
  tidecast_reading* keep(const RecordPage& page) { return with_records(keep(GroupPage(page)), page.records); }

  tidecast_reading* with_records(tidecast_reading* kept, const auto& all) {
    records.clear();
    for (const auto& record : all) records.add(record);
    records.attach(*kept);
    return kept;
  }

  const char* keep_text(std::string_view text) {
    char* const kept = outcome.make<char>(text.size() + 1).data();
    text.copy(kept, text.size());
    return kept;
  }

  tidecast_reading* keep(const Reading& got, ListCursor cursor, std::string_view next = {}) {
    const std::size_t count = got.values.size();
    const auto kept = reading.make<tidecast_reading>(1, count * sizeof(tidecast_bytes));
    auto* const values = reinterpret_cast<tidecast_bytes*>(client::ResultBlock::room_after(kept));
    std::ranges::transform(got.values, values, [](const auto& value) { return to_c(value); });
    kept[0] = {static_cast<std::uint64_t>(got.refusal),
               to_c(got.sequence),
               to_c(got.reason),
               values,
               count,
               {cursor.place, cursor.seal},
               to_c(next)};
    kept[0].age_us = got.age_us;
    return kept.data();
  }

  const tidecast_outcome* keep(const std::optional<Outcome>& got) {
    static constexpr tidecast_outcome kNone{TIDECAST_NO_OUTCOME};
    if (!got) return &kNone;
    const Explanation* const why = got->explanation.get();
    std::size_t size = got->reason.size() + 1;
    if (why) {
      size += sizeof(tidecast_explanation);
      for (const std::string_view text : {why->key, why->found.name, why->found.data,
                                          why->bound_key.value_or(""), why->bound.name, why->bound.data})
        size += text.size() + 1;
    }
    const auto kept = outcome.make<tidecast_outcome>(1, size);
    char* const room = client::ResultBlock::room_after(kept);
    char* next = room + (why ? sizeof(tidecast_explanation) : 0);
    const auto copy = [&](std::string_view text) {
      next[text.copy(next, text.size())] = '\0';
      return tidecast_bytes{std::exchange(next, next + text.size() + 1), text.size()};
    };
    const auto copy_value = [&](const FieldValue& value) {
      return tidecast_value{copy(value.name).data, static_cast<std::uint64_t>(value.type), value.number,
                            copy(value.data)};
    };
    kept[0] = {static_cast<std::uint32_t>(got->status),
               got->clause,
               got->request,
               to_c(got->sequence),
               copy(got->reason),
               nullptr,
               got->skipped_ifs};
    if (why) {
      kept[0].explanation = new (room) tidecast_explanation{
          copy(why->key), copy_value(why->found), why->bound_key ? copy(*why->bound_key) : tidecast_bytes{},
          copy_value(why->bound)};
    }
    return kept.data();
  }

  // The names and bytes of records lie in what the C++ library keeps.
  void leave_to(client::Remains& remains) {
    remains.keep(reading);
    remains.keep(outcome);
    if (!records.empty()) remains.keep(std::make_shared<Records>(std::move(records)));
  }

  std::vector<Range> ranges{};
  std::vector<Field> fields{};
  std::vector<Query> queries{};
  std::vector<FieldQuery> field_queries{};
  Records records{};
  client::ResultBlock reading{}, outcome{};
};

}  // namespace tidecast::translation

// NOLINTNEXTLINE(readability-identifier-naming): this is C's name.
struct tidecast_client {
  tidecast::Client source;
  tidecast::client::PerThread<tidecast::translation::Results> results;
};
