#pragma once

#include "feed/service.hpp"
#include "writes/change_encoder.hpp"

namespace tidecast::feed {

// For tests, benchmarks and fuzzers: a log in a ring, with the feed of it.
class TestLog {
 public:
  static constexpr ClusterId kBook{0xb00c};

  explicit TestLog(std::size_t bytes = 4096) : ring(bytes), service(ring, nullptr, {}) {
    service.source().set_book(kBook);
  }

  void add(log::RecordKind kind, Bytes body, std::uint64_t count, std::int64_t unix_ns = 0) {
    const log::RecordHeader header{.size = static_cast<std::uint32_t>(sizeof header + body.size()),
                                   .kind = kind,
                                   .epoch = kind == log::RecordKind::opening ? epoch.next() : epoch,
                                   .previous_epoch = epoch,
                                   .previous = end.sequence,
                                   .count = count,
                                   .unix_ns = unix_ns};
    const MutableBytes room = ring.claim(end.position, end.position + header.size);
    store_at(room.data(), header);
    copy_bytes(body, room.subspan(sizeof header));
    log::seal(room);
    end.pass(header);
    epoch = header.epoch;
  }

  // One record. Each write puts `value` in each of its keys.
  void write(const std::vector<std::vector<std::string_view>>& writes, std::string_view value = "v",
             std::int64_t unix_ns = 0) {
    Buffer body;
    for (const auto& keys : writes) {
      Buffer items((1 + keys.size()) * (2 * kMaxKeyBytes + value.size()));
      writes::ChangeEncoder encoder(items.data());
      for (const std::string_view key : keys) encoder.put(key, to_bytes(value));
      encoder.end_write();
      append(body, Bytes(items).first(encoder.end() - items.data()));
    }
    add(log::RecordKind::writes, body, writes.size(), unix_ns);
  }

  void open_epoch(std::uint64_t numbers, std::int64_t unix_ns = 0) {
    add(log::RecordKind::opening, bytes_of(log::Opening{.roster = {{{1}}}}), numbers, unix_ns);
  }

  void acknowledge() { service.source().publish({end.position, end.position}, 0, end); }

  log::Ring ring;
  Service service;
  Spot end;
  Epoch epoch;
};

}  // namespace tidecast::feed
