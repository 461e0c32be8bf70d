// What `tidecast bench` is asked to do. Its --help and testing/bench/README.md explain each.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/doorbell.hpp"
#include "bench/plan.hpp"
#include "client/connection.hpp"

namespace tidecast::bench {

enum class Via : std::uint8_t { local, resp };
enum class Load : std::uint8_t { all, written, none };
enum class Event : std::uint8_t {
  none,
  burst,
  burst_replicas,
  lossy,
  slow,
  pause,
  pause_rejoin,
  cut_off,
  restart,
  crash,
  rejoin,
  donor_kill,
  donor_pause,
  rejoin_all,
  kill,
  die,
  freeze,
  stall,
  isolate,
  handover,
  backup,
  export_rows
};

constexpr bool is_burst(Event event) { return event == Event::burst || event == Event::burst_replicas; }
constexpr bool moves_primary(Event event) {
  return event == Event::kill || event == Event::die || event == Event::freeze || event == Event::stall ||
         event == Event::isolate || event == Event::handover;
}
constexpr bool has_victim(Event event) {
  return event == Event::lossy || event == Event::slow || event == Event::pause || event == Event::restart ||
         event == Event::crash || event == Event::rejoin || event == Event::donor_kill ||
         event == Event::donor_pause || event == Event::pause_rejoin;
}

enum class Valkey : std::uint8_t { no, unconfirmed, confirmed };

struct Options {
  std::filesystem::path dir;
  std::vector<std::string> servers;
  std::vector<std::filesystem::path> tables;
  client::Access access;
  std::vector<std::string> access_arguments;  // The same, for the commands that events run.
  Valkey valkey = Valkey::no;
  std::optional<Duration> staleness;

  Shape shape;
  Load load = Load::all;
  std::optional<double> load_rate;
  double writes = 100'000;
  double reads = 1'000'000;
  double idle_writes = 0;
  double seconds = 5;
  Duration silence{};
  bool sudden = false;
  bool plain_writes = false;  // In RESP with no sums, and not as the libraries send them.
  Via via = Via::local;
  bool ranges = false;
  bool falls_back = false;  // Local reads do, so only those that every try refused count as refused.
  bool names = false;       // Local reads take those ranges as fields.
  std::optional<std::size_t> read_from;

  Event event = Event::none;
  std::size_t repeat = 1;
  std::size_t victims = 1;
  std::uint64_t burst_frames = 200;
  std::optional<Duration> event_for;
  std::int64_t miss_writes = 0;  // The least that a pause spans.
  std::optional<std::filesystem::path> save_in;

  std::vector<int> cores;
  std::vector<int> reader_cores;
  std::optional<std::size_t> writers;
  std::optional<std::size_t> readers;
  std::size_t observers = 1;
  std::optional<Idle> idle;

  std::optional<Duration> timeline;
  std::optional<Duration> lag;
  double lag_percentile = 99;

  bool sends_plain_resp() const { return plain_writes || valkey != Valkey::no; }
  // Nothing is staged, and the nodes are Tidecast's, so their own meters cover the run.
  bool is_steady() const { return event == Event::none && valkey == Valkey::no && seconds > 0; }
};

}  // namespace tidecast::bench
