#pragma once

#include <memory>
#include <optional>

#include "base/binary_frames.hpp"
#include "resp/field_rules.hpp"
#include "resp/scope.hpp"
#include "resp/sequence_word.hpp"
#include "writes/request.hpp"

namespace tidecast::resp {

// Its head is sound, but its clauses have not been checked.
struct BinaryRequest {
  binary::Head head;
  std::string_view clauses;
};

// They are not the clauses that the client summed. It is no Error, since no reply may answer the request.
struct Damaged : std::exception {};

// Turns a request of either kind into the clauses of one write, and holds them to every rule and limit.
class WriteBuilder {
 public:
  using Tally = WriteTally;

  // The layouts refuse a write that is otherwise in order. The tally has all of it.
  struct Refused : Error {
    Refused(const std::string& why, Bytes request) : Error(why), question(request) {}
    Bytes question;  // The request for a Purpose::question, valid until the next call.
  };

  explicit WriteBuilder(BookCheck books = {});

  // Returns the write as the sequencer takes it, valid until the next call. Throws an Error for the client.
  Bytes encode(Words words, Tally& tally, const Scope& scope, const layouts::Layouts& layouts = no_layouts());
  // The same, but it may throw Damaged. The sum is checked last, so it covers the clauses as they were read.
  // An Error comes earlier, and holds only if the head covers() them.
  Bytes encode(const BinaryRequest& request, Tally& tally, const Scope& scope,
               const layouts::Layouts& layouts = no_layouts());
  const BookCheck& books() const { return books_; }

 private:
  class Build;

  static const layouts::Layouts& no_layouts();
  Bytes build(std::string_view clauses, const binary::Head* head, Tally& tally, const Scope& scope,
              const layouts::Layouts& layouts);

  BookCheck books_;
  // Each UNCHANGED with another book's number. It is hashed as it was sent, and then gets one that no write
  // has.
  std::vector<std::byte*> foreign_;
  std::array<layouts::Given, layouts::Layout::kMostFields> fields_;
  std::size_t binary_bytes_ = 0;
  std::unique_ptr<char[]> binary_;  // Room for RESP's words in binary.
  FieldRules rules_;
  std::unique_ptr<std::byte[]> room_;  // For the largest write. Only what writes reach is ever touched.
};

// Whether `word` starts a clause.
bool is_clause(std::string_view word);
// Throws an Error for the client if `key` is too long.
[[gnu::always_inline]] inline void check_key(std::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    fail("ERR key too long: {} bytes, and the limit for a key or a client's name is {}", key.size(),
         kMaxKeyBytes);
  }
}

}  // namespace tidecast::resp
