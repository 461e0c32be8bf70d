#include "wal/directory.hpp"

#include <dirent.h>
#include <sys/statvfs.h>

#include <atomic>
#include <cstdio>
#include <map>
#include <mutex>
#include <span>

#include "base/owner.hpp"

namespace tidecast::wal {
namespace {

struct Known {
  enum class Use { at_rest, written, retired, foreign };
  Identity identity;
  Use use = Use::at_rest;

  bool matches(const std::optional<Identity>& found) const {
    if (use == Use::at_rest || use == Use::written) return found && found->is_like(identity);
    return !found || found->birth == identity.birth;
  }
};

}  // namespace

struct Directory::State {
  std::optional<Identity> identify(const std::string& name) const try {
    return wal::identify(fd.get(), name);
  } catch (const Blocked& error) {
    throw Blocked(fmt::format("in {}, {}", path.string(), error.what()));
  }

  struct statvfs file_system() const {
    struct statvfs system{};
    if (::fstatvfs(fd.get(), &system) != 0) fail_on_name("cannot examine " + path.string());
    return system;
  }

  // Files that are open need no permission, but the next start does.
  void expect_access(const std::string& name) const {
    if (::faccessat(fd.get(), name.c_str(), R_OK | W_OK, AT_EACCESS) != 0 &&
        (errno == EACCES || errno == EPERM))
      fail_on_name("cannot read and write " + (path / name).string());
  }

  std::optional<Known> recall(const std::string& name) {
    const std::lock_guard lock(known_mutex);
    const auto file = known.find(name);
    return file == known.end() ? std::nullopt : std::optional(file->second);
  }

  void note(const std::string& name, const std::optional<Identity>& identity, Known::Use use = {}) {
    if (!is_guarded(name)) return;
    const std::lock_guard lock(known_mutex);
    if (identity) {
      known[name] = {*identity, use};
    } else {
      known.erase(name);
    }
  }

  // Without names_mutex, it may be wrong about a name that is being changed.
  bool is_as_left(const std::string& name) {
    if (!is_guarded(name)) return true;
    const std::optional<Known> before = recall(name);
    const std::optional<Identity> found = identify(name);
    if (!before) return !found;
    if (!before->matches(found)) return false;
    if (found) note_time(name, *before, *found);
    return true;
  }

  void note_time(const std::string& name, const Known& before, const Identity& found) {
    if (before.use != Known::Use::at_rest || found == before.identity) return;
    const std::lock_guard lock(known_mutex);
    const auto file = known.find(name);
    // Its writer may have begun meanwhile.
    if (file == known.end() || file->second.use != before.use || file->second.identity != before.identity)
      return;
    file->second.identity = found;
    touched.insert(name);
  }

  // These need names_mutex.
  void expect_as_left(const std::string& name) {
    if (!is_as_left(name)) report_missing(path / name);
  }
  // Before a name is removed or replaced: the name under which to keep its file, if that is somebody else's.
  std::optional<std::string> find_refuge(const std::string& name) {
    expect_as_left(name);
    const std::optional<Known> file = recall(name);
    if (!file || file->use != Known::Use::foreign || !identify(name)) return std::nullopt;
    return fmt::format("foreign-{}-{}", name, file->identity.birth.inode);
  }
  void move(const std::string& from, const std::string& to, unsigned flags = 0) {
    if (::renameat2(fd.get(), from.c_str(), fd.get(), to.c_str(), flags) != 0)
      fail_on_name("cannot rename " + (path / from).string());
    note(from, {});
  }

  std::filesystem::path path;
  Fd fd;
  std::function<bool(const std::string&)> is_guarded = [](const std::string&) { return false; };
  std::mutex names_mutex;  // Held while a name and what is known of it differ.
  std::mutex known_mutex;  // Never held during I/O, since the log's thread takes it.
  std::map<std::string, Known> known;
  std::set<std::string> touched;
  std::atomic<bool> has_met_quota{false};
  HeldRoom held_room;
};

Directory::Directory(const std::filesystem::path& path) : state_(std::make_shared<State>()) {
  state_->path = path;
  state_->fd = Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!state_->fd) fail_errno("cannot open the folder {}", path.string());
}

const std::filesystem::path& Directory::path() const { return state_->path; }

Entry Directory::operator/(std::string_view name) const { return {*this, name}; }

Fd Directory::open(const std::string& name, int flags) const {
  const bool creates = (flags & O_CREAT) != 0;
  Fd file(::openat(state_->fd.get(), name.c_str(), flags | O_CLOEXEC | (creates ? O_NOFOLLOW : 0), 0600));
  if (file && creates) give_to_owner(file, state_->fd);
  return file;
}

std::vector<std::string> Directory::names() const {
  dirent** entries = nullptr;
  const int count = ::scandirat(state_->fd.get(), ".", &entries, nullptr, nullptr);
  if (count < 0) fail_on_name("cannot list " + string());
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return names;
}

bool Directory::holds(const std::string& name) const { return state_->identify(name).has_value(); }

