#include "metrics/prometheus.hpp"

#include <fmt/format.h>

namespace tidecast::metrics {
namespace {

// The fields that only rise while a node runs, besides waits and busy times. Every other number is a gauge.
constexpr std::string_view kCounters =
    " reads_served reads_refused connections_rejected connections_evicted auth_failures failed_guards"
    " damaged_requests inquiries proofs_by_voters"
    " gaps ring_drops repair_requests_sent repair_requests_received frames_sent bytes_sent"
    " frames_retransmitted parity_frames send_drops stalls clock_faults health_handovers failovers"
    " flow_reports feed_replies feed_refusals feed_sent_bytes feed_history_bytes"
    " probes_answered hash_mismatches old_epoch_frames malformed_frames unauthentic_frames replayed_frames"
    " other_version_frames log_catchups snapshot_catchups logs_given snapshots_given syncs checkpoints"
    " snapshot_catchup_bytes snapshot_catchup_us "
    "refusal_episodes reloads reload_failures site_fetched_bytes ";
// Prose, which would make a new series each time that it changed.
constexpr std::string_view kNotLabels = " membership trouble site_trouble ";

bool is_among(std::string_view names, std::string_view name) {
  return names.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

std::string escape_label(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '\\' || letter == '"' || letter == '\n') escaped += '\\';
    escaped += letter == '\n' ? 'n' : letter;
  }
  return escaped;
}

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

std::string heading(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP tidecast_{0} {2}\n# TYPE tidecast_{0} {1}\n", name, type, help);
}

std::string metric_of(std::string_view field, std::uint64_t number) {
  std::string name(field);
  std::string value = std::to_string(number);
  if (field.ends_with("_us") || field.ends_with("_ms")) {
    name.replace(name.size() - 2, 2, "seconds");
    value = fmt::format("{}", static_cast<double>(number) / (field.ends_with("_us") ? 1e6 : 1e3));
  }
  const bool is_counter = is_among(kCounters, field) || field.starts_with("waited_for_") ||
                          field.find("_busy_") != std::string_view::npos;
  if (is_counter) name += "_total";
  const std::string help = fmt::format("The INFO field {}: see reference/metrics.md in the manual.", field);
  return fmt::format("{}tidecast_{} {}\n", heading(name, is_counter ? "counter" : "gauge", help), name,
                     value);
}

std::string histogram_of(std::string_view name, std::string_view help, const resp::Buckets& buckets) {
  std::string text = heading(name, "histogram", help);
  std::uint64_t count = 0;
  for (std::size_t bucket = 0; bucket < buckets.counts.size(); ++bucket) {
    count += buckets.counts[bucket];
    const std::string bound =
        bucket < resp::Buckets::kBounds ? fmt::format("{}", seconds(resp::Buckets::bound(bucket))) : "+Inf";
    text += fmt::format("tidecast_{}_bucket{{le=\"{}\"}} {}\n", name, bound, count);
  }
  return text +
         fmt::format("tidecast_{0}_sum {1}\ntidecast_{0}_count {2}\n", name, buckets.sum_seconds, count);
}

// Each value counts as that `edge` of its bucket, so that a bound stays one.
resp::Buckets coarsen(const Histogram& histogram, Duration Histogram::Bucket::* edge) {
  resp::Buckets buckets;
  for (std::size_t at = 0; at < histogram.buckets(); ++at)
    buckets.record(histogram.bucket(at).*edge, histogram.bucket(at).count);
  return buckets;
}

}  // namespace

std::string to_prometheus(const resp::Fields& fields) {
  std::string text;
  std::string labels;
  for (const auto& [name, value] : fields) {
    if (const auto* number = std::get_if<std::uint64_t>(&value)) {
      if (name != "refusing_us") text += metric_of(name, *number);  // The series has it, by reason.
    } else if (!is_among(kNotLabels, name)) {
      labels += fmt::format("{}{}=\"{}\"", labels.empty() ? "" : ",", name,
                            escape_label(std::get<std::string>(value)));
    }
  }
  return fmt::format("{}{}tidecast_info{{{}}} 1\n", text,
                     heading("info", "gauge", "The text fields of INFO."), labels);
}

std::string to_prometheus(const resp::Series& series) {
  std::string text =
      heading("refusing_seconds_total", "counter", "Time for which the table refused reads, local ones too.");
  for (std::size_t reason = 0; reason < series.refusing.size(); ++reason) {
    text += fmt::format("tidecast_refusing_seconds_total{{reason=\"{}\"}} {}\n",
                        table::name(static_cast<table::Condition>(reason)), seconds(series.refusing[reason]));
  }
  return text +
         histogram_of("lag_seconds", "The most that the table was behind, each time it was proven current.",
                      series.lag) +
         histogram_of("write_lag_at_least_seconds",
                      "The least time that a write can have taken from its commit until this node served it.",
                      coarsen(series.write_lag_at_least, &Histogram::Bucket::bottom)) +
         histogram_of("write_lag_at_most_seconds",
                      "The most time that a write can have taken from its commit until this node served it.",
                      coarsen(series.write_lag_at_most, &Histogram::Bucket::top)) +
         histogram_of("acknowledgement_seconds",
                      "On the primary: from numbering a write until three voters have synced it.",
                      series.acknowledgement);
}

}  // namespace tidecast::metrics
