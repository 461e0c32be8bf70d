#pragma once

#include <filesystem>
#include <functional>

#include "base/fd.hpp"
#include "base/random.hpp"
#include "disk/spill_index.hpp"
#include "table/scan.hpp"

namespace tidecast::disk {

// Users' entries, in a file that has no name and so ends with the process. Each has a checksum. The file is
// made when the first is added, and closed up whenever half of it is unused.
//
// It throws snapshot::TableError, since its failures say nothing against the input.
class SpillFile {
 public:
  explicit SpillFile(std::filesystem::path folder) : folder_(std::move(folder)) {}

  bool is_empty() const { return live_bytes_ == 0; }
  [[gnu::always_inline]] void prefetch(std::string_view key) const { index_.prefetch(hash(key)); }

  // The key is not in the file. Call flush() before anything but this.
  void add(std::string_view key, const table::Entry& entry);
  void flush();
  // Removes that key's entry, and returns it. It is valid until the next call.
  // If `stays` returns true for the size of its value, it is left there, and may not have been verified.
  std::optional<table::Entry> take(std::string_view key, const std::function<bool(std::size_t)>& stays = {});
  // As Table::scan(), while nothing changes.
  std::optional<std::uint64_t> scan(std::uint64_t cursor, const table::Visitor& visit);

 private:
  struct Stored;
  struct Found {
    std::uint64_t hash, place;
    const Stored* stored;
  };

  std::uint64_t hash(std::string_view key) const;
  Bytes read(std::uint64_t place, std::size_t most);
  void write(Bytes bytes);
  const Stored& verified(Bytes bytes) const;
  std::span<const Found> read_entries(std::uint64_t& place);
  void compact();
  [[noreturn]] void fail_to(std::string_view action, std::string_view cause) const;

  static constexpr std::uint64_t kStart = SpillIndex::kAlignment;

  const std::filesystem::path folder_;
  const std::uint64_t seed_ = unpredictable<std::uint64_t>();
  Fd file_;
  SpillIndex index_;
  std::uint64_t end_ = kStart, live_bytes_ = 0;
  std::size_t largest_ = 0;  // Of any entry so far.
  Buffer unwritten_, read_;
  std::vector<Found> found_;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> unindexed_;  // The hashes and places of the unwritten.
};

// One that ends with the process. Empty if it cannot be made, and `errno` says why.
Fd nameless_file(const std::filesystem::path& folder);

// Where a tool should spill: TMPDIR if that is set, or else `usual`.
std::filesystem::path spill_folder(const std::filesystem::path& usual = "/var/tmp");

}  // namespace tidecast::disk
