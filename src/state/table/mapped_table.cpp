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
// A fork waits for it, or the child's readers could find it held by a thread that the child does not have.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { mapping.lock(); }, [] { mapping.unlock(); }, [] { mapping.unlock(); });

Identity read_identity(int fd, std::uint64_t file_size, const std::string& file) {
  Identity identity;
  if (::pread(fd, &identity, sizeof identity, 0) != sizeof identity || identity.magic != Identity::kMagic)
    throw std::runtime_error(file + " is not a Tidecast table");
  if (identity.version != Identity::kVersion)
    throw std::runtime_error(file + " is a table of format " + std::to_string(identity.version) +
                             ", and this reader knows only format " + std::to_string(Identity::kVersion));
  if (identity.size != file_size || identity.slots == 0 || identity.slots > file_size / kSlotBytes ||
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

  // A mapping keeps its inode alive, so the number cannot come to name another file.
  static std::map<std::pair<dev_t, ino_t>, std::weak_ptr<const MappedTable>> mapped;
  const std::scoped_lock lock(mapping);
  std::erase_if(mapped, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const MappedTable>& known = mapped[{status.st_dev, status.st_ino}];
  std::shared_ptr<const MappedTable> table = known.lock();
  if (!table) known = table = std::make_shared<const MappedTable>(fd.get(), identity);
  return table;
}

MappedTable::MappedTable(int fd, const Identity& identity)
    : shares_our_clock_(identity.clock == clock_identity()),
      view_(map(fd, identity.size), identity.slots, identity.size) {}

MappedTable::~MappedTable() { ::munmap(const_cast<std::byte*>(view_.at(0)), view_.size()); }

}  // namespace tidecast::table
