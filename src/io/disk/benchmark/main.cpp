// Drives one voter's disk as a node does, and times its syncs and its restart.
#include <deque>

#include "base/histogram.hpp"
#include "base/random.hpp"
#include "base/units.hpp"
#include "disk/disk.hpp"
#include "disk/folder.hpp"
#include "writes/applier.hpp"
#include "writes/change_encoder.hpp"

namespace tidecast::disk {
namespace {

constexpr std::size_t kValueBytes = 400;
constexpr std::size_t kRecordBytes = 4096;

struct Voter {
  Voter(const Options& options, std::uint64_t keys)
      : table(table::Table::cost(16, kValueBytes) * keys + (1 << 20)),
        disk(options, table, ring, feed, doorbell) {}

  table::Table table;
  Doorbell doorbell;
  log::Ring ring{32 << 20};
  snapshot::Feed feed{table};
  Disk disk;
};

class Load {
 public:
  Load(Voter& voter, std::uint64_t keys, std::size_t change_bytes)
      : voter_(voter), keys_(keys), change_bytes_(change_bytes) {}

  bool has_every_key() const { return created_ == keys_; }

  // Open loop: a record's wait counts from when it was due. A rate of 0 is as fast as the ring allows.
  template <class Predicate>
  void run(const char* name, double bytes_per_second, Predicate is_over) {
    const Instant start = Clock::now();
    const Position first = end_.position;
    const Disk::Statistics before = voter_.disk.statistics();
    Histogram waits;
    std::deque<std::pair<Position, Instant>> unsynced;
    for (Instant now = start; !is_over(now - start) || !unsynced.empty(); now = Clock::now()) {
      const Position synced = voter_.disk.progress().synced;
      for (; !unsynced.empty() && unsynced.front().first <= synced; unsynced.pop_front())
        waits.record(now - unsynced.front().second);
      voter_.disk.set_acknowledged(synced);
      voter_.disk.set_table_bytes(voter_.table.used());
      voter_.feed.poll(end_);
      const double due_ns =
          bytes_per_second > 0 ? 1e9 * static_cast<double>(end_.position - first) / bytes_per_second : 0;
      const Instant due = due_ns > 0 ? start + Duration(static_cast<std::int64_t>(due_ns)) : now;
      if (due > now || is_over(now - start) || end_.position - synced > voter_.ring.size() / 2) continue;
      add_record();
      unsynced.emplace_back(end_.position, due);
    }
    const double seconds = to_seconds(Clock::now() - start);
    const Disk::Statistics after = voter_.disk.statistics();
    fmt::print(
        "{}: {:.0f} MB/s, {:.0f} syncs/s, {} checkpoints, {} MiB of log; wait p50 {:.0f} p99 {:.0f} p99.9 "
        "{:.0f} max {:.0f} us\n",
        name, (end_.position - first) / seconds / 1e6, (after.syncs - before.syncs) / seconds,
        after.checkpoints - before.checkpoints, after.log_bytes >> 20, to_microseconds(waits.quantile(0.5)),
        to_microseconds(waits.quantile(0.99)), to_microseconds(waits.quantile(0.999)),
        to_microseconds(waits.max()));
  }

 private:
  void add_record() {
    std::byte* const start = voter_.ring.range(end_.position, end_.position).data();
    log::RecordHeader header{
        .kind = log::RecordKind::writes, .previous = end_.sequence, .committed = end_.position};
    writes::ChangeEncoder encoder(start + sizeof header);
    for (; encoder.end() < start + kRecordBytes; ++header.count) {
      const std::array<std::uint64_t, 2> key{has_every_key() ? random_.below(keys_) : created_, 0};
      store_at(value_.data(), random_.next());
      if (has_every_key() && change_bytes_ < kValueBytes) {
        encoder.patch(to_text(bytes_of(key)), 0, Bytes(value_).first(change_bytes_));
      } else {
        encoder.put(to_text(bytes_of(key)), value_);
      }
      encoder.end_write();
      created_ += !has_every_key();
    }
    header.size = encoder.end() - start;
    store_at(start, header);
    const Bytes bytes(start, header.size);
    const log::Record record{header, bytes.subspan(sizeof header)};
    end_.advance(record);
    voter_.disk.write_to(end_.position);
    require(applier_.apply(record), "the table has room for every key");
    voter_.feed.on_applied(bytes);
  }

  Voter& voter_;
  const std::uint64_t keys_;
  const std::size_t change_bytes_;
  writes::Applier applier_{voter_.table};
  Random random_{1};
  Buffer value_ = Buffer(kValueBytes, std::byte{1});
  log::Point end_;
  std::uint64_t created_ = 0;
};

void run(std::span<char*> arguments) {
  if (arguments.size() < 5)
    fail("usage: disk_benchmark NEW_FOLDER KEYS CHANGE_BYTES BYTES_PER_SECOND TIME...");
  const Options options{.folder = arguments[0], .idle = Idle::spin};
  Folder(options.folder, Folder::Access::create).expect_unused();
  const std::uint64_t keys = parse_size(arguments[1]);
  std::uint64_t hash = 0;
  {
    Voter voter(options, keys);
    Load load(voter, keys, parse_size(arguments[2]));
    load.run("fill", 0, [&](Duration) { return load.has_every_key(); });
    for (const char* time : arguments.subspan(4))
      load.run("load", parse_size(arguments[3]),
               [most = parse_duration(time)](Duration spent) { return spent > most; });
    hash = voter.table.hash();
  }
  const Instant start = Clock::now();
  Voter voter(options, keys);
  const Duration restart = Clock::now() - start;
  writes::Applier applier(voter.table);
  Bytes rest = voter.ring.range(voter.disk.recovered().applied.position, voter.disk.recovered().end);
  while (const auto record = log::take_record(rest)) require(applier.apply(*record), "the tail fits");
  require(voter.table.hash() == hash, "a restart gives the same state");
  fmt::print("restart: {:.2f} s\n", to_microseconds(restart) / 1e6);
}

}  // namespace
}  // namespace tidecast::disk

int main(int argc, char** argv) {
  try {
    tidecast::disk::run(std::span(argv, argc).subspan(1));
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
