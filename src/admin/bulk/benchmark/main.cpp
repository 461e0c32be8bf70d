// Makes FOLDER/backup and FOLDER/archive for benchmarks/stored-book. The archive's writes each patch two keys
// and put a third, and take a millisecond for each 100, from 2027-01-05T09:00:00Z. Half of their keys are
// among the busiest thousandth. It prints the state hash at the end.
#include <fstream>

#include "disk/archive.hpp"
#include "disk/snapshot_file.hpp"
#include "snapshot/snapshot.hpp"
#include "snapshot/test_book.hpp"

namespace tidecast::bulk {
namespace {

constexpr ClusterId kCluster{7};
constexpr std::uint64_t kRecordWrites = 100;
constexpr std::size_t kMostPutAgain = 4096;  // Larger values are only patched, evenly.

std::string key_of(std::uint64_t number) { return fmt::format("a:{:02}:{:09}", number % 100, number); }

void make(const std::filesystem::path& folder, std::uint64_t keys, std::size_t value_bytes,
          std::uint64_t writes) {
  snapshot::TestBook book(table::Table::cost(key_of(0).size(), value_bytes) * keys / 8 * 9 + (32 << 20));
  const auto write = [&](std::uint64_t count, const auto& encode) {
    Buffer requests;
    for (std::uint64_t i = 0; i < count; ++i) {
      encode(i, requests);
      if ((i + 1) % kRecordWrites == 0 || i + 1 == count || requests.size() > 512 << 10)
        book.write_record(std::exchange(requests, {}));
    }
  };
  book.open_epoch(1);
  write(keys, [&](std::uint64_t key, Buffer& to) {
    writes::encode_write(std::array{writes::Clause{writes::Verb::put, key_of(key), book.text(value_bytes)}},
                         to);
  });
  std::ofstream backup(folder / "backup", std::ios::binary);
  snapshot::write_still(book.table, book.applied, [&](Bytes bytes) { backup << to_text(bytes); });
  backup << to_text(bytes_of(disk::BackupTrailer{kCluster}));

  disk::ArchiveWriter archive(folder / "archive", kCluster);
  Buffer records;
  std::int64_t unix_ns = 1'799'139'600'000'000'000;
  book.on_record = [&](Bytes record) {
    append(records, record);
    const MutableBytes added = std::span(records).last(record.size());
    store_at(&added[offsetof(log::RecordHeader, unix_ns)], unix_ns += 1'000'000);
    log::seal(added);
    if (records.size() > 1 << 20) archive.append(std::exchange(records, {}));
  };
  Random random(1);
  const auto any_key = [&] { return key_of(random.below(random.chance(0.5) ? keys / 1000 + 1 : keys)); };
  write(writes, [&](std::uint64_t, Buffer& to) {
    if (value_bytes > kMostPutAgain) {
      writes::encode_write(
          std::array{writes::Clause{writes::Verb::patch, key_of(random.below(keys)), book.text(8)}}, to);
      return;
    }
    writes::encode_write(std::array{writes::Clause{writes::Verb::patch, any_key(), book.text(8)},
                                    writes::Clause{writes::Verb::patch, any_key(), book.text(8), 8},
                                    writes::Clause{writes::Verb::put, any_key(), book.text(value_bytes)}},
                         to);
  });
  if (!records.empty()) archive.append(records);
  fmt::print("{:016x}\n", book.table.hash());
}

}  // namespace
}  // namespace tidecast::bulk

int main(int argc, char** argv) {
  try {
    if (argc != 5) tidecast::fail("usage: bulk_benchmark FOLDER KEYS VALUE_BYTES WRITES");
    tidecast::bulk::make(argv[1], std::stoull(argv[2]), std::stoull(argv[3]), std::stoull(argv[4]));
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
