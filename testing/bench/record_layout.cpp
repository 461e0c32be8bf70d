#include "bench/record_layout.hpp"

namespace tidecast::bench {
namespace {

constexpr std::array<std::string_view, kMaxLanes> kLaneStamps{"stamp0", "stamp1", "stamp2", "stamp3",
                                                              "stamp4", "stamp5", "stamp6", "stamp7"};

void take_bytes(Commands& out, std::string_view name, std::size_t size, std::string_view& rest) {
  if (size == 0) return;
  out.word(name);
  out.word(rest.substr(0, size));
  rest.remove_prefix(size);
}

void take_stamp(Commands& out, std::string_view name, std::string_view& rest) {
  out.word(name);
  out.number(load<std::int64_t>(to_bytes(rest).data()));
  rest.remove_prefix(sizeof(std::int64_t));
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

void RecordLayout::put(Commands& out, std::string_view key, std::string_view value) const {
  out.word("PUTFIELDS");
  out.word(key);
  out.number((words_to_put() - 3) / 2);
  take_bytes(out, "head", head_bytes, value);
  for (std::size_t lane = 0; lane < stamps; ++lane) take_stamp(out, stamp_name(lane), value);
  take_bytes(out, "mark", mark_bytes, value);
  out.word("body");
  out.word(value);
}

void RecordLayout::patch(Commands& out, std::string_view key, std::string_view bytes) const {
  out.word("PATCHFIELDS");
  out.word(key);
  out.word(mark_bytes > 0 ? "2" : "1");
  take_stamp(out, "stamp", bytes);
  take_bytes(out, "mark", mark_bytes, bytes);
}

}  // namespace tidecast::bench
