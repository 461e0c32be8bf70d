#include "table/source.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <system_error>

#include "base/library_thread.hpp"
#include "table/clock_identity.hpp"

namespace tidecast::table {
namespace {

// For the node's answer to the thread, which a reader's close may have to wait out.
constexpr Duration kPatience = 100ms;
// Between looks at the file. A node offers its table long before it serves.
constexpr int kWithoutTableMs = 5, kWithTableMs = 1000;

std::mutex mapping;
// It is never destroyed, since other threads may read while the process exits.
auto& sources() {
  static auto& all = *new std::map<std::filesystem::path, std::weak_ptr<Source>>;
  return all;
}

void resume_all_in_child() {
  for (const auto& [file, known] : sources()) {
    if (const auto source = known.lock()) source->resume_in_child();
  }
  mapping.unlock();
}

// A fork waits for the mutex, or the child could find it held by a thread that the child does not have.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { mapping.lock(); }, [] { mapping.unlock(); }, resume_all_in_child);

}  // namespace

std::shared_ptr<Source> Source::of(const std::filesystem::path& file, bool is_nodes_own) {
  const std::lock_guard lock(mapping);
  std::erase_if(sources(), [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Source> source = sources()[file].lock();
  if (!source) sources()[file] = source = std::make_shared<Source>(file, is_nodes_own);
  return source;
}

Source::~Source() {
  if (!thread_) return;
  thread_->request_stop();
  if (const int stop = stop_.get(); stop >= 0) ::shutdown(stop, SHUT_RDWR);
  thread_.reset();
}

Label Source::read_label() try {
  const Label label = MappedTable::read_label(file_);
  meets_other_layout_ = false;
  return label;
} catch (const OtherLayout&) {
  meets_other_layout_ = true;
  throw;
}

std::shared_ptr<const MappedTable> Source::open() {
  Label label;
  bool is_late = false;
  std::shared_ptr<MappedTable> table;
  try {
    label = read_label();
    table = attach(label, MappedTable::kOpeningPatience, is_late);
  } catch (const OtherLayout&) {
    label = {{.slots = View::kStripeSlots,
              .size = round_up(heap_offset(View::kStripeSlots) + kTailBytes, kHugePageBytes),
              .clock = clock_identity()}};
  }
  const std::lock_guard lock(mapping);
  if (!table) table = live_table(label.run);
  // The node's next run may have been attached meanwhile.
  if (!table && !tables_.empty() && !tables_.back()->has_let_go()) table = tables_.back();
  if (!table) table = add(std::make_shared<MappedTable>(label, is_late));
  if (!thread_) start();
  return table;
}

std::shared_ptr<const MappedTable> Source::newest() const {
  const std::lock_guard lock(mapping);
  return tables_.back();
}

std::shared_ptr<const MappedTable> Source::after(const MappedTable& table) const {
  if (newest_.load(std::memory_order_relaxed) == &table) return nullptr;
  const std::unique_lock lock(mapping, std::try_to_lock);
  if (!lock || tables_.back().get() == &table || tables_.back()->has_let_go()) return nullptr;
  return tables_.back();
}

void Source::make_way() {
  if (has_thread_) return make_way_for(*thread_);
  if (const std::unique_lock lock(mapping, std::try_to_lock); lock && !thread_) resume_in_child();
}

std::shared_ptr<MappedTable> Source::live_table(std::uint64_t run) const {
  for (const std::shared_ptr<MappedTable>& table : tables_) {
    if (table->run() == run && !table->has_let_go()) return table;
  }
  return nullptr;
}

std::shared_ptr<MappedTable> Source::add(std::shared_ptr<MappedTable> table) {
  newest_ = tables_.emplace_back(table).get();
  return table;
}

std::shared_ptr<MappedTable> Source::attach(const Label& label, Duration patience, bool& is_late) {
  std::unique_lock lock(mapping);
  if (auto table = live_table(label.run)) return table;
  lock.unlock();
  std::optional<Delivery> delivery = MappedTable::ask(file_, patience, is_late);
  if (!delivery) return nullptr;
  lock.lock();
  if (auto table = live_table(delivery->label.run)) return table;
  return add(std::make_shared<MappedTable>(std::move(*delivery)));
}

void Source::start() {
  stop_.reset(Fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)));
  if (stop_.get() < 0)
    throw std::system_error(errno, std::generic_category(), "cannot watch the table's node");
  const auto run = [this](const std::stop_token& stop) {
    for (watch(); !stop.stop_requested(); watch()) look();
  };
  thread_ = std::make_unique<std::jthread>(start_library_thread(run, may_move_));
  has_thread_ = true;
}

// Sleeps until a node ends, or it is time to look.
void Source::watch() {
  std::unique_lock lock(mapping);
  // A thread that was held up may have added the table of a run that has ended.
  const auto live = std::ranges::find(tables_.rbegin(), tables_.rend(), false, &MappedTable::has_let_go);
  if (live != tables_.rend()) std::rotate(live.base() - 1, live.base(), tables_.end());
  newest_ = tables_.back().get();
  std::erase_if(tables_, [&](const auto& table) { return table.use_count() == 1 && table.get() != newest_; });
  std::vector<pollfd> ends{{.fd = stop_.get(), .events = POLLIN}};
  for (const std::shared_ptr<MappedTable>& table : tables_) ends.push_back({.fd = table->life()});
  const int timeout = tables_.back()->has_let_go() ? kWithoutTableMs : kWithTableMs;
  lock.unlock();
  ::poll(ends.data(), ends.size(), timeout);
  lock.lock();
  for (std::size_t at = 1; at < ends.size(); ++at) {
    MappedTable& table = *tables_[at - 1];
    if (!table.has_let_go() && (ends[at].revents != 0 || table.life() < 0)) table.let_go();
  }
}

// A node that is only paused may have lost its file to another.
void Source::look() try {
  if (newest_.load()->view().is_fresh(Clock::now())) return;
  bool is_late = false;
  attach(read_label(), kPatience, is_late);
} catch (const std::runtime_error&) {
  return;  // The old table's refusal stands until there is a good new one.
}

// With no thread it must hold no table, and a refused read tries again.
void Source::resume_in_child() noexcept {
  has_thread_ = false;
  std::ignore = thread_.release();  // NOLINT(bugprone-unused-return-value): the parent's cannot be joined.
  for (const std::shared_ptr<MappedTable>& table : tables_) table->check_clock();
  if (tables_.empty() || kThreadSanitizer) return;  // That allows no thread here.
  try {
    start();
  } catch (const std::system_error&) {
    for (const std::shared_ptr<MappedTable>& table : tables_) table->let_go();
  }
}

}  // namespace tidecast::table
