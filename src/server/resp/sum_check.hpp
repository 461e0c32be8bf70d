#pragma once

#include "base/resp_sums.hpp"

namespace tidecast::resp {

// Compares a request with its sum. It takes the bytes in pieces, since one that is too large is never kept
// whole, and damage to a length must not pass for such a one.
class SumCheck {
 public:
  explicit SumCheck(const RequestSum& sum) : sum_(sum), to_skip_(sum.rest_starts) {}

  // From the request's first byte on.
  void add(std::string_view bytes) {
    const std::size_t skipped = std::min(to_skip_, bytes.size());
    to_skip_ -= skipped;
    crc_ = message_crc(bytes.substr(skipped), crc_);
  }
  bool holds() const { return crc_ == sum_.crc; }
  std::uint32_t tag() const { return sum_.tag; }

 private:
  RequestSum sum_;
  std::size_t to_skip_;
  std::uint32_t crc_ = 0;
};

}  // namespace tidecast::resp
