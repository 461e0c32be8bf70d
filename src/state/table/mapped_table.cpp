#include "table/mapped_table.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <mutex>
#include <system_error>

#include "table/clock_identity.hpp"

namespace tidecast::table {
namespace {

// For the node's answer: when a table is opened, when a read finds that its node has started again, and in
// later reads.
constexpr Duration kOpeningPatience = 1s, kFirstPatience = 100ms, kLaterPatience = 1ms;

std::mutex mapping;
// By their files and their nodes' runs. It is never destroyed, since other threads may read while the process
// exits.
auto& mapped() {
  static auto& tables = *new std::map<std::pair<std::string, std::uint64_t>, std::weak_ptr<MappedTable>>;
  return tables;
}

void resume_all_in_child() {
  for (const auto& [name, known] : mapped()) {
    if (const auto table = known.lock()) table->resume_in_child();
  }
  mapping.unlock();
}

// A fork waits for the mutex, or the child's readers could find it held by a thread that the child does not
// have.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { mapping.lock(); }, [] { mapping.unlock(); }, resume_all_in_child);

std::pair<dev_t, ino_t> file_at(const Fd& number) {
  struct stat status{};
  ::fstat(number.get(), &status);
  return {status.st_dev, status.st_ino};
}

void check(const Identity& identity, const std::string& file) {
  if (identity.magic != Identity::kMagic) throw std::runtime_error(file + " is not a Tidecast table");
  if (identity.version != Identity::kVersion)
    throw std::runtime_error(file + " is a table of format " + std::to_string(identity.version) +
                             ", and this reader knows only format " + std::to_string(Identity::kVersion));
  if (identity.slots != ~identity.slots_inverted || identity.slots < View::kStripeSlots ||
      identity.size > 2 * kBlock << Slot::kOffsetBits || identity.slots > identity.size / kSlotBytes ||
      heap_offset(identity.slots) + kTailBytes > identity.size)
    throw std::runtime_error("the table " + file + " is truncated or damaged: restart its node");
}

// The start of a kept table passes for one.
Label read_label(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!fd) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(), "cannot open the table " + file.string());
  }
  Label label;
  if (::pread(fd.get(), &label, sizeof label, 0) != sizeof label) label.identity.magic = {};
  check(label.identity, file);
  return label;
}

std::shared_ptr<const MappedTable> attach(const std::filesystem::path& path, const Label& label,
                                          Duration patience, bool& is_late) {
  // The socket lies beside the file, and not beside a link to it. Not canonical(), which cannot pass
  // /proc/PID/root.
  std::filesystem::path target = path;
  while (is_symlink(target)) target = target.parent_path() / read_symlink(target);
  const std::string file = target;
  const auto find = [&](std::uint64_t run) {
    std::erase_if(mapped(), [](const auto& entry) { return entry.second.expired(); });
    const std::shared_ptr<MappedTable> table = mapped()[{file, run}].lock();
    return table && !table->has_let_go() ? table : nullptr;
  };
  std::unique_lock lock(mapping);
  if (auto table = find(label.run)) return table;
  lock.unlock();
  std::optional<Delivery> delivery = Delivery::ask(file, patience, is_late);
  if (!delivery) return nullptr;
  check(delivery->label.identity, file);
  lock.lock();
  if (auto table = find(delivery->label.run)) return table;
  auto table = std::make_shared<MappedTable>(std::move(*delivery));
  mapped()[{file, table->run()}] = table;
  return table;
}

}  // namespace

std::shared_ptr<const MappedTable> MappedTable::open(const std::filesystem::path& file) {
  const Label label = read_label(file);
  bool is_late = false;
  if (auto table = attach(file, label, kOpeningPatience, is_late)) return table;
  return std::make_shared<const MappedTable>(label, is_late ? Condition::silent : Condition::stopped);
}

std::shared_ptr<const MappedTable> MappedTable::reopen(const std::filesystem::path& file,
                                                       std::uint64_t& awaited) {
  const Label label = read_label(file);
  bool is_late = false;
  return attach(file, label, std::exchange(awaited, label.run) == label.run ? kLaterPatience : kFirstPatience,
                is_late);
}

MappedTable::MappedTable(const Label& label)
    : label_(label),
      shares_our_clock_(label.identity.clock == clock_identity()),
      addresses_(label.identity.size, PROT_READ),
      view_(addresses_.data(), label.identity.slots, label.identity.size) {}

MappedTable::MappedTable(const Label& label, Condition reason) : MappedTable(label) { let_go(reason); }

MappedTable::MappedTable(Delivery delivery) : MappedTable(delivery.label) {
  life_ = std::move(delivery.life);
  life_file_ = file_at(life_);
  if (label_.vmclocks != 0) vmclock_ = Vmclock(delivery.take_piece());
  view_.watch(vmclock_.marker());
  for (std::size_t index = 0; !addresses_.piece(index).empty(); ++index)
    addresses_.cover(index, delivery.take_piece());
  if (const int cause = watch_node())
    throw std::system_error(cause, std::generic_category(), "cannot watch the table's node");
}

MappedTable::~MappedTable() {
  disown_lost_numbers();
  if (!watcher_) return;
  is_ending_ = true;
  ::shutdown(stop_.get(), SHUT_RDWR);
  ::pthread_join(*watcher_, nullptr);
}

// A program that becomes a daemon closes every descriptor, and its own files then take those numbers.
void MappedTable::disown_lost_numbers() noexcept {
  if (file_at(life_) != life_file_) life_.release();
  if (file_at(stop_) != stop_file_) stop_.release();
}

int MappedTable::watch_node() noexcept {
  disown_lost_numbers();
  if (!life_) return EBADF;
  stop_ = Fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!stop_) return errno;
  stop_file_ = file_at(stop_);
  const auto watch = [](void* argument) -> void* {
    auto& table = *static_cast<MappedTable*>(argument);
    std::array<pollfd, 2> ends{{{.fd = table.life_.get()}, {.fd = table.stop_.get(), .events = POLLIN}}};
    constexpr int kLookMs = 1000;  // Nothing else wakes it once the program has closed `stop_`.
    while (!table.is_ending_ && ::poll(ends.data(), ends.size(), kLookMs) <= 0) continue;
    table.let_go(table.view_.header().condition);
    return nullptr;
  };
  // It must take none of the program's signals.
  sigset_t all, before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread{};
  const int cause = ::pthread_create(&thread, nullptr, watch, this);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (cause == 0) watcher_ = thread;
  return cause;
}

void MappedTable::resume_in_child() noexcept {
  watcher_.reset();
  // The thread sanitizer allows no thread here. A child that has let go opens the table again when it reads.
  if (!has_let_go_ && !kThreadSanitizer && watch_node() != 0) let_go(view_.header().condition);
  try {
    shares_our_clock_ = label_.identity.clock == clock_identity();
  } catch (const std::exception&) {
    return;  // A process that has given up /proc keeps what it knew.
  }
}

// Zeros have no deadline, and a generation that no live table has.
void MappedTable::let_go(Condition reason) noexcept {
  last_condition_ = reason;
  has_let_go_ = true;
  if (addresses_.uncover({addresses_.data(), addresses_.size()}) &&
      ::mprotect(addresses_.data(), kIndexOffset, PROT_READ | PROT_WRITE) == 0)
    reinterpret_cast<Header*>(addresses_.data())->condition = reason;
}

}  // namespace tidecast::table