bool Directory::is_at_its_path() const {
  const auto found = identify(AT_FDCWD, path());
  const auto own = state_->identify("");
  return found && own && found->birth == own->birth;
}

HeldRoom& Directory::held_room() const { return state_->held_room; }

std::uint64_t Directory::unheld_bytes() const {
  const struct statvfs system = state_->file_system();
  return system.f_bavail * system.f_frsize;
}

std::uint64_t Directory::total_bytes() const {
  const struct statvfs system = state_->file_system();
  return (system.f_blocks - system.f_bfree + system.f_bavail) * system.f_frsize;
}

bool Directory::has_met_quota() const { return state_->has_met_quota; }

void Directory::note_quota() const { state_->has_met_quota = true; }

void Directory::sync() const {
  if (::fsync(state_->fd.get()) != 0) fail_errno("cannot sync {}", string());
}

void Directory::remove(const std::string& name) const {
  std::unique_lock lock(state_->names_mutex);
  if (const auto refuge = state_->find_refuge(name)) {
    state_->move(name, *refuge);
  } else if (::unlinkat(state_->fd.get(), name.c_str(), 0) != 0) {
    fail_on_name("cannot remove " + (path() / name).string());
  }
  state_->note(name, {});
  lock.unlock();
  sync();
}

void Directory::rename(const Fd& file, const std::string& from, const std::string& to,
                       std::uint64_t size) const {
  std::unique_lock lock(state_->names_mutex);
  const std::optional<Identity> identity = identify(file.get(), "");
  state_->expect_as_left(from);
  const std::optional<Identity> named = state_->identify(from);
  if (!named || !identity || !named->is_like(*identity) || identity->size != size)
    report_missing(path() / from);
  if (const auto refuge = state_->find_refuge(to)) {
    state_->move(from, *refuge);
    state_->move(*refuge, to, RENAME_EXCHANGE);  // So that a crash leaves one of them under that name.
  } else {
    state_->move(from, to);
  }
  state_->note(to, identity);
  lock.unlock();
  sync();
}

void Directory::resize(const std::string& name, const std::function<void()>& change) const {
  const std::lock_guard lock(state_->names_mutex);
  state_->expect_as_left(name);
  std::optional<Known> known = state_->recall(name);
  change();
  const std::optional<Identity> found = state_->identify(name);
  if (!known || !found) return;
  known->identity.size = found->size;
  state_->note(name, known->identity, known->use);
}

void Directory::guard(std::function<bool(const std::string&)> is_guarded) const {
  state_->is_guarded = std::move(is_guarded);
  for (const std::string& name : names()) state_->note(name, state_->identify(name));
}

bool Directory::retire_files() const {
  const std::lock_guard lock(state_->names_mutex);
  std::map<std::string, Known> found;
  bool has_foreign = false;
  for (const std::string& name : names()) {
    const auto identity = state_->is_guarded(name) ? state_->identify(name) : std::nullopt;
    if (!identity) continue;
    const std::optional<Known> file = state_->recall(name);
    const bool is_own = file && file->use != Known::Use::foreign && file->identity.birth == identity->birth;
    found[name] = {*identity, is_own ? Known::Use::retired : Known::Use::foreign};
    has_foreign |= !is_own;
  }
  const std::lock_guard known_lock(state_->known_mutex);
  state_->known = std::move(found);
  return has_foreign;
}

void Directory::check() const {
  if (!is_at_its_path()) report_missing(path());
  const std::vector<std::string> present = names();
  // The promise first, since it says most about what has happened.
  std::set<std::string, std::greater<>> all(present.begin(), present.end());
  std::unique_lock lock(state_->known_mutex);
  for (const auto& [name, file] : state_->known) all.insert(name);
  lock.unlock();
  for (const std::string& name : all) {
    if (state_->is_as_left(name)) continue;
    const std::lock_guard names_lock(state_->names_mutex);
    state_->expect_as_left(name);
  }
  state_->expect_access(".");
  for (const std::string& name : present) {
    if (watches(name)) state_->expect_access(name);
  }
}

std::set<std::string> Directory::take_touched() const {
  const std::lock_guard lock(state_->known_mutex);
  return std::exchange(state_->touched, {});
}

bool Directory::watches(const std::string& name) const {
  const std::optional<Known> file = state_->recall(name);
  return file && (file->use == Known::Use::at_rest || file->use == Known::Use::written);
}

void Directory::begin_writing(const Fd& file, const std::string& name) const {
  const std::optional<Known> known = state_->recall(name);
  if (!known) return;
  const std::optional<Identity> identity = identify(file.get(), "");
  if (!identity || !known->matches(identity)) report_missing(path() / name);
  state_->note_time(name, *known, *identity);
  state_->note(name, known->identity, Known::Use::written);
}

void Directory::end_writing(const Fd& file, const std::string& name) const {
  const std::optional<Known> known = state_->recall(name);
  if (!known) return;
  const std::optional<Identity> identity = identify(file.get(), "");
  if (!known->matches(identity)) report_missing(path() / name);
  state_->note(name, identity);
}

}  // namespace tidecast::wal
