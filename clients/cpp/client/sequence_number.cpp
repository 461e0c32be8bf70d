#include "tidecast/sequence_number.hpp"

#include <stdexcept>

#include "base/books.hpp"

namespace tidecast {

std::string SequenceNumber::text() const { return to_word(*this); }

SequenceNumber SequenceNumber::parse(std::string_view text) {
  if (const std::optional<SequenceNumber> number = parse_sequence_number(text)) return *number;
  throw std::invalid_argument(
      fmt::format("{:?} is not a sequence number, which looks like 5f3c0e9a71d2b846:12", text.substr(0, 64)));
}

}  // namespace tidecast
