// What a connection that has not asked for stored bytes is shown: names, integers and text. Its library may
// decode every string, which turns the bytes of 250 into those of 12435439.
//
// An error must be the whole reply, so a read's values are checked before any is encoded. Each check throws
// an Error for the client.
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

// A change in the write with that number. A feed cannot pass a write by, so none is refused: what is not text
// comes as an array of its bytes' values.
class NamedChange {
 public:
  NamedChange(const layouts::Layouts& known, std::uint64_t write, const Change& change);

  // At most.
  std::size_t encoded_size() const;
  void encode(Encoder& out) const;

 private:
  void put(auto& out) const;

  const layouts::Layouts& layouts_;
  const Change change_;
  const layouts::Layout* layout_;  // Null unless it sets named fields.
};

}  // namespace tidecast::resp::plain
