#include "table/memory.hpp"

#include <fcntl.h>
#include <grp.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <vector>

#include "base/owner.hpp"
#include "table/clock_identity.hpp"

namespace tidecast::table {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

Fd lock(const std::string& file) {
  const std::string path = file + ".lock";
  Fd fd = create_for_owner(path, O_RDWR);
  if (!fd) fail_errno("cannot create {}", path);
  if (::flock(fd.get(), LOCK_EX | LOCK_NB) == 0) return fd;
  if (errno == EWOULDBLOCK) fail("a running node already uses the table {}: give each node its own", file);
  fail_errno("cannot lock {}", path);
}

void punch(int fd, std::uint64_t from, std::uint64_t to) {
  ::fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, to - from);
}

// Readers may keep a dead table mapped for ever, so its memory is given back without waiting for them.
// The file keeps its size, since a read past the end would be a SIGBUS.
void retire(int fd, Header& header, std::uint64_t size) {
  header.withdraw(Condition::stopped);
  punch(fd, kIndexOffset, size);
}

// The header goes before the file grows, or a reader could take the zeros for missing keys.
void regrow(int fd, const Identity& identity) {
  struct stat status{};
  if (::fstat(fd, &status) != 0 || std::cmp_greater_equal(status.st_size, identity.size)) return;
  punch(fd, 0, identity.size);
  if (::ftruncate(fd, identity.size) == 0) std::ignore = ::pwrite(fd, &identity, sizeof identity, 0);
}

std::string path_of(const Fd& fd) { return fmt::format("/proc/self/fd/{}", fd.get()); }

// Its owner gets that permission only for this call.
Fd reopen_to_write(const Fd& fd, mode_t mode, const std::string& file) {
  ::fchmod(fd.get(), mode | S_IWUSR);
  Fd writable(::open(path_of(fd).c_str(), O_RDWR | O_CLOEXEC));
  if (!writable) fail_errno("cannot replace the table {}", file);
  ::fchmod(fd.get(), mode & ~S_IWUSR);
  return writable;
}

// The lock file names the table's file, so that a node knows its own whatever damage has done to its bytes.
// The time of birth tells apart files that have had the same inode.
using FileId = std::array<std::uint64_t, 5>;

