#include "metrics/pages.hpp"

#include <algorithm>
#include <thread>

#include "base/error.hpp"
#include "metrics/prometheus.hpp"
#include "resp/info.hpp"

namespace tidecast::metrics {
namespace {

template <class T>
T value_of(const resp::Fields& fields, std::string_view name) {
  const auto field = std::ranges::find(fields, name, &resp::Field::name);
  const T* value = field == fields.end() ? nullptr : std::get_if<T>(&field->value);
  return value ? *value : T{};
}

}  // namespace

Page page_at(std::string_view path, resp::Backend& backend) try {
  if (path != "/metrics" && path != "/ready") return {"404 Not Found", "try /metrics or /ready\n"};
  for (const Instant asked = Clock::now(); !backend.refresh(asked);) std::this_thread::sleep_for(100us);
  if (path == "/metrics")
    return {"200 OK", to_prometheus(resp::gather_info(backend)) + to_prometheus(backend.series())};
  const resp::Fields fields = backend.info();
  if (value_of<std::uint64_t>(fields, "serving") == 1) return {"200 OK", "serving\n"};
  return {"503 Service Unavailable", fmt::format("refusing: {}\n", value_of<std::string>(fields, "reason"))};
} catch (const Error& error) {
  return {"503 Service Unavailable", fmt::format("{}\n", error.what())};
}

std::string respond(std::string_view request_line, const Pages& pages) {
  const bool head = request_line.starts_with("HEAD ");
  const std::string_view target = request_line.substr(request_line.find(' ') + 1);
  const Page page = head || request_line.starts_with("GET ")
                        ? pages(target.substr(0, target.find_first_of(" ?")))
                        : Page{"405 Method Not Allowed", "use GET\n"};
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Allow: GET, HEAD\r\nConnection: close\r\n\r\n{}",
      page.status, page.body.size(), head ? "" : page.body);
}

}  // namespace tidecast::metrics
