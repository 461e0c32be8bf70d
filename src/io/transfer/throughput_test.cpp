// Measures a snapshot's transfer over loopback, under write load. Not part of the test suite; run it with
//   build/transfer_test --gtest_also_run_disabled_tests --gtest_filter='*Throughput*'
#include "transfer/test_rig.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::uint64_t kKeys = 5'000'000;
constexpr std::uint64_t kCapacity = 3ULL << 30;
constexpr std::size_t kValueBytes = 400;
constexpr std::size_t kWritesPerRecord = 64;

struct Load {
  writes::Verb verb;
  std::size_t bytes;
  double writes_per_second;
};

void write_record(snapshot::TestBook& book, const Load& load,
                  const std::function<std::uint64_t()>& next_key) {
  const std::string bytes = book.text(load.bytes);
  Buffer requests;
  for (std::size_t i = 0; i < kWritesPerRecord; ++i) {
    const std::string key = std::to_string(next_key());
    const writes::Clause clause{load.verb, key, bytes};
    writes::encode_write({&clause, 1}, requests);
  }
  book.write_record(requests);
}

double seconds_since(Instant start) { return to_seconds(Clock::now() - start); }

// Of every thread but this one, which writes the table.
double others_cpu_seconds() {
  const auto read = [](clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  };
  return read(CLOCK_PROCESS_CPUTIME_ID) - read(CLOCK_THREAD_CPUTIME_ID);
}

TEST(DISABLED_Throughput, SnapshotUnderLoad) {
  snapshot::TestBook book(kCapacity);
  for (std::uint64_t key = 0; key < kKeys;) {
    write_record(book, {writes::Verb::put, kValueBytes, 0}, [&] { return key++; });
  }
  Options options = test_options();
  options.bytes_per_second = 100ULL << 30;
  TestListener listener;
  const Donor donor(options, std::move(listener.fd), book.feed, nullptr);
  TestFetcher replica(options, kCapacity);
  Random random(1);

  // The first round also faults in the replica's memory, which a node does when it starts.
  for (const Load& load :
       {Load{}, Load{}, Load{writes::Verb::patch, 16, 1.5e6}, Load{writes::Verb::put, kValueBytes, 0.5e6},
        Load{writes::Verb::put, kValueBytes, 1.5e6}}) {
    const Instant start = Clock::now();
    const double others_before = others_cpu_seconds();
    double writes = 0;
    std::optional<log::FetchEnd> ending;
    replica.fetcher.fetch_snapshot(listener.address, {});
    while (!(ending = replica.fetcher.take_ending())) {
      book.feed.poll(book.applied);
      if (writes >= seconds_since(start) * load.writes_per_second) continue;
      write_record(book, load, [&] { return random.below(kKeys); });
      writes += kWritesPerRecord;
    }
    const double seconds = seconds_since(start);
    const double stream_gb = replica.fetcher.bytes_received() / 1e9;
    fmt::print("{:.2f} M writes/s of {} bytes: {:.2f} GB/s of values, {:.2f} of stream, {:.2f} core-s/GB\n",
               writes / seconds / 1e6, load.bytes, kKeys * kValueBytes / seconds / 1e9, stream_gb / seconds,
               (others_cpu_seconds() - others_before) / stream_gb);
    EXPECT_EQ(ending->result, log::FetchEnd::Result::loaded) << ending->cause;
  }
}

}  // namespace
}  // namespace tidecast::transfer
