#include "resp/window.hpp"

namespace tidecast::resp {
namespace {

// Ends a window early, so that one whose first request must wait wastes little work.
constexpr std::size_t kEnoughWords = 128;

bool looks_like_sum(std::string_view word) { return word.size() == 17 && word.starts_with('#'); }

void add_keys(Words keys, std::vector<Range>& ranges) {
  for (const std::string_view key : keys) ranges.emplace_back().key = key;
}

// What is wrong with the request is found when it runs.
void add_ranges(Words words, std::vector<Range>& ranges) {
  for (; words.size() >= 3; words = words.subspan(3)) {
    Range& range = ranges.emplace_back();
    range.key = words[0];
    range.offset = parse_whole<std::uint32_t>(words[1]).value_or(0);
    range.size = parse_whole<std::uint32_t>(words[2]).value_or(0);
  }
}

}  // namespace

Parsed Window::fill(std::string_view input) {
  parser_.clear();
  for (count_ = 0; count_ < requests_.size() && parser_.words().size() < kEnoughWords; ++count_) {
    const std::size_t first_word = parser_.words().size();
    const Parsed parsed = parser_.parse(input);
    if (parsed.kind != Parsed::request) {
      if (count_ == 0) return parsed;
      break;
    }
    Request& request = requests_[count_] = {parsed.size, first_word, parser_.words().size() - first_word};
    if (request.words > 0 && looks_like_sum(parser_.words()[first_word])) {
      request.sum = RequestSum::of(input);
      request.has_broken_sum = !request.sum;
      ++request.first_word, --request.words;
    }
    input.remove_prefix(parsed.size);
  }
  return {Parsed::request, requests_[0].bytes};
}

void Window::prefetch_reads(Reader& reader) {
  if (count_ < 2) return;  // A read overlaps the misses of its own keys.
  ranges_.clear();
  for (std::size_t index = 0; index < count_; ++index) {
    const Words request = words(index);
    if (request.size() < 2) continue;
    if (is(request[0], "READ")) add_keys(request.subspan(1), ranges_);
    if (is(request[0], "READAFTER")) add_keys(request.subspan(2), ranges_);
    if (is(request[0], "READRANGE")) add_ranges(request.subspan(1), ranges_);
    if (is(request[0], "READRANGEAFTER")) add_ranges(request.subspan(2), ranges_);
  }
  if (ranges_.empty()) return;
  // The first call fetches the keys' slots, and the second the entries that those point to.
  reader.prefetch_ranges(ranges_);
  reader.prefetch_ranges({});
}

}  // namespace tidecast::resp
