// Asking nodes about themselves.
#pragma once

#include "bench/pipe.hpp"

namespace tidecast::bench {

// A reply to INFO.
class Info {
 public:
  explicit Info(std::string_view text) : fields_(text) {}
  static Info of(const Server& server);

  const client::Fields& fields() const { return fields_; }
  // Empty if the name is missing.
  std::string_view text(std::string_view name) const { return fields_.text(name); }
  // Throws if it is missing, so that no figure is 0 by mistake.
  std::int64_t number(std::string_view name) const { return parse_integer(text(name)); }

 private:
  client::Fields fields_;
};

// Asks all of them at once, again and again, and also a primary that one of them names. It waits for no
// answer, but each try to connect and log in may take Pipe::kBriefly. Throws if none is primary for ten
// seconds.
Pipe connect_to_primary(std::span<const Server> servers);

}  // namespace tidecast::bench
