#include "table/files.hpp"

#include <fcntl.h>
#include <grp.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/owner.hpp"
#include "base/threads.hpp"

namespace tidecast::table {
namespace {

Fd lock(const std::string& file) {
  const std::string path = file + ".lock";
  Fd fd = create_for_owner(path, O_RDWR);
  if (!fd) fail_errno("cannot create {}", path);
  if (::flock(fd.get(), LOCK_EX | LOCK_NB) == 0) return fd;
  if (errno == EWOULDBLOCK) fail("a running node already uses the table {}: give each node its own", file);
  fail_errno("cannot lock {}", path);
}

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

bool is_named(const Fd& fd, const std::string& file) {
  struct stat held{};
  struct stat named{};
  return ::fstat(fd.get(), &held) == 0 && ::stat(file.c_str(), &named) == 0 && held.st_dev == named.st_dev &&
         held.st_ino == named.st_ino;
}

void expect_only_a_socket(const std::string& file) {
  if (struct stat status{}; ::lstat(socket_of(file).c_str(), &status) == 0 && !S_ISSOCK(status.st_mode))
    fail("{} is not a table's socket: move it, or choose another path", socket_of(file));
}

void try_folder(const std::string& file, const std::string& group) {
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  const Fd trial(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0400));
  if (!trial) fail_errno("cannot use the folder {} for `table`", folder.string());
  if (!group.empty()) share_with(trial.get(), group);
}

}  // namespace

void punch(const Fd& file, std::uint64_t from, std::uint64_t to) {
  ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, to - from);
}

std::optional<Identity> check_path(const std::string& file, const std::string& group) {
  try_folder(file, group);
  Fd lock(::open((file + ".lock").c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  const bool is_running = lock && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
  lock = Fd();  // A node may be about to start.
  Identity earlier;
  struct stat status{};
  const Fd table = open_earlier_table(file, earlier, status);
  // The mode does not hold up its owner.
  if (table && !is_running && ::eaccess(file.c_str(), W_OK) != 0 &&
      (errno != EACCES || status.st_uid != ::geteuid()))
    fail_errno("cannot replace the table {}", file);
  expect_only_a_socket(file);
  return is_running ? std::optional(earlier) : std::nullopt;
}

Files::Files(std::string path, std::string group, std::span<const int> cores)
    : path_(std::move(path)),
      group_(std::move(group)),
      // A door that is made again would otherwise take the one core of the thread that makes it.
      cores_(cores.empty() ? allowed_cores() : std::vector(cores.begin(), cores.end())),
      lock_(lock(path_)) {
  create_draft();
  ::unlink(draft_of(path_).c_str());
  expect_only_a_socket(path_);
}

Fd Files::create_draft() const {
  const std::string draft = draft_of(path_);
  ::unlink(draft.c_str());
  Fd fd = create_for_owner(draft, O_RDWR | O_EXCL, 0400);
  if (!fd) fail_errno("cannot create {}", draft);
  try {
    if (!group_.empty()) share_with(fd.get(), group_);
  } catch (const Error&) {
    ::unlink(draft.c_str());
    throw;
  }
  return fd;
}

void Files::replace_file(const std::function<bool(const Fd&)>& fill) try {
  Fd draft = create_draft();
  if (!fill(draft) || ::rename(draft_of(path_).c_str(), path_.c_str()) != 0)
    fail_errno("cannot create the table {}", path_);
  file_ = std::move(draft);
  note_as_own(lock_, file_);
} catch (const std::exception&) {
  ::unlink(draft_of(path_).c_str());
  throw;
}

Fd Files::open_kept(const Identity& identity) const {
  Identity found;
  struct stat status{};
  const Fd file = open_earlier_table(path_, found, status);
  if (!file || found != identity || std::cmp_less(status.st_size, identity.size)) return {};
  return reopen_to_write(file, status.st_mode, path_);
}

void Files::retire_earlier_table() const {
  Identity earlier;
  struct stat status{};
  Fd fd = open_earlier_table(path_, earlier, status);
  if (fd && std::cmp_greater(status.st_size, kIndexOffset))
    punch(reopen_to_write(fd, status.st_mode, path_), kIndexOffset, status.st_size);
}

void Files::offer(Handout& handout) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot create the table {}", path_);
  handout.life = Fd(ends[0]);
  life_ = Fd(ends[1]);
  open_door(handout);
}

// The door comes first, so that whoever reads this label is answered.
void Files::open_door(const Handout& handout) {
  replace_file([&](const Fd& draft) {
    door_ = std::make_unique<Door>(path_, draft, handout, cores_);
    // On a disk, the next start must recognise the file even after a power cut.
    return ::write(draft.get(), &handout.label, sizeof(Label)) == sizeof(Label) &&
           ::fdatasync(draft.get()) == 0;
  });
}

bool Files::offers(const Handout& handout) const {
  Label found;
  return is_named(file_, path_) && is_named(lock_, path_ + ".lock") &&
         is_named(door_->socket_file(), socket_of(path_)) &&
         ::pread(file_.get(), &found, sizeof found, 0) == sizeof found && found == handout.label;
}

void Files::remake(const Handout& handout) {
  if (!is_named(lock_, path_ + ".lock")) {
    make_folders();
    lock_ = lock(path_);
    note_as_own(lock_, file_);
  }
  Identity earlier;
  struct stat status{};
  open_earlier_table(path_, earlier, status);  // Any other file is left alone.
  expect_only_a_socket(path_);
  open_door(handout);
}

void Files::leave(const std::function<bool(const Fd&)>& fill) {
  door_.reset();
  life_ = Fd();
  replace_file(fill);
}

std::vector<Files::Folder> Files::folders_above(const std::filesystem::path& file) {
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

void Files::make_folders() const {
  for (const Folder& folder : folders_) {
    if (!std::filesystem::create_directory(folder.path)) continue;
    std::ignore = ::lchown(folder.path.c_str(), -1, folder.group);  // Only a member may give that group.
    if (::chmod(folder.path.c_str(), folder.mode) != 0) fail_errno("cannot create {}", folder.path.string());
  }
}

}  // namespace tidecast::table
