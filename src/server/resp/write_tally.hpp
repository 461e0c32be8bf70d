#pragma once

#include <optional>

#include "base/error.hpp"
#include "writes/request.hpp"

namespace tidecast::resp {

// What a write holds so far. A transaction carries it from one command to the next. The calls throw an Error
// for the client at a limit.
struct WriteTally {
  [[gnu::always_inline]] void add_clause() {
    if (++clauses > kMaxClauses) fail("ERR too many clauses: the limit is {} in a write", kMaxClauses);
  }
  [[gnu::always_inline]] void add_bytes(std::size_t more) {
    if (bytes + more > kMaxWriteBytes)
      fail("ERR write too large: the limit is {} bytes of keys and values", kMaxWriteBytes);
    bytes += more;
  }
  static void check_equals(std::size_t size) {
    if (size > writes::kMaxEqualsBytes) fail("ERR EQUALS compares at most {} bytes", writes::kMaxEqualsBytes);
  }

  std::size_t clauses = 0;
  std::size_t further_fields = 0;  // Among those, the patches of a PATCHFIELDS after its first.
  std::size_t bytes = 0;
  std::size_t forgets = 0;
  std::size_t branches = 0;
  std::optional<std::string_view> once;  // Its client's name, valid until the builder's next call.
};

}  // namespace tidecast::resp
