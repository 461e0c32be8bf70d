#include "resp/info.hpp"

#include <fmt/format.h>

namespace tidecast::resp {

Fields gather_info(Backend& backend) {
  Fields fields = backend.info();
  const ClientCounters& counters = backend.client_counters;
  fields.insert(fields.end(), {{"reads_served", counters.reads_served.load()},
                               {"reads_refused", counters.reads_refused.load()},
                               {"connections", counters.connections.load()},
                               {"connections_rejected", counters.connections_rejected.load()},
                               {"connections_evicted", counters.connections_evicted.load()},
                               {"auth_failures", counters.auth_failures.load()},
                               {"loading", std::uint64_t{0}},  // ioredis sends nothing until this is 0.
                               {"version", TIDECAST_VERSION}});
  return fields;
}

std::string to_lines(const Fields& fields) {
  std::string lines;
  for (const Field& field : fields) {
    std::visit([&](const auto& value) { lines += fmt::format("{}:{}\r\n", field.name, value); }, field.value);
  }
  return lines;
}

}  // namespace tidecast::resp
