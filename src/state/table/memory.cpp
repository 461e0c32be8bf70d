#include "table/memory.hpp"

#include <fcntl.h>

#include "table/clock_identity.hpp"
#include "table/files.hpp"

namespace tidecast::table {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

bool is_zero(Bytes bytes) {
  return bytes[0] == std::byte{} && std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
}

}  // namespace

Memory::Memory(const Identity& identity) : addresses_(identity.size, kReadWrite) {
  constexpr std::uint64_t kWorthHugePages = 64 << 20;
  // A table that holds little starts no thread, and touches little of a large index.
  constexpr std::uint64_t kWorthThreads = 64 << 20;
  prefaulter_ = prefaulter_from(round_up(heap_offset(identity.slots), kHugePageBytes) + kWorthThreads);
  ::madvise(data(), identity.size, identity.size < kWorthHugePages ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  new (data()) Header{.identity = identity};
}

Memory::Memory(const Identity& identity, const std::filesystem::path& file, const std::string& group,
               bool wants_kept, std::span<const int> door_cores, const Fd& vmclock)
    : addresses_(identity.size, kReadWrite),
      handout_(std::make_unique<Handout>(Label{identity, unused_number()})),
      files_(std::make_unique<Files>(file, group, door_cores)) {
  Identity& own = handout_->label.identity;
  own.clock = clock_identity();
  own.vacant = Slot::kVacantInFile;
  if (vmclock) handout_->vmclock = Fd(::fcntl(vmclock.get(), F_DUPFD_CLOEXEC, 0));
  if (vmclock && !handout_->vmclock) fail_errno("cannot keep the vmclock device for the table's readers");
  handout_->label.vmclocks = vmclock ? 1 : 0;
  make_pieces();
  prefaulter_ = prefaulter_from(0);
  // Only now, so that a bad setting costs no kept table.
  was_kept_ = wants_kept && take_kept(own);
  if (!was_kept_) {
    files_->retire_earlier_table();
    reserve(heap_offset(identity.slots));
    new (data()) Header{.identity = own};
  }
  header().withdraw(Condition::starting);
  files_->offer(*handout_);
}

Memory::Memory(Memory&&) noexcept = default;

void Memory::make_pieces() {
  std::vector<Fd>& pieces = handout_->pieces;
  while (const std::size_t size = addresses_.piece(pieces.size()).size()) {
    const Fd& piece = pieces.emplace_back(::memfd_create("tidecast-table", MFD_CLOEXEC | MFD_ALLOW_SEALING));
    if (!piece || ::ftruncate(piece.get(), size) != 0)
      fail_errno("cannot reserve {} bytes for the table {}", addresses_.size(), files_->path());
    addresses_.cover(pieces.size() - 1, piece);
    if (::fcntl(piece.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) !=
        0)
      fail_errno("cannot seal the table");
  }
}

// The file gives its memory back as the pieces take theirs.
bool Memory::take_kept(const Identity& identity) {
  const Fd kept = files_->open_kept(identity);
  if (!kept) return false;
  for (off_t at = 0; (at = ::lseek(kept.get(), at, SEEK_DATA)) >= 0 && std::cmp_less(at, identity.size);) {
    const std::uint64_t end = round_up(at + 1, kHugePageBytes);
    reserve(end);
    if (std::cmp_not_equal(::pread(kept.get(), data() + at, end - at, at), end - at))
      fail("cannot read the kept table {}", files_->path());
    punch(kept, std::max<std::uint64_t>(at, kIndexOffset), end);
    at = static_cast<off_t>(end);
  }
  return true;
}

void Memory::keep(const std::function<void()>& on_progress) {
  header().withdraw(Condition::stopped);
  if (!files_) {  // Private memory is handed to the next table as it is.
    was_kept_ = true;
    return;
  }
  prefaulter_.reset();
  files_->leave([&](const Fd& file) {
    if (::ftruncate(file.get(), addresses_.size()) != 0) return false;
    for (std::size_t index = 0; index < handout_->pieces.size(); ++index) {
      for (Bytes rest = addresses_.piece(index); !rest.empty(); rest = rest.subspan(kHugePageBytes)) {
        errno = ENOSPC;  // For a short write.
        if (!is_zero(rest.first(kHugePageBytes)) &&
            ::pwrite(file.get(), rest.data(), kHugePageBytes, rest.data() - data()) != kHugePageBytes)
          return false;
        on_progress();
      }
      addresses_.uncover(addresses_.piece(index));
      handout_->pieces[index] = Fd();
    }
    return true;
  });
}

// Gathering a huge page interrupts every core.
Prefaulter Memory::prefaulter_from(std::uint64_t start) const {
  constexpr std::uint64_t kWorthGathering = 512 << 20;
  return {{data(), addresses_.size()}, start, files_ && addresses_.size() >= kWorthGathering};
}

void Memory::reserve_from(std::uint64_t start) {
  if (!prefaulter_from(start).reach(addresses_.size())) fail_to_reserve();
}

bool Memory::has_its_files() const { return files_->offers(*handout_); }
void Memory::remake_files() { files_->remake(*handout_); }

// Not an Error, which whoever is filling the table would blame on the file that it reads.
void Memory::fail_to_reserve() const {
  throw std::runtime_error(fmt::format("no room in memory for a table of {} bytes", addresses_.size()));
}

Memory::~Memory() {
  if (files_) header().withdraw(Condition::stopped);
}

}  // namespace tidecast::table
