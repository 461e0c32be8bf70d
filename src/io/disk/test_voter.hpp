// For tests: a voter's disk with the part of a node that drives it, and a model of its log.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/random.hpp"
#include "base/test_scratch.hpp"
#include "disk/disk.hpp"
#include "snapshot/snapshot.hpp"
#include "wal/survey.hpp"
#include "writes/applier.hpp"
#include "writes/change_encoder.hpp"

namespace tidecast::disk::test {

namespace fs = std::filesystem;
constexpr std::uint64_t kCapacity = 16 << 20;
constexpr std::uint64_t kNever = 1ULL << 40;

inline void flip_byte(const fs::path& path, std::uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(~byte));
}

// Two bad blocks, which is more than a batch's parity makes up for.
inline void ruin_batch(const fs::path& segment, std::uint64_t offset) {
  flip_byte(segment, offset);
  flip_byte(segment, offset + wal::kBlock);
}

inline void write_at(const fs::path& path, std::uint64_t offset, const std::string& bytes) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(offset) << bytes;
}

// The same, but as a power cut leaves them, so that only other files can show that the batch was synced.
inline void tear_batch(const fs::path& segment, std::uint64_t offset) {
  for (const std::uint64_t byte : {offset, offset + wal::kBlock})
    write_at(segment, byte - byte % wal::kSector, std::string(wal::kSector, '\0'));
}

// Frees the end of a stopped voter's newest segment, so that its next start begins another.
inline void end_segment(const fs::path& folder) {
  const wal::Segment newest = wal::survey(folder, 0).segments.back();
  wal::File(wal::segment_path(folder, newest.number), wal::File::Mode::update).free_from(newest.used);
}

template <class Call>
std::string error_of(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

// A whole log from position 0, with random writes to a few keys.
class Log {
 public:
  explicit Log(std::uint64_t seed) : random_(seed) {}

  std::int64_t unix_ns = 0;  // Of later records.
  std::uint64_t keys = 8;    // Among which its writes choose.

  const log::Point& end() const { return end_; }
  Bytes range(Position from, Position to) const { return Bytes(bytes_).subspan(from.value, to - from); }

  // Later records name the present end as committed.
  void commit() { committed_ = end_.position; }
  Position committed() const { return committed_; }

  void open(Epoch epoch, std::uint64_t numbers = 1) {
    add(log::RecordKind::opening, epoch, numbers, bytes_of(log::Opening{.tag = random_.next()}));
  }

  void mark() { add(log::RecordKind::mark, end_.epoch, 0, {}); }

  void write(std::size_t count, std::size_t value_bytes) {
    Buffer body(count * (value_bytes + 64));
    writes::ChangeEncoder encoder(body.data());
    for (std::size_t i = 0; i < count; ++i) {
      encoder.put(fmt::format("key{}", random_.below(keys)), Buffer(value_bytes, std::byte(random_.next())));
      encoder.end_write();
    }
    add(log::RecordKind::writes, end_.epoch, count, {body.data(), encoder.end()});
  }

  void cut(const log::Point& end) {
    bytes_.resize(end.position.value);
    end_ = end;
  }

  void apply(Position from, Position to, table::Table& table) const {
    writes::Applier applier(table);
    for (Bytes records = range(from, to); const auto record = log::take_record(records);)
      ASSERT_TRUE(applier.apply(*record));
  }

  std::uint64_t hash_at(Position end) const {
    table::Table table(kCapacity);
    apply({}, end, table);
    return table.hash();
  }

  void write_snapshot(const Sink& sink) const {
    table::Table table(kCapacity);
    apply({}, end_.position, table);
    snapshot::write_still(table, end_, sink);
  }

 private:
  void add(log::RecordKind kind, Epoch epoch, std::uint64_t count, Bytes body) {
    const log::RecordHeader header{.size = static_cast<std::uint32_t>(sizeof header + body.size()),
                                   .kind = kind,
                                   .epoch = epoch,
                                   .previous_epoch = end_.epoch,
                                   .previous = end_.sequence,
                                   .count = count,
                                   .committed = committed_,
                                   .unix_ns = unix_ns};
    append(bytes_, bytes_of(header));
    append(bytes_, body);
    log::seal(std::span(bytes_).last(header.size));
    end_.advance({header, body});
  }

  Random random_;
  Buffer bytes_;
  log::Point end_;
  Position committed_;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the members are in the order of their making.
struct Voter {
  explicit Voter(const Options& options, std::size_t ring_bytes = 4 << 20)
      : ring(ring_bytes), disk(options, table, ring, feed, doorbell) {}

  // Runs the node's duties until `done` holds.
  template <class Predicate>
  void until(Predicate done) {
    for (feed.poll(applied); progress = disk.progress(), !done(); feed.poll(applied))
      std::this_thread::sleep_for(100us);
  }

  void submit(const Log& log) {
    const Bytes records = log.range(end, log.end().position);
    std::memcpy(ring.range(end, log.end().position).data(), records.data(), records.size());
    disk.write_to(end = log.end().position);
  }

  void sync(const Log& log) {
    submit(log);
    until([&] { return progress.synced == end; });
  }

  // Applies all that is in the ring.
  void apply() {
    const Bytes records = ring.range(applied.position, end);
    for (Bytes rest = records; const auto record = log::take_record(rest);) {
      ASSERT_TRUE(applier.apply(*record));
      applied.advance(*record);
    }
    if (!records.empty()) feed.on_applied(records);
  }

  void acknowledge(Log& log) {
    sync(log);
    log.commit();
    apply();
    disk.set_acknowledged(end);
  }

  void save(const log::Promise& promise) {
    disk.save(promise);
    await_command();
  }

  void truncate(Position to) {
    disk.truncate(end = to);
    await_command();
  }

  void install(const Log& other, Position shared = {}) {
    feed.abort();
    disk.receive_snapshot([&](const Sink& sink) { other.write_snapshot(sink); });
    table.clear();
    other.apply({}, other.end().position, table);
    applied = other.end();
    end = applied.position;
    disk.install(applied, shared);
    await_command();
  }

  // What a reader of the log gets from the batch with write `from`, up to the first gap.
  Buffer read_log(Sequence from) {
    Buffer records;
    const auto cursor = disk.read_from(from);
    error_of([&] {
      while (cursor && cursor->position() < end) append(records, cursor->read(end));
    });
    return records;
  }

  void await_command() {
    ++commands;
    until([&] { return progress.commands_done == commands; });
  }

  Doorbell doorbell;
  table::Table table{kCapacity};
  log::Ring ring;
  snapshot::Feed feed{table};
  Disk disk;
  writes::Applier applier{table};
  log::Point applied = disk.recovered().applied;
  Position end = disk.recovered().end;
  log::DiskProgress progress;
  std::uint64_t commands = 0;
};

}  // namespace tidecast::disk::test
