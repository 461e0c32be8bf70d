// For tests: a hook on the calls that change files, and power cuts between them. crash_test.cpp defines those
// calls.
#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>

#include "disk/contents.hpp"
#include "disk/test_voter.hpp"

namespace tidecast::disk::test {

struct Call {
  enum class Kind { write, sync, name } kind;
  int fd = -1;
  std::uint64_t offset = 0;
  std::size_t size = 0;
};

// Runs before each call, which then fails with the errno that it returns. Calls run one at a time.
using Hook = std::function<int(const Call&)>;
inline std::recursive_mutex calls_mutex;
inline Hook hook;

inline void set_hook(Hook next) {
  const std::lock_guard lock(calls_mutex);
  hook = std::move(next);
}

// While there is such a file, each read that covers that byte of it fails, as at a bad sector.
inline std::atomic<ino_t> unreadable_file{0};
inline std::atomic<off_t> unreadable_byte{0};
// The next read of this file clears it, and then takes 2.5 s.
inline std::atomic<ino_t> stalling_file{0};

// A call that frees part of a file waits for as long as the first is set, and sets the second if it does.
inline std::atomic<bool> freeing_hangs{false}, freeing_has_hung{false};

// If it is not zero, the files of a folder can reserve no more bytes than this, whatever the disk has free.
inline std::atomic<std::uint64_t> quota_bytes{0};

inline ino_t inode_of(const fs::path& file) {
  struct stat status{};
  require(::stat(file.c_str(), &status) == 0, "the file exists");
  return status.st_ino;
}

// Makes copies of a folder as a power cut could leave it.
class PowerCuts {
 public:
  PowerCuts(fs::path folder, std::uint64_t seed) : folder_(std::move(folder)), random_(seed) {
    fs::create_directory(folder_);
    keep_names();
  }

  void note(const Call& call) {
    if (call.kind == Call::Kind::name) return;
    const fs::path file = fmt::format("/proc/self/fd/{}", call.fd);
    if (call.kind == Call::Kind::write) {
      std::string old(call.size, '\0');
      std::ifstream(file, std::ios::binary).seekg(call.offset).read(old.data(), old.size());
      unsynced_[inode_of(file)].emplace_back(call.offset, std::move(old));
    } else if (fs::equivalent(file, folder_)) {
      keep_names();
    } else {
      unsynced_.erase(inode_of(file));
    }
  }

  // With the folder's names as they are, or as they were at its last sync.
  //
  // Noise in two blocks of a write can be the very bytes of damage. Only where a start says so is the copy
  // made again, with the same tears and noise in one block of each.
  void copy(const fs::path& to) {
    const Random before = random_;
    copy_with_noise_in(SIZE_MAX, to);
    if (!is_called_damaged(to)) return;
    random_ = before;
    copy_with_noise_in(1, to);
  }

 private:
  static constexpr std::size_t kSector = wal::kSector;

  void copy_with_noise_in(std::size_t blocks, const fs::path& to) {
    fs::create_directory(to);
    for (const fs::path& file : fs::directory_iterator(random_.chance(0.5) ? folder_ : synced_names_)) {
      const fs::path image = to / file.filename();
      copy_sparsely(file, image);
      for (const auto& [offset, old] : unsynced_[inode_of(file)]) tear(image, offset, old, blocks);
    }
  }

  static bool is_called_damaged(const fs::path& image) {
    const Folder folder(image, Folder::Access::read);
    const std::string error = error_of([&] { const Contents contents(folder); });
    return error.find("was not torn") != std::string::npos;
  }

  void keep_names() {
    synced_names_ = scratch_ / std::to_string(++folder_syncs_);
    fs::create_directory(synced_names_);
    fs::copy(folder_, synced_names_, fs::copy_options::create_hard_links | fs::copy_options::recursive);
  }

  static void copy_sparsely(const fs::path& from, const fs::path& to) {
    constexpr std::size_t kMostUsed = 64 * 1024;
    std::string start(kMostUsed, '\0');
    std::ifstream(from, std::ios::binary).read(start.data(), start.size());
    require(start.back() == '\0', "the test's files are blank after their start");
    std::ofstream(to, std::ios::binary) << start;
    fs::resize_file(to, fs::file_size(from));
  }

  // From some sector on, or here and there, the write leaves old bytes, zeros or noise.
  void tear(const fs::path& image, std::uint64_t offset, const std::string& old, std::size_t noisy_blocks) {
    std::fstream file(image, std::ios::in | std::ios::out | std::ios::binary);
    const std::uint64_t first = random_.below(old.size() / kSector + 1) * kSector;
    const double share = random_.chance(0.5) ? 1 : 0.3;
    const std::uint64_t remains = random_.below(3);
    const std::uint64_t from = random_.chance(0.3) ? 0 : first;
    for (std::size_t at = from; at < old.size(); at += kSector) {
      std::string sector = remains == 2 ? std::string(kSector, '\0') : old.substr(at, kSector);
      if (remains == 1 && at / wal::kBlock - from / wal::kBlock < noisy_blocks)
        std::ranges::generate(sector, [&] { return static_cast<char>(random_.next()); });
      if (random_.chance(share)) file.seekp(offset + at) << sector;
    }
  }

  Scratch scratch_;
  fs::path folder_;
  fs::path synced_names_;
  int folder_syncs_ = 0;
  Random random_;
  std::map<ino_t, std::vector<std::pair<std::uint64_t, std::string>>> unsynced_;
};

}  // namespace tidecast::disk::test
