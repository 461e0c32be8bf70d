// What a connection that has not asked for stored bytes is shown: names, integers and text. Its library may
// decode every string, which turns the bytes of 250 into those of 12435439.
//
// An error must be the whole reply, so everything is checked before anything is encoded. Each check throws an
// Error for the client.
#pragma once

#include "layouts/field_reader.hpp"
#include "resp/encoder.hpp"
#include "tidecast/feed.hpp"

namespace tidecast::resp::plain {

[[noreturn]] void refuse_bytes(std::string_view what);
void check_key(std::string_view key);

// A field's integer, for any connection.
void encode_integer(std::int64_t number, Encoder& out);

// The values of a reading at `number`, by layouts of that number or a later one.
class Values {
 public:
  using Value = std::optional<std::string_view>;

  Values(const layouts::Layouts& known, std::uint64_t number) : layouts_(known), number_(number) {}

  // The most that encoding adds to the size of that key's value.
  std::size_t overhead(std::string_view key) const;
  void check(const Range& range, Value value) const;
  void encode(const Range& range, Value value, Encoder& out) const;

 private:
  const layouts::Layouts& layouts_;
  std::uint64_t number_;
};

// The same for a change in the write with that number. The check returns the overhead.
std::size_t check(const layouts::Layouts& known, std::uint64_t write, const Change& change);
// False, having done nothing, unless it sets named fields.
bool encode_named(const layouts::Layouts& known, std::uint64_t write, const Change& change, Encoder& out);

}  // namespace tidecast::resp::plain