FileId id_of(const Fd& fd) {
  struct statx status{};
  if (::statx(fd.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
    fail_errno("cannot examine the table's file");
  return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
          static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec};
}

// Without room for this, the table is still known by its magic.
void note_as_own(const Fd& lock, const Fd& table) {
  const FileId id = id_of(table);
  std::ignore = ::pwrite(lock.get(), id.data(), sizeof id, 0);
}

bool is_noted_as_own(const Fd& table, const std::string& file) {
  const Fd lock(::open((file + ".lock").c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  FileId id{};
  return lock && ::pread(lock.get(), id.data(), sizeof id, 0) == sizeof id && id == id_of(table);
}

// For reading. None if there is no such file.
Fd open_earlier_table(const std::string& file, Identity& earlier, struct stat& status) {
  Fd fd(::open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!fd && errno == ENOENT) return {};
  if (!fd || ::fstat(fd.get(), &status) != 0) fail_errno("cannot replace the table {}", file);

  earlier = {.magic = {}};
  if (!S_ISREG(status.st_mode) || ::pread(fd.get(), &earlier, sizeof earlier, 0) < 0 ||
      (earlier.magic != Identity::kMagic && !is_noted_as_own(fd, file)))
    fail("{} is not a Tidecast table: remove it, or choose another path", file);
  return fd;
}

// The tables of all releases have these where withdraw() writes them.
static_assert(offsetof(Header, deadline_ns) == 128 && offsetof(Header, generation) == 152 &&
              offsetof(Header, condition) == 168);

// Returns its file, if it had memory to give back.
Fd retire_earlier_table(const std::string& file) {
  Identity earlier;
  struct stat status{};
  Fd fd = open_earlier_table(file, earlier, status);
  if (!fd || earlier.version > Identity::kVersion || std::cmp_less(status.st_size, kPageBytes)) return {};
  fd = reopen_to_write(fd, status.st_mode, file);
  const Mapping header(kIndexOffset, kReadWrite, MAP_SHARED, fd.get());
  retire(fd.get(), *reinterpret_cast<Header*>(header.data()), status.st_size);
  return fd;
}

void share_with(int fd, const std::string& group_name) {
  std::vector<char> strings(1 << 20);
  group entry{};
  group* found = nullptr;
  ::getgrnam_r(group_name.c_str(), &entry, strings.data(), strings.size(), &found);
  if (found == nullptr) fail("there is no group named {:?} to read the table", group_name);
  if (::fchown(fd, -1, found->gr_gid) != 0 || ::fchmod(fd, 0440) != 0)
    fail_errno("cannot give the table to group {:?}, of which the node's user must be a member", group_name);
}

std::string draft_of(const std::string& file) { return file + ".new"; }

Fd create_draft(const std::string& file) {
  const std::string draft = draft_of(file);
  ::unlink(draft.c_str());
  Fd fd = create_for_owner(draft, O_RDWR | O_EXCL, 0400);
  if (!fd) fail_errno("cannot create {}", draft);
  return fd;
}

bool is_named(const Fd& fd, const std::string& file) {
  struct stat held{};
  struct stat named{};
  return ::fstat(fd.get(), &held) == 0 && ::stat(file.c_str(), &named) == 0 && held.st_dev == named.st_dev &&
         held.st_ino == named.st_ino;
}

// At `at`, if that is not null. Null if there is no room.
void* map_piece(void* at, std::size_t size, const Fd& fd, std::uint64_t offset) {
  void* piece = ::mmap(at, size, kReadWrite, MAP_SHARED | (at ? MAP_FIXED : 0), fd.get(), offset);
  if (piece == MAP_FAILED) fail_errno("cannot map the table");
  ::madvise(piece, size, MADV_HUGEPAGE);
  if (::madvise(piece, size, MADV_POPULATE_WRITE) == 0 || at) return piece;
  ::munmap(piece, size);
  return nullptr;
}

std::string no_room(std::uint64_t size, const std::string& file) {
  if (file.empty()) return fmt::format("no room in memory for a table of {} bytes", size);
  return fmt::format("no room for the {} bytes of the table {}: make room there, or lower `memory`", size,
                     file);
}

void expect_room(std::uint64_t size, const std::string& file) {
  struct statvfs room{};
  if (::statvfs(std::filesystem::absolute(file).parent_path().c_str(), &room) != 0)
    fail_errno("cannot examine the folder of the table {}", file);
  struct stat earlier{};
  ::stat(file.c_str(), &earlier);
  const std::uint64_t freed = earlier.st_blocks * S_BLKSIZE;
  // A tmpfs without a limit reports no blocks.
  if (room.f_blocks != 0 && room.f_bavail * room.f_frsize + freed < size) fail("{}", no_room(size, file));
}

Mapping map_file(int fd, std::uint64_t size, const std::string& file) {
  if (::ftruncate(fd, size) != 0) fail_errno("cannot reserve {} bytes for the table {}", size, file);
  expect_room(size, file);
  Mapping mapping(size, kReadWrite, MAP_SHARED, fd);
  ::madvise(mapping.data(), size, MADV_HUGEPAGE);
  return mapping;
}

}  // namespace

std::optional<Identity> check_path(const std::string& file, std::uint64_t size) {
  Fd lock(::open((file + ".lock").c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  const bool is_running = lock && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
  lock = Fd();  // A node may be about to start.
  Identity earlier;
  struct stat status{};
  const Fd table = open_earlier_table(file, earlier, status);
  // The packaged unit keeps a running node's table immutable. The mode does not hold up its owner.
  if (table && !is_running && ::eaccess(file.c_str(), W_OK) != 0 &&
      (errno != EACCES || status.st_uid != ::geteuid()))
    fail_errno("cannot replace the table {}", file);
  expect_room(size, file);
  return is_running ? std::optional(earlier) : std::nullopt;
}

Memory::Memory(const Identity& identity)
    : mapping_(identity.size, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) {
  constexpr std::uint64_t kWorthHugePages = 64 << 20;
  // A table that holds little starts no thread, and touches little of a large index.
  constexpr std::uint64_t kWorthThreads = 64 << 20;
  prefaulter_.emplace(MutableBytes(data(), identity.size),
                      round_up(heap_offset(identity.slots), kHugePageBytes) + kWorthThreads);
  ::madvise(data(), identity.size, identity.size < kWorthHugePages ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  new (data()) Header{.identity = identity};
}

Memory::Memory(const Identity& identity, const std::filesystem::path& file, const std::string& group,
               bool wants_kept)
    : path_(file), group_(group), lock_(lock(file)), identity_(identity) {
  identity_.clock = clock_identity();
  identity_.vacant = Slot::kVacantInFile;
  if (wants_kept && take_kept()) return;
  const std::string draft = draft_of(file);
  file_ = create_draft(file);
  try {
    if (!group.empty()) share_with(file_.get(), group);
    mapping_ = map_file(file_.get(), identity.size, file);
    const Fd earlier = retire_earlier_table(file);  // Only now, so that a bad setting costs no kept table.
    prefaulter_.emplace(MutableBytes(data(), identity.size), 0);
    reserve(heap_offset(identity.slots));
    new (data()) Header{.identity = identity_};
    // On a disk, the next start must recognise the file even after a power cut.
    if (::msync(data(), kIndexOffset, MS_SYNC) != 0 || ::rename(draft.c_str(), file.c_str()) != 0)
      fail_errno("cannot create the table {}", file.string());
    note_as_own(lock_, file_);
    // Reads that were under way have brought pages back, which no later start could reach.
    if (earlier) punch(earlier.get(), kIndexOffset, ::lseek(earlier.get(), 0, SEEK_END));
    guard_file();
  } catch (...) {
    ::unlink(draft.c_str());
    throw;
  }
}

bool Memory::take_kept() {
  Fd file(::open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  Identity found{.magic = {}};
  struct stat status{};
  if (!file || ::pread(file.get(), &found, sizeof found, 0) < 0 || found != identity_ ||
      ::fstat(file.get(), &status) != 0 || std::cmp_less(status.st_size, identity_.size))
    return false;
  file = reopen_to_write(file, status.st_mode, path_);
  mapping_ = Mapping(identity_.size, kReadWrite, MAP_SHARED, file.get());
  ::madvise(data(), identity_.size, MADV_HUGEPAGE);
  // The pages are there, and a read fault maps their neighbours too.
  prefaulter_.emplace(MutableBytes(data(), identity_.size), 0, MADV_POPULATE_READ);
  file_ = std::move(file);
  guard_file();
  return was_kept_ = true;
}

void Memory::guard_file() {
  watch_.watch(path_of(file_));
  guard_.reset();
  guard_ = std::make_unique<BusGuard>(Bytes(data(), mapping_.size()),
                                      [fd = file_.get(), identity = identity_](void* page) {
                                        regrow(fd, identity);
                                        return ::madvise(page, kPageBytes, MADV_POPULATE_WRITE) == 0;
                                      });
}

void Memory::reserve_from(std::uint64_t start) {
  const int advice = was_kept_ ? MADV_POPULATE_READ : MADV_POPULATE_WRITE;
  if (!Prefaulter({data(), mapping_.size()}, start, advice).reach(mapping_.size())) fail_to_reserve();
}

void Memory::mend_truncation() {
  if (file_) regrow(file_.get(), identity_);
}

void Memory::keep() {
  header().withdraw(Condition::stopped);
  guard_.reset();
  file_ = Fd();
  was_kept_ = true;
}

bool Memory::has_its_file() const {
  return !old_file_ && is_named(file_, path_) && is_named(lock_, path_ + ".lock");
}

std::vector<Memory::Folder> Memory::folders_above(const std::filesystem::path& file) {
  std::vector<Folder> folders;
  if (file.empty()) return folders;
  std::filesystem::path path;
  for (const std::filesystem::path& name : std::filesystem::absolute(file).parent_path()) {
    struct stat status{};
    path /= name;
    if (::stat(path.c_str(), &status) == 0) folders.push_back({path, status.st_mode & 07777, status.st_gid});
  }
  return folders;
}

void Memory::make_folders() const {
  for (const Folder& folder : folders_) {
    if (!std::filesystem::create_directory(folder.path)) continue;
    std::ignore = ::lchown(folder.path.c_str(), -1, folder.group);  // Only a member may give that group.
    if (::chmod(folder.path.c_str(), folder.mode) != 0) fail_errno("cannot create {}", folder.path.string());
  }
}

// The kernel gives no new name to a file that has lost its last one, so the bytes must be copied.
bool Memory::move_to_new_file() {
  if (!is_named(lock_, path_ + ".lock")) {
    make_folders();
    lock_ = lock(path_);
    note_as_own(lock_, file_);
  }
  if (has_its_file()) return true;
  if (!old_file_) begin_move();
  if (moved_ < mapping_.size()) move_piece();
  if (moved_ < mapping_.size()) return false;
  punch(old_file_.get(), kIndexOffset, mapping_.size());  // Again, for reads that were under way.
  old_file_ = Fd();
  if (::msync(data(), kIndexOffset, MS_SYNC) != 0 || ::rename(draft_of(path_).c_str(), path_.c_str()) != 0)
    fail_errno("cannot create the table {}", path_);
  note_as_own(lock_, file_);
  return true;
}

void Memory::begin_move() {
  retire_earlier_table(path_);
  Fd draft = create_draft(path_);
  if (!group_.empty()) share_with(draft.get(), group_);
  if (::ftruncate(draft.get(), mapping_.size()) != 0) fail_errno("cannot create the table {}", path_);
  old_file_ = std::exchange(file_, std::move(draft));
  moved_ = 0;
  guard_file();
}

void Memory::move_piece() {
  static_assert(kIndexOffset <= kHugePageBytes);
  const std::size_t size = std::min(kHugePageBytes, mapping_.size() - moved_);
  const Mapping old_header(kIndexOffset, kReadWrite, MAP_SHARED, old_file_.get());
  void* piece = map_piece(nullptr, size, file_, moved_);
  if (!piece) fail_to_reserve();
  std::memcpy(piece, data() + moved_, size);
  ::munmap(piece, size);
  map_piece(data() + moved_, size, file_, moved_);

  if (moved_ == 0) reinterpret_cast<Header*>(old_header.data())->withdraw(Condition::loading);
  const std::uint64_t from = std::max(moved_, kIndexOffset);
  moved_ += size;
  punch(old_file_.get(), from, moved_);
}

// Not an Error, which whoever is filling the table would blame on the file that it reads.
void Memory::fail_to_reserve() const { throw std::runtime_error(no_room(mapping_.size(), path_)); }

Memory::~Memory() {
  prefaulter_.reset();
  if (file_) retire(file_.get(), header(), mapping_.size());
}

}  // namespace tidecast::table
