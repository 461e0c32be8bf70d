#pragma once

#include <array>
#include <tidecast/reader.hpp>

#include "base/resp_sums.hpp"
#include "resp/parser.hpp"

namespace tidecast::resp {

// The next few requests of a pipeline, parsed together so that the cache misses of their reads overlap.
class Window {
 public:
  static constexpr std::size_t kMostRequests = 16;

  // Takes whole requests from the front of `input`. Returns what it made of the first.
  Parsed fill(std::string_view input);
  void prefetch_reads(Reader& reader);

  std::size_t requests() const { return count_; }
  std::size_t bytes(std::size_t index) const { return requests_[index].bytes; }
  const std::optional<RequestSum>& sum(std::size_t index) const { return requests_[index].sum; }
  bool has_broken_sum(std::size_t index) const { return requests_[index].has_broken_sum; }
  // Without that of its sum.
  Words words(std::size_t index) const {
    return parser_.words().subspan(requests_[index].first_word, requests_[index].words);
  }

 private:
  struct Request {
    std::size_t bytes;
    std::size_t first_word;
    std::size_t words;
    std::optional<RequestSum> sum;
    bool has_broken_sum = false;
  };

  Parser parser_;
  std::array<Request, kMostRequests> requests_{};
  std::size_t count_ = 0;
  std::vector<Range> ranges_;
};

}  // namespace tidecast::resp
