#include "bench/record_layout.hpp"

#include <utility>

#include "base/bytes.hpp"

namespace tidecast::bench {
namespace {

constexpr std::array<std::string_view, kMaxLanes> kLaneStamps{"stamp0", "stamp1", "stamp2", "stamp3",
                                                              "stamp4", "stamp5", "stamp6", "stamp7"};

std::string_view take_bytes(std::size_t size, std::string_view& rest) {
  return std::exchange(rest, rest.substr(size)).substr(0, size);
}

std::int64_t take_stamp(std::string_view& rest) {
  return load<std::int64_t>(to_bytes(take_bytes(sizeof(std::int64_t), rest)).data());
}

}  // namespace

std::vector<std::string> RecordLayout::words() const {
  std::vector<std::string> words{std::string(prefix) + '?'};
  if (head_bytes > 0) words.insert(words.end(), {"head", "BYTES", std::to_string(head_bytes)});
  for (std::size_t lane = 0; lane < stamps; ++lane)
    words.insert(words.end(), {std::string(stamp_name(lane)), "INT"});
  if (mark_bytes > 0) words.insert(words.end(), {"mark", "BYTES", std::to_string(mark_bytes)});
  words.insert(words.end(), {"body", "BYTES"});
  return words;
}

std::string_view RecordLayout::stamp_name(std::size_t lane) const {
  return stamps > 1 ? kLaneStamps[lane] : "stamp";
}

void RecordLayout::put(Write& out, std::string_view key, std::string_view value) const {
  thread_local std::vector<NamedValue> values;
  values.clear();
  if (head_bytes > 0) values.emplace_back("head", take_bytes(head_bytes, value));
  for (std::size_t lane = 0; lane < stamps; ++lane) values.emplace_back(stamp_name(lane), take_stamp(value));
  if (mark_bytes > 0) values.emplace_back("mark", take_bytes(mark_bytes, value));
  values.emplace_back("body", value);
  out.put_fields(key, values);
}

void RecordLayout::patch(Write& out, std::string_view key, std::string_view bytes) const {
  const std::array<NamedValue, 2> values{
      {{"stamp", take_stamp(bytes)}, {"mark", take_bytes(mark_bytes, bytes)}}};
  out.patch_fields(key, std::span(values).first(mark_bytes > 0 ? 2 : 1));
}

}  // namespace tidecast::bench
