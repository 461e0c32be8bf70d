#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "table/handout.hpp"
#include "table/prefaulter.hpp"
#include "table/size.hpp"

namespace tidecast::table {

class Files;

// The writer's mapping of a table: a fresh Header, then zeros. No other mapping or descriptor can change it.
// Bytes outside its extent are never touched, and so take no memory.
class Memory {
 public:
  // Private, and touched only as it fills.
  Memory(const Identity& identity, Extent extent);
  // Replaces the table at `file`, and lets local readers open it there. The heap is not reserved yet.
  // If it `wants_kept`, it takes that table's bytes, provided that it has this identity and is of this boot.
  Memory(const Identity& identity, Extent extent, const std::filesystem::path& file, const std::string& group,
         bool wants_kept = false, std::span<const int> door_cores = {}, const Fd& vmclock = {});
  Memory(Memory&&) noexcept;
  // A file stays, and its readers are told `stopped`.
  ~Memory();

  // Moves the `used` bytes into the table's file, for the next writer, and leaves nothing of use here, even
  // if it throws. Several threads call `on_progress`, every few milliseconds.
  void keep(Extent used, const std::function<void()>& on_progress);
  bool was_kept() const { return was_kept_; }

  std::byte* data() const { return addresses_.data(); }
  Header& header() const { return *reinterpret_cast<Header*>(data()); }

  // Throws if there is no room for the bytes before `end`, as far as they are of the first extent's front.
  void reserve(std::uint64_t end) {
    if (!prefaulter_->reach(end)) [[unlikely]]
      fail_to_reserve();
  }
  // The same for all of its back.
  void reserve_back();

  // These are for any one thread, beside the writer.
  Extent extent() const { return extent_; }
  // Reserves one more huge page of `goal`, or throws.
  void extend_toward(Extent goal);
  // Those that the process had at first. Work on the whole table may use them all.
  std::span<const int> cores() const { return cores_; }

  // False if new readers would not find this table under its name. It makes system calls.
  bool has_its_files() const;
  // Makes that so. If it throws, it can be tried again.
  void remake_files();

 private:
  void make_pieces();
  bool take_kept(const Identity& identity);
  void copy_to(const Fd& file, Extent used, const std::function<void()>& on_progress);
  void drop_piece(std::size_t index);
  bool gathers() const;
  Prefaulter prefaulter_from(std::uint64_t start) const;
  [[noreturn]] void fail_to_reserve() const;

  Addresses addresses_;
  Extent extent_;
  std::vector<int> cores_;            // None if it is private.
  std::unique_ptr<Handout> handout_;  // Both are null if it is private.
  std::unique_ptr<Files> files_;
  bool was_kept_ = false;
  std::optional<Prefaulter> prefaulter_;
};

}  // namespace tidecast::table
