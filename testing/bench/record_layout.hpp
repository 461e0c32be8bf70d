// The layouts of the benchmark's records. Each has bytes that only puts change, around the fields that other
// writes change:
//
//   head BYTES | stamp INT | mark BYTES | body BYTES
//
// Keys are spread over several, so that writes differ in their sizes and in the lines that they touch.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/shape.hpp"
#include "tidecast/write.hpp"

namespace tidecast::bench {

struct RecordLayout {
  std::string_view prefix;
  std::size_t head_bytes, mark_bytes;
  std::size_t stamps = 1;  // A very hot account has one for each lane.

  // Those of LAYOUT.
  std::vector<std::string> words() const;
  std::string_view stamp_name(std::size_t lane) const;
  std::size_t field_bytes() const { return sizeof(std::int64_t) + mark_bytes; }  // With one stamp.

  // The clause that leaves `value` in the key.
  void put(Write& out, std::string_view key, std::string_view value) const;
  // The clause that leaves those bytes in the stamp and the mark.
  void patch(Write& out, std::string_view key, std::string_view bytes) const;
};

constexpr std::array<RecordLayout, 4> kSimpleLayouts{
    {{"tcacct0:", 184, 0}, {"tcacct1:", 40, 8}, {"tcacct2:", 272, 16}, {"tcacct3:", 360, 24}}};
// The last is that of the very hot accounts.
constexpr std::array<RecordLayout, 4> kTradingLayouts{
    {{"tc0:", 24, 8}, {"tc1:", 80, 16}, {"tc2:", 128, 24}, {"tch:", 0, 0, kMaxLanes}}};

constexpr const auto& layouts_of(Workload workload) {
  return workload == Workload::trading ? kTradingLayouts : kSimpleLayouts;
}

}  // namespace tidecast::bench
