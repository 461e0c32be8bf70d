#include "resp/window.hpp"

namespace tidecast::resp {
namespace {

// Ends a window early, so that one whose first request must wait wastes little work.
constexpr std::size_t kEnoughWords = 128;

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
    requests_[count_] = {parsed.size, first_word, parser_.words().size() - first_word};
    input.remove_prefix(parsed.size);
  }
  return {Parsed::request, requests_[0].bytes};
}

void Window::prefetch_reads(Reader& reader) {
  if (count_ < 2) return;  // A read overlaps the misses of its own keys.
  keys_.clear();
  for (std::size_t index = 0; index < count_; ++index) {
    const Words request = words(index);
    if (request.size() < 2) continue;
    if (is(request[0], "READ")) keys_.insert(keys_.end(), request.begin() + 1, request.end());
    if (is(request[0], "READAFTER")) keys_.insert(keys_.end(), request.begin() + 2, request.end());
  }
  if (keys_.empty()) return;
  // The first call fetches the keys' slots, and the second the entries that those point to.
  reader.prefetch(keys_);
  reader.prefetch({});
}

}  // namespace tidecast::resp
