#include "table/memory.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/threads.hpp"
#include "table/clock_identity.hpp"
#include "table/files.hpp"
#include "table/side_by_side.hpp"

namespace tidecast::table {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// What a thread copies at a time. It lies within one piece, which is enough for many threads.
struct Stretch {
  static constexpr std::uint64_t kMostBytes = kHugePageBytes;
  std::uint64_t start, size;
};

void add_stretches(std::uint64_t from, std::uint64_t to, std::vector<Stretch>& all) {
  for (; from < to; from += all.back().size)
    all.push_back({from, std::min(round_up(from + 1, Stretch::kMostBytes), to) - from});
}

// Of the file's bytes, without its holes.
void add_stretches(const Fd& file, std::uint64_t from, std::uint64_t to, std::vector<Stretch>& all) {
  for (auto at = static_cast<off_t>(from);
       (at = ::lseek(file.get(), at, SEEK_DATA)) >= 0 && std::cmp_less(at, to);) {
    const std::uint64_t start = at / kPageBytes * kPageBytes;
    const std::uint64_t end =
        round_up(std::min<std::uint64_t>(::lseek(file.get(), at, SEEK_HOLE), to), kPageBytes);
    add_stretches(start, end, all);
    at = static_cast<off_t>(end);
  }
}

// A file takes only one write() at a time, and read() fetches each line that it is about to overwrite.
void map_over(const Addresses& addresses, const Fd& file, int protection, const std::string& name) {
  if (::mmap(addresses.data(), addresses.size(), protection, MAP_SHARED | MAP_FIXED, file.get(), 0) ==
      MAP_FAILED)
    fail_errno("cannot map the table {}", name);
}

// Whole pages. The thread sanitizer would take several times the table's memory to watch this.
[[gnu::no_sanitize_thread]] void copy_past_the_cache(const std::byte* from, MutableBytes to) {
  for (std::size_t at = 0; at < to.size(); at += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(&to[at]),
                        _mm256_load_si256(reinterpret_cast<const __m256i*>(from + at)));
  }
  _mm_sfence();
}

// Lets a copy get no further ahead of the memory that its source has given back than it may at first.
class Allowance {
 public:
  explicit Allowance(std::uint64_t bytes) : bytes_(bytes) {}

  void raise(std::uint64_t more) {
    bytes_ += more;
    bytes_.notify_all();
  }
  void await(std::uint64_t total) const {
    for (std::uint64_t seen = 0; (seen = bytes_) < total;) bytes_.wait(seen);
  }

 private:
  std::atomic<std::uint64_t> bytes_;
};

std::uint64_t bytes_held(const Fd& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

bool has_huge_pages(const Fd& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_blksize == kHugePageBytes;
}

}  // namespace

