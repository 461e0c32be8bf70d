// Times what a replica spends on a change, on one core: apply_benchmark [WORKLOAD|all [KEYS [TABLES
// [CHANGES]]]] With several tables, each record goes to all of them in turn, as when replicas share a core.
// CHANGES is the size of a record.
#include <fmt/format.h>

#include <cmath>
#include <deque>

#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/random.hpp"
#include "writes/applier.hpp"
#include "writes/change_encoder.hpp"

namespace tidecast::writes {
namespace {

constexpr std::size_t kChanges = 2'000'000;
// Records that are prepared and not yet applied, as on a node.
constexpr std::size_t kMostPending = 4;
constexpr std::size_t kMostPendingBytes = 32 * 1024;
constexpr std::size_t kMostValueBytes = 600;
constexpr std::size_t kReceiptBytes = 1 << 20;
constexpr std::uint64_t kScatter = 2654435761;

// Makes the changes of each workload. With `varied`, keys have 12 to 42 bytes and values 200 to 600, as in
// the `trading` workload of `tidecast bench`. Otherwise they have 16 and 400.
class Source {
 public:
  Source(std::uint64_t keys, bool varied, ChangeEncoder& log)
      : accounts_(keys - keys / 10), varied_(varied), log_(log), is_open_(keys / 10, true) {
    for (std::byte& byte : noise_) byte = static_cast<std::byte>(random_.next());
  }

  void field() { patch(zipf_account()); }
  void uniform_field() { patch(random_.below(accounts_)); }
  void fill() {
    for (int leg = 0; leg < 10; ++leg) add(account());
    once();
  }
  void record() { put(account()); }
  void turnover() {
    for (int leg = 0; leg < 10; ++leg) turn_over();
    once();
  }
  void trade() {
    const double kind = random_.fraction();
    if (kind < 0.45) {
      repeat(2, 3.9, [&] { add(random_.chance(0.15) ? random_.below(4) : account()); });
    } else if (kind < 0.82) {
      repeat(1, 2.3, [&] { patch(account()); });
    } else if (kind < 0.9) {
      put(account());
    } else {
      repeat(1, 2.5, [&] { turn_over(); });
    }
    once();
  }

  std::string name(std::uint64_t key) const {
    const std::uint64_t bits = Random(key).next();
    return fmt::format("tcb:{:08x}:position:XNAS:US0378331005:USD", key)
        .substr(0, varied_ ? 12 + (bits & 31) * (bits >> 5 & 31) / 32 : 16);
  }
  Bytes value() { return Bytes(noise_).subspan(random_.below(64), varied_ ? 200 + random_.below(401) : 400); }
  std::size_t changes() const { return changes_; }
  // A record holds one client's batch.
  void start_record() {
    client_ = random_.below(requests_.size());
    has_named_client_ = false;
  }

 private:
  // Exponent 1, scattered over the table.
  std::uint64_t zipf_account() {
    return static_cast<std::uint64_t>(std::pow(accounts_, random_.fraction())) * kScatter % accounts_;
  }
  std::uint64_t account() { return random_.chance(0.35) ? random_.below(accounts_) : zipf_account(); }
  void repeat(std::size_t least, double mean, auto change) {
    const double more = 1 - 1 / (1 + mean - static_cast<double>(least));
    for (std::size_t made = 0; made < least || (made < 11 && random_.chance(more)); ++made) change();
  }

  void patch(std::uint64_t key, std::size_t size) {
    const std::uint64_t places = varied_ ? 20 : 47;
    log_.patch(name(key), 8 * (Random(key).next() >> 32) % (8 * places), value().first(size));
    ++changes_;
  }
  void patch(std::uint64_t key) { patch(key, 8 + 8 * random_.below(4)); }
  void add(std::uint64_t key) { patch(key, 8); }
  void put(std::uint64_t key) {
    log_.put(name(key), value());
    ++changes_;
  }
  void turn_over() {
    const std::uint64_t order = random_.below(is_open_.size());
    is_open_[order].flip();
    if (is_open_[order]) return put(accounts_ + order);
    log_.remove(name(accounts_ + order));
    ++changes_;
  }
  void once() {
    log_.once({.client = fmt::format("gateway-{}", client_), .request = ++requests_[client_]},
              std::exchange(has_named_client_, true));
  }

  std::uint64_t accounts_;
  bool varied_;
  ChangeEncoder& log_;
  Random random_{1};
  std::array<std::byte, kMostValueBytes + 64> noise_;
  std::vector<bool> is_open_;
  std::size_t changes_ = 0;
  std::array<std::uint64_t, 8> requests_{};
  std::size_t client_ = 0;
  bool has_named_client_ = false;
};

struct Workload {
  std::string_view name;
  void (Source::*make)();
  bool varied;
};

constexpr std::array kWorkloads{
    Workload{"fields", &Source::field, false},     Workload{"uniform", &Source::uniform_field, false},
    Workload{"fills", &Source::fill, true},        Workload{"records", &Source::record, false},
    Workload{"turnover", &Source::turnover, true}, Workload{"trading", &Source::trade, true}};

struct Replica {
  explicit Replica(std::uint64_t capacity) : table(capacity) {}

