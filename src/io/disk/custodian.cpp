#include "disk/custodian.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/start_thread.hpp"
#include "disk/durability.hpp"
#include "disk/file_watch.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;

// Writes go on being confirmed for this long after a file is removed. A look costs one stat() a segment.
constexpr Duration kWatchInterval = 100ms;
constexpr Duration kRetryInterval = 1s;

Fd hold(const fs::path& folder) { return Fd(::open(folder.c_str(), O_PATH | O_CLOEXEC)); }

bool is_same(const Fd& one, const Fd& other) {
  struct stat first{};
  struct stat second{};
  return ::fstat(one.get(), &first) == 0 && ::fstat(other.get(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

template <class Predicate>
void remove_segments(const Folder& folder, Predicate is_unwanted) {
  for (const fs::path& file : fs::directory_iterator(folder.path())) {
    if (const auto number = wal::segment_number(file); number && is_unwanted(*number)) wal::remove_file(file);
  }
}

}  // namespace

Custodian::Custodian(const Parts::Surroundings& around, std::shared_ptr<Parts> first)
    : around_(around), own_folder_(hold(around.options.folder)), current_(first) {
  measure_space();
  thread_ = start_thread(
      "custodian", around.options.background_cores,
      [this, first = std::move(first)](const std::stop_token& stop) mutable { run(stop, std::move(first)); });
}

void Custodian::give_up(const log::Promise& promise) {
  const std::lock_guard lock(mutex_);
  current_.reset();
  promise_ = promise;
}

std::shared_ptr<Parts> Custodian::take_blank() {
  const std::lock_guard lock(mutex_);
  require(!current_, "blank parts replace those that were given up");
  return current_ = std::move(blank_);
}

std::shared_ptr<Parts> Custodian::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

std::string Custodian::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Custodian::run(const std::stop_token& stop, std::shared_ptr<Parts> parts) {
  while (!stop.stop_requested()) {
    try {
      if (!parts) parts = make_blank();
      watch(stop, parts);
      if (stop.stop_requested()) return;
      if (first_segment_) {
        const std::string cause = std::exchange(parts, {})->failure.cause();
        fail("{}", cause);
      }
      // One number is skipped. So a start that finds both logs calls the folder damaged, and joins none.
      first_segment_ = parts->keeper.numbers_in_use().second + 2;
      set_trouble(parts->failure.cause() +
                  ": this voter confirms no write until it has made its folder again");
      parts.reset();
    } catch (const std::exception& error) {
      set_trouble(fmt::format("this voter confirms no write, because it cannot make its folder again: {}",
                              error.what()));
      pause(stop, kRetryInterval);
    }
  }
}

void Custodian::watch(const std::stop_token& stop, const std::shared_ptr<Parts>& parts) {
  const auto is_in_use = [&] { return !stop.stop_requested() && !parts->failure.happened(); };
  // The first command of new parts puts their promise in place.
  while (is_in_use() && first_segment_ && parts->log.commands_done() == 0) pause(stop, kWatchInterval);
  for (FileWatch files(*parts); is_in_use(); pause(stop, kWatchInterval)) {
    try {
      files.check();
      measure_space();
      if (first_segment_ && !parts->checkpointer.is_demanded()) finish_remaking(parts->folder);
    } catch (const std::exception& error) {
      parts->failure.record(error);
    }
  }
  while (!stop.stop_requested() && parts.use_count() > 1) pause(stop, 10ms);
}

std::shared_ptr<Parts> Custodian::make_blank() {
  Folder folder = lock_folder();
  if (!around_.options.allow_volatile) require_durable(folder.path());
  folder.remove_unfinished();
  const std::uint64_t first = first_segment_.value_or(0);
  remove_segments(folder, [&](std::uint64_t number) { return number >= first; });  // Of a try that failed.

  std::unique_lock lock(mutex_);
  const log::Promise promise = promise_;
  lock.unlock();
  PromiseFile draft = PromiseFile::draft(folder, promise);
  auto contents = std::make_shared<Contents>(folder, first);
  auto parts = std::make_shared<Parts>(around_, std::move(folder), std::move(draft), std::move(contents));
  lock.lock();
  blank_ = parts;
  around_.progressed.ring();
  return parts;
}

Folder Custodian::lock_folder() {
  Folder folder(around_.options.folder, Folder::Access::create);
  Fd found = hold(folder.path());
  if (!is_same(found, own_folder_) && folder.is_used())
    fail("other data has been put in {}: move it away", folder.path().string());
  own_folder_ = std::move(found);
  return folder;
}

void Custodian::finish_remaking(const Folder& folder) {
  const std::uint64_t first = std::exchange(first_segment_, {}).value_or(0);
  set_trouble({});
  around_.options.warn(fmt::format("{} has been made again from memory", folder.path().string()));
  remove_segments(folder, [&](std::uint64_t number) { return number < first; });
}

void Custodian::measure_space() {
  std::error_code is_gone;
  const fs::space_info space = fs::space(around_.options.folder, is_gone);
  if (!is_gone) free_bytes_ = space.available;
}

void Custodian::set_trouble(const std::string& trouble) {
  std::unique_lock lock(mutex_);
  if (std::exchange(trouble_, trouble) == trouble || trouble.empty()) return;
  lock.unlock();
  around_.options.warn(trouble);
}

void Custodian::pause(const std::stop_token& stop, Duration time) {
  std::unique_lock lock(mutex_);
  stopped_.wait_for(lock, stop, time, [] { return false; });
}

}  // namespace tidecast::disk