Memory::Memory(const Identity& identity, Extent extent)
    : addresses_(identity.size, kReadWrite), extent_(extent) {
  constexpr std::uint64_t kWorthHugePages = 64 << 20;
  // A table that holds little starts no thread, and touches little of a large index.
  constexpr std::uint64_t kWorthThreads = 64 << 20;
  prefaulter_ = prefaulter_from(round_up(heap_offset(identity.slots), kHugePageBytes) + kWorthThreads);
  ::madvise(data(), identity.size, identity.size < kWorthHugePages ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  new (data()) Header{.identity = identity};
}

Memory::Memory(const Identity& identity, Extent extent, const std::filesystem::path& file,
               const std::string& group, bool wants_kept, std::span<const int> door_cores, const Fd& vmclock)
    : addresses_(identity.size, kReadWrite),
      extent_(extent),
      cores_(allowed_cores()),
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

// The file gives its memory back as the pieces take theirs. It is not mapped, or cutting it would be fatal.
bool Memory::take_kept(const Identity& identity) {
  const Fd kept = files_->open_kept(identity);
  if (!kept) return false;
  std::vector<Stretch> stretches;
  add_stretches(kept, 0, extent_.front, stretches);
  add_stretches(kept, identity.size - extent_.back, identity.size, stretches);
  std::atomic<bool> is_cut = false;
  side_by_side(cores_, stretches.size(), [&](std::size_t each) {
    const auto [start, size] = stretches[each];
    if (!populate({data() + start, size}, gathers())) fail_to_reserve();
    const ssize_t read = ::pread(kept.get(), data() + start, size, static_cast<off_t>(start));
    if (read < 0) fail_errno("cannot read the kept table {}", files_->path());
    if (std::cmp_less(read, size)) is_cut = true;
    punch(kept, std::max(start, kIndexOffset), start + size);
  });
  if (is_cut || std::cmp_less(::lseek(kept.get(), 0, SEEK_END), identity.size)) {
    for (const auto [start, size] : stretches) std::memset(data() + start, 0, size);
    return false;
  }
  std::uint64_t ready = 0;
  for (const Stretch& stretch : stretches) ready += stretch.start == ready ? stretch.size : 0;
  prefaulter_ = prefaulter_from(ready / kHugePageBytes * kHugePageBytes);
  return true;
}

void Memory::keep(Extent used, const std::function<void()>& on_progress) {
  header().withdraw(Condition::stopped);
  if (!files_) {  // Private memory is handed to the next table as it is.
    was_kept_ = true;
    return;
  }
  prefaulter_.reset();
  files_->leave([&](const Fd& file) {
    copy_to(file, used, on_progress);
    return true;
  });
}

// Each piece gives its memory back once the file has all of it. The two hold at most one piece more than the
// table did.
void Memory::copy_to(const Fd& file, Extent used, const std::function<void()>& on_progress) {
  const std::uint64_t piece_size = piece_bytes(addresses_.size());
  const Addresses mapped(addresses_.size(), PROT_NONE);
  if (::ftruncate(file.get(), static_cast<off_t>(mapped.size())) != 0)
    fail_errno("cannot create the table {}", files_->path());
  map_over(mapped, file, kReadWrite, files_->path());
  const bool must_gather = gathers() && !has_huge_pages(file);

  std::vector<Stretch> stretches;
  add_stretches(0, used.front, stretches);
  add_stretches(addresses_.size() - used.back, addresses_.size(), stretches);
  std::vector<std::atomic<std::size_t>> left(handout_->pieces.size());
  std::vector<std::uint64_t> copied_of(left.size()), totals;
  for (const auto [start, size] : stretches) {
    ++left[start / piece_size];
    copied_of[start / piece_size] += size;
    totals.push_back((totals.empty() ? 0 : totals.back()) + size);
  }
  Allowance allowance(piece_size);
  const auto drop = [&](std::size_t piece) {
    const std::uint64_t held = std::max(bytes_held(handout_->pieces[piece]), copied_of[piece]);
    drop_piece(piece);
    allowance.raise(held);
  };
  side_by_side(cores_, left.size(), [&](std::size_t piece) {
    if (left[piece] == 0) drop(piece);
    on_progress();
  });
  std::atomic<bool> has_failed = false;
  const auto copy = [&](std::size_t each) {
    const auto [start, size] = stretches[each];
    const std::size_t piece = start / piece_size;
    const MutableBytes to{mapped.data() + start, size};
    if (!populate(to, must_gather)) fail("no room for the table in {}", files_->path());
    copy_past_the_cache(data() + start, to);
    ::madvise(to.data(), to.size(), MADV_DONTNEED);  // Or one thread would unmap them all in the end.
    if (--left[piece] == 0) drop(piece);
    on_progress();
  };
  side_by_side(cores_, stretches.size(), [&](std::size_t each) {
    allowance.await(totals[each]);
    try {
      if (!has_failed) copy(each);
    } catch (...) {
      has_failed = true;
      allowance.raise(totals.back());
      throw;
    }
  });
}

void Memory::drop_piece(std::size_t index) {
  addresses_.uncover(addresses_.piece(index));
  handout_->pieces[index] = Fd();
}

bool Memory::gathers() const {
  constexpr std::uint64_t kWorthGathering = 512 << 20;
  return files_ && addresses_.size() >= kWorthGathering;
}

Prefaulter Memory::prefaulter_from(std::uint64_t start) const {
  return {{data(), extent_.front}, start, gathers()};
}

void Memory::reserve_back() {
  const std::uint64_t size = addresses_.size();
  if (!Prefaulter({data(), size}, size - extent_.back, gathers()).reach(size)) fail_to_reserve();
}

// A gathered page takes one fault. Otherwise they come a few at a time, since mmap() waits for each call.
void Memory::extend_toward(Extent goal) {
  constexpr std::size_t kBytesAtOnce = 64 * kPageBytes;
  const bool is_front = extent_.front < goal.front;
  const MutableBytes page{
      data() + (is_front ? extent_.front : addresses_.size() - extent_.back - kHugePageBytes),
      kHugePageBytes};
  const std::size_t step = gathers() ? page.size() : kBytesAtOnce;
  for (std::size_t at = 0; at < page.size(); at += step) {
    if (!populate(page.subspan(at, step), gathers())) fail("the system has no more memory to give");
  }
  (is_front ? extent_.front : extent_.back) += kHugePageBytes;
}

bool Memory::has_its_files() const { return files_->offers(*handout_); }
void Memory::remake_files() { files_->remake(*handout_); }

// Not an Error, which whoever is filling the table would blame on the file that it reads.
void Memory::fail_to_reserve() const {
  throw std::runtime_error(fmt::format("no room in memory for a table of {} bytes", extent_.bytes()));
}

Memory::~Memory() {
  if (files_) header().withdraw(Condition::stopped);
}

}  // namespace tidecast::table
