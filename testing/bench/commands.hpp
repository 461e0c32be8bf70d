#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/resp_framing.hpp"
#include "client/framing.hpp"

namespace tidecast::bench {

// Commands, encoded in place and inline.
class Commands {
 public:
  // Queues a command in plain RESP: its number of words, then each of them.
  void begin(std::size_t words) { out_size_ = put_resp_header(room(0), '*', words) - out_.data(); }
  void word(std::string_view text) { out_size_ = put_resp_bulk(room(text.size()), text) - out_.data(); }
  void number(std::int64_t value) { out_size_ = put_resp_digits(room(kMostRespDigits), value) - out_.data(); }

  // From now on, use only the next two. They will send what the libraries do: sums, and binary writes.
  void act_as_library() { framing_.emplace(); }
  void command(std::span<const std::string_view> words);
  void command(std::initializer_list<std::string_view> words) { command(std::span(words)); }
  void write(const client::Once& once, std::string_view clauses);

  std::string_view queued() const { return {out_.data(), out_size_}; }
  void clear() { out_size_ = 0; }

 protected:
  std::optional<client::Framing> framing_;

 private:
  char* room(std::size_t bytes) {
    const std::size_t needed = out_size_ + bytes + kMostRespFraming;
    if (needed > out_.size()) [[unlikely]]
      out_.resize(2 * needed);
    return out_.data() + out_size_;
  }

  std::vector<char> out_;
  std::size_t out_size_ = 0;
};

}  // namespace tidecast::bench
