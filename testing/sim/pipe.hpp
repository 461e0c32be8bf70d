#pragma once

#include "base/error.hpp"
#include "base/io.hpp"

namespace tidecast::sim {

// Bytes in order, from a writer to a reader.
class Pipe {
 public:
  explicit Pipe(Buffer bytes = {}) : bytes_(std::move(bytes)) {}

  Bytes unread() const { return Bytes(bytes_).subspan(read_); }
  void skip(std::size_t size) { read_ += size; }
  // All that was ever written.
  Buffer take() { return std::move(bytes_); }

  Sink sink() {
    return [this](Bytes bytes) { append(bytes_, bytes); };
  }
  Source source() {
    return [this](MutableBytes out) {
      if (out.size() > unread().size()) fail("the stream ends early");
      if (!out.empty()) std::memcpy(out.data(), unread().data(), out.size());
      skip(out.size());
    };
  }

 private:
  Buffer bytes_;
  std::size_t read_ = 0;
};

}  // namespace tidecast::sim
