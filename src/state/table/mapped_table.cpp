#include "table/mapped_table.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <system_error>

#include "base/fd.hpp"
#include "table/clock_identity.hpp"

namespace tidecast::table {
namespace {

std::mutex mapping;
// By their files. A mapping keeps its inode alive until it lets go, so the number cannot come to name
// another. It is never destroyed, since other threads may read while the process exits.
auto& mapped() {
  static auto& tables = *new std::map<std::pair<dev_t, ino_t>, std::weak_ptr<const MappedTable>>;
  return tables;
}

void resume_in_child() {
  for (const auto& [file, known] : mapped()) {
    if (const auto table = known.lock()) table->compare_clocks();
  }
  mapping.unlock();
}

// A fork waits for the mutex, or the child's readers could find it held by a thread that the child does not
// have.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { mapping.lock(); }, [] { mapping.unlock(); }, resume_in_child);

Identity read_identity(int fd, std::uint64_t file_size, const std::string& file) {
  Identity identity;
  if (::pread(fd, &identity, sizeof identity, 0) != sizeof identity || identity.magic != Identity::kMagic)
    throw std::runtime_error(file + " is not a Tidecast table");
  if (identity.version != Identity::kVersion)
    throw std::runtime_error(file + " is a table of format " + std::to_string(identity.version) +
                             ", and this reader knows only format " + std::to_string(Identity::kVersion));
  if (identity.size != file_size || identity.slots != ~identity.slots_inverted ||
      identity.slots < View::kStripeSlots || identity.slots > file_size / kSlotBytes ||
      heap_offset(identity.slots) + kTailBytes > file_size)
    throw std::runtime_error("the table " + file + " is truncated or damaged: restart its node");
  return identity;
}

const std::byte* map(int fd, std::uint64_t size) {
  void* start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, fd, 0);
  if (start == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map the table");
  ::madvise(start, size, MADV_HUGEPAGE);
  // A reader's core dump should not hold every account.
  ::madvise(start, size, MADV_DONTDUMP);
  return static_cast<const std::byte*>(start);
}

}  // namespace

std::shared_ptr<const MappedTable> MappedTable::open(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  if (!fd || ::fstat(fd.get(), &status) != 0) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(), "cannot open the table " + file.string());
  }
  const Identity identity = read_identity(fd.get(), status.st_size, file);

  const std::scoped_lock lock(mapping);
  std::erase_if(mapped(), [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const MappedTable>& known = mapped()[{status.st_dev, status.st_ino}];
  std::shared_ptr<const MappedTable> table = known.lock();
  // The word that names the clock may have been damaged when it was last read.
  if (!table || table->has_let_go_ || table->clock_ != identity.clock)
    known = table = std::make_shared<const MappedTable>(fd.get(), identity);
  return table;
}

MappedTable::MappedTable(int fd, const Identity& identity)
    : clock_(identity.clock),
      shares_our_clock_(clock_ == clock_identity()),
      view_(map(fd, identity.size), identity.slots, identity.size) {
  guard_.emplace(Bytes(view_.at(0), view_.size()), [this](void*) { return let_go(Condition::damaged); });
}

MappedTable::~MappedTable() {
  guard_.reset();
  ::munmap(const_cast<std::byte*>(view_.at(0)), view_.size());
}

void MappedTable::compare_clocks() const noexcept {
  try {
    shares_our_clock_ = clock_ == clock_identity();
  } catch (const std::exception&) {
    return;  // A process that has given up /proc keeps what it knew.
  }
}

// Zeros have no deadline, and a generation that no live table has.
bool MappedTable::let_go(Condition reason) const noexcept {
  if (has_let_go_.exchange(true)) return true;
  void* const start = const_cast<std::byte*>(view_.at(0));
  if (::mmap(start, view_.size(), PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED)
    return has_let_go_ = false;
  if (::mprotect(start, kIndexOffset, PROT_READ | PROT_WRITE) == 0)
    static_cast<Header*>(start)->condition = reason;
  return true;
}

}  // namespace tidecast::table
