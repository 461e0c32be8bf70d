// Fields as C has them, and the flat copies that bindings read.
#pragma once

#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "tidecast/fields.hpp"
#include "tidecast/tidecast.h"

namespace tidecast::translation {

static_assert(TIDECAST_PART == static_cast<int>(FieldValue::Type::part));

// An empty view may have no address, which here would mean a missing key.
inline tidecast_bytes to_c(std::string_view text) { return {text.empty() ? "" : text.data(), text.size()}; }
inline tidecast_bytes to_c(const std::optional<std::string_view>& value) {
  return value ? to_c(*value) : tidecast_bytes{};
}

// Those of one result.
class Records {
 public:
  bool empty() const { return records_.empty(); }
  void clear() {
    records_.clear();
    fields_.clear();
  }
  void add(const Record& record) {
    records_.push_back({nullptr, record.size()});
    for (std::size_t at = 0; at < record.size(); ++at) add_field(record.at(at));
  }
  void add(std::span<const FieldValue> fields) {
    records_.push_back({nullptr, fields.size()});
    for (const FieldValue& field : fields) add_field(field);
  }

  // Gives them to a tidecast_reading or a tidecast_event.
  void attach(auto& result) {
    for (const tidecast_value* next = fields_.data(); tidecast_record & record : records_)
      record.fields = std::exchange(next, next + record.count);
    result.records = records_.data();
    result.record_count = records_.size();
  }

 private:
  void add_field(const FieldValue& field) {
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it is a whole string of the layout's.
    const char* const name = field.name.data();
    fields_.push_back({name, static_cast<std::uint64_t>(field.type), field.number, to_c(field.data)});
  }

  std::vector<tidecast_record> records_;
  std::vector<tidecast_value> fields_;
};

// Writes what fits, and counts it all.
class Copy {
 public:
  explicit Copy(std::span<char> room) : room_(room) {}

  std::size_t size() const { return size_; }

  void put_raw(const void* data, std::size_t size) {
    if (size > 0 && size_ + size <= room_.size()) std::memcpy(&room_[size_], data, size);
    size_ += size;
  }
  void put(std::uint64_t number) { put_raw(&number, sizeof number); }
  void put(const tidecast_bytes& bytes) {
    put(bytes.data ? bytes.size : UINT64_MAX);
    if (bytes.data) put_raw(bytes.data, bytes.size);
  }
  void put(const tidecast_record& record) {
    put(record.count);
    for (const auto& [name, type, number, data] : std::span(record.fields, record.count)) {
      put(type);
      put(number);
      put(to_c(std::string_view(name)));
      put(data);
    }
  }

 private:
  std::span<char> room_;
  std::size_t size_ = 0;
};

}  // namespace tidecast::translation
