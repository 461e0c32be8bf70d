#include "metrics/pages.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "resp/info.hpp"

namespace tidecast::metrics {
namespace {

// The fields that only rise while a node runs. Every other number is a gauge.
constexpr std::string_view kCounters =
    " reads_served reads_refused connections_rejected connections_evicted auth_failures"
    " gaps ring_drops repair_requests_sent repair_requests_received frames_sent bytes_sent"
    " frames_retransmitted send_drops stalls clock_faults"
    " flow_reports waited_for_opening_us waited_for_handover_us waited_for_standbys_us waited_for_disks_us"
    " waited_for_table_us waited_for_replicas_us"
    " probes_answered hash_mismatches old_epoch_frames malformed_frames unauthentic_frames replayed_frames"
    " other_version_frames log_catchups snapshot_catchups logs_given snapshots_given syncs checkpoints"
    " snapshot_catchup_bytes snapshot_catchup_us ";

std::string escape_label(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '\\' || letter == '"' || letter == '\n') escaped += '\\';
    escaped += letter == '\n' ? 'n' : letter;
  }
  return escaped;
}

template <class T>
T value_of(const resp::Fields& fields, std::string_view name) {
  const auto field = std::ranges::find(fields, name, &resp::Field::name);
  const T* value = field == fields.end() ? nullptr : std::get_if<T>(&field->value);
  return value ? *value : T{};
}

struct Page {
  std::string_view status;
  std::string body;
};

Page page_at(std::string_view path, resp::Backend& backend) try {
  if (path == "/metrics") return {"200 OK", to_prometheus(resp::gather_info(backend))};
  if (path != "/ready") return {"404 Not Found", "try /metrics or /ready\n"};
  const resp::Fields fields = backend.info();
  if (value_of<std::uint64_t>(fields, "serving") == 1) return {"200 OK", "serving\n"};
  return {"503 Service Unavailable", fmt::format("refusing: {}\n", value_of<std::string>(fields, "reason"))};
} catch (const Error& error) {
  return {"503 Service Unavailable", fmt::format("{}\n", error.what())};
}

}  // namespace

std::string to_prometheus(const resp::Fields& fields) {
  std::string text;
  std::string labels;
  for (const resp::Field& field : fields) {
    if (const auto* number = std::get_if<std::uint64_t>(&field.value)) {
      const bool counter = kCounters.find(fmt::format(" {} ", field.name)) != std::string_view::npos;
      text += fmt::format("# TYPE tidecast_{0}{1} {2}\ntidecast_{0}{1} {3}\n", field.name,
                          counter ? "_total" : "", counter ? "counter" : "gauge", *number);
    } else {
      labels += fmt::format("{}{}=\"{}\"", labels.empty() ? "" : ",", field.name,
                            escape_label(std::get<std::string>(field.value)));
    }
  }
  return fmt::format("{}# TYPE tidecast_info gauge\ntidecast_info{{{}}} 1\n", text, labels);
}

std::string respond(std::string_view request_line, resp::Backend& backend) {
  const bool head = request_line.starts_with("HEAD ");
  const std::string_view target = request_line.substr(request_line.find(' ') + 1);
  const Page page = head || request_line.starts_with("GET ")
                        ? page_at(target.substr(0, target.find_first_of(" ?")), backend)
                        : Page{"405 Method Not Allowed", "use GET\n"};
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Allow: GET, HEAD\r\nConnection: close\r\n\r\n{}",
      page.status, page.body.size(), head ? "" : page.body);
}

}  // namespace tidecast::metrics
