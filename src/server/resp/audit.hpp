#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/address.hpp"
#include "base/clock.hpp"

// Its headers would double the time to compile each file of this layer.
// NOLINTBEGIN(readability-identifier-naming)
namespace spdlog {
class logger;
namespace details {
class thread_pool;
}
}  // namespace spdlog
// NOLINTEND(readability-identifier-naming)

namespace tidecast::resp {

// Writes what clients do into the node's log. That log drops its oldest lines rather than make a thread wait,
// so these have a queue of their own, which never overflows. Any thread.
class Audit {
 public:
  enum class Level : std::uint8_t { info, warning };

  Audit();
  ~Audit();

  // Whether a request that is recorded may run now. A log that has stopped altogether holds none back for
  // long, since that would lock everyone out.
  bool has_room(Instant now);
  // Logs `line`. While the log has stopped, it only counts each `deed` for each host, so a deed may name
  // users and commands, but no other words of a client's.
  void record(Level level, std::string_view line, const std::string& deed, Address peer);
  // Logs those counts, and that of the node's dropped lines, once the log moves again.
  void catch_up();

 private:
  bool is_crowded() const;
  void log_a_count();

  std::shared_ptr<spdlog::details::thread_pool> queue_;  // Null if the node's log has none either.
  std::shared_ptr<spdlog::logger> log_;
  std::mutex mutex_;
  std::optional<Instant> crowded_since_;
  std::map<std::string, std::uint64_t> counts_;
  std::size_t reported_ = 0;
};

}  // namespace tidecast::resp
