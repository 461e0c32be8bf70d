#pragma once

#include <cstdint>

#include "base/resp_framing.hpp"
#include "resp/memory.hpp"

namespace tidecast::resp {

// Appends RESP values to a queue.
class Encoder {
 public:
  Encoder(ByteQueue& queue, bool resp3) : queue_(queue), resp3_(resp3) {}

  void status(std::string_view text) { line('+', text); }
  // `text` starts with its code.
  void error(std::string_view text) { line('-', text); }
  void integer(std::integral auto number) { header(':', number); }
  void array(std::size_t elements) { header('*', elements); }
  void map(std::size_t pairs) { resp3_ ? header('%', pairs) : array(2 * pairs); }
  void encoded(std::string_view bytes) { queue_.append(bytes); }
  void nil() { queue_.append(resp3_ ? "_\r\n" : "$-1\r\n"); }
  void bulk(std::string_view bytes) {
    queue_.commit(put_resp_bulk(queue_.reserve(kMostFraming + bytes.size()), bytes));
  }
  // An array of integers from 0 to 255.
  void byte_values(std::string_view bytes) {
    array(bytes.size());
    char* at = queue_.reserve(kMostPerByteValue * bytes.size() + kMostFraming);
    for (const char byte : bytes)
      at = put_resp_header(at, ':', std::uint64_t{static_cast<std::uint8_t>(byte)});
    queue_.commit(at);
  }

  // The most that any value adds to its contents.
  static constexpr std::size_t kMostFraming = kMostRespFraming;
  static constexpr std::size_t kMostPerByteValue = 6;

 private:
  void header(char type, std::integral auto number) {
    queue_.commit(put_resp_header(queue_.reserve(kMostFraming), type, number));
  }
  void line(char type, std::string_view text) {
    char* at = queue_.reserve(kMostFraming + text.size());
    *at++ = type;
    const auto breaks_line = [](char letter) { return letter == '\r' || letter == '\n'; };
    queue_.commit(put_line_end(std::replace_copy_if(text.begin(), text.end(), at, breaks_line, ' ')));
  }

  ByteQueue& queue_;
  bool resp3_;
};

}  // namespace tidecast::resp