  table::Table table;
  Applier applier{table};
  std::array<Buffer, kMostPending + 1> staged;
  std::array<log::Record, kMostPending + 1> records;
};

std::vector<log::Record> make_records(const Workload& workload, Source& source, ChangeEncoder& log,
                                      std::size_t record_changes) {
  std::vector<log::Record> records;
  for (Sequence previous; source.changes() < kChanges; previous = records.back().header.last()) {
    const std::byte* const start = log.end();
    std::uint64_t count = 0;
    source.start_record();
    for (const std::size_t end = source.changes() + record_changes; source.changes() < end; ++count) {
      (source.*workload.make)();
      log.end_write();
    }
    records.push_back(
        {{.kind = log::RecordKind::writes, .previous = previous, .count = count}, {start, log.end()}});
  }
  return records;
}

double median(std::vector<double> samples) {
  std::ranges::nth_element(samples, samples.begin() + std::ssize(samples) / 2);
  return samples[samples.size() / 2];
}

void run(const Workload& workload, std::uint64_t keys, std::size_t tables, std::size_t record_changes) {
  const auto bytes = std::make_unique_for_overwrite<std::byte[]>((kChanges + 1024) * (kMostValueBytes + 64));
  ChangeEncoder log(bytes.get());
  Source source(keys, workload.varied, log);
  std::deque<Replica> replicas;
  while (replicas.size() < tables)
    replicas.emplace_back(keys * (workload.varied ? 480 : 434) + kReceiptBytes);
  for (std::uint64_t key = 0; key < keys; ++key) {
    const std::string name = source.name(key);
    const Bytes value = source.value();
    for (Replica& replica : replicas)
      require(replica.table.put({table::Space::user, name}, value, {}), "the keys fit");
  }
  const std::vector<log::Record> records = make_records(workload, source, log, record_changes);

  // Medians of runs of records, which leaves out the times that the core was taken away.
  constexpr std::size_t kRun = 32;
  const double run_changes = static_cast<double>(source.changes() * kRun * tables) / records.size();
  std::vector<double> preparing(records.size() / kRun + 1), applying(preparing.size());
  const auto timed = [&](std::vector<double>& costs, std::size_t at, auto work) {
    const Instant start = Clock::now();
    for (Replica& replica : replicas) work(replica);
    costs[at / kRun] += static_cast<double>((Clock::now() - start).count()) / run_changes;
  };
  const std::size_t record_bytes = (log.end() - bytes.get()) / records.size();
  const std::size_t pending = std::clamp<std::size_t>(kMostPendingBytes / record_bytes, 1, kMostPending);
  // As on a node, a record has just been copied when it is prepared, and is applied a few records later.
  for (std::size_t at = 0; at < records.size(); ++at) {
    const std::size_t place = at % (pending + 1);
    for (Replica& replica : replicas) {
      replica.staged[place].assign(records[at].body.begin(), records[at].body.end());
      replica.records[place] = {records[at].header, replica.staged[place]};
    }
    timed(applying, at, [&](Replica& replica) {
      require(at < pending || replica.applier.apply(replica.records[(at + 1) % (pending + 1)]),
              "the record applies");
    });
    timed(preparing, at, [&](Replica& replica) { replica.applier.prepare(replica.records[place]); });
  }
  fmt::print("{:<12}{:>8.1f}{:>9.1f}{:>8.1f}{:>8.1f}\n", workload.name,
             static_cast<double>(log.end() - bytes.get()) / source.changes(), median(preparing),
             median(applying), median(preparing) + median(applying));
}

}  // namespace
}  // namespace tidecast::writes

int main(int argc, char** argv) {
  const std::string_view only = argc > 1 ? argv[1] : "all";
  const auto number = [&](int at, std::uint64_t usual) {
    return argc > at ? tidecast::parse_whole<std::uint64_t>(argv[at]).value_or(0) : usual;
  };
  const std::uint64_t keys = number(2, 1'000'000), tables = number(3, 1), changes = number(4, 64);
  if (keys < 100 || tables == 0 || changes == 0) {
    fmt::print(stderr,
               "usage: apply_benchmark [WORKLOAD|all [KEYS [TABLES [CHANGES]]]], with at least 100 keys\n");
    return 2;
  }
  fmt::print("per change     bytes  prepare   apply    both  (ns)\n");
  for (const auto& workload : tidecast::writes::kWorkloads)
    if (only == "all" || only == workload.name) tidecast::writes::run(workload, keys, tables, changes);
}
