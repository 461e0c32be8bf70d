// State that belongs to one process, or to one of its threads.
#pragma once

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <deque>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <unordered_map>

#include "client/result_block.hpp"

namespace tidecast::client {

// The process that first uses an object. A child shares that one's sockets, claim and request numbers, and
// may have been forked while another thread held a lock or was changing the object. So it must not use its
// copy, or even destroy it.
class Owner {
 public:
  void claim() {
    if (generation_ == 0) generation_ = current;
    if (is_another())
      throw std::logic_error("this client belongs to another process: make a new one after a fork");
  }
  bool is_this() const { return generation_ == current; }
  bool is_another() const { return generation_ != 0 && generation_ != current; }

 private:
  // Higher in a child than in its parent. Unlike getpid(), it costs no system call.
  static inline std::uint64_t current = 1;
  [[maybe_unused]] static inline const int kForkHandler = pthread_atfork(nullptr, nullptr, [] { ++current; });

  std::atomic<std::uint64_t> generation_ = 0;
};

// Deletes an object that has an `owner`, except in another process.
struct DeleteIfOwned {
  void operator()(auto* object) const {
    if (!object->owner.is_another()) delete object;
  }
};

// What the last results of ended threads point into.
class Remains {
 public:
  void keep(ResultBlock& block) {
    if (auto bytes = block.release()) blocks_.push_back(std::move(bytes));
  }
  void keep(std::shared_ptr<const void> object) {
    if (object) objects_.push_back(std::move(object));
  }

 private:
  std::deque<ResultBlock::Bytes> blocks_;
  std::deque<std::shared_ptr<const void>> objects_;
};

// A T for each thread that asks. A session has one T for all threads.
//
// Some time after its thread has ended, a T is destroyed. But another thread may be looking at its last
// results, so what it gives to leave_to() stays for as long as this object.
template <class T>
class PerThread {
 public:
  explicit PerThread(bool is_session) : is_session_(is_session) {}

  T& mine() {
    // Unlike a thread's id or an object's address, these numbers are never used again.
    thread_local const std::uint64_t thread = ++numbers;
    // Several, so that a thread which takes turns among a few objects needs no lock.
    thread_local std::array<std::pair<std::uint64_t, T*>, 16> lately_used;
    auto& last_used = lately_used[number_ % lately_used.size()];
    all_->owner.claim();
    if (!last_used.second || last_used.first != number_)
      last_used = {number_, &find(is_session_ ? 0 : thread)};
    return *last_used.second;
  }

 private:
  struct Entry {
    pid_t thread = gettid();
    T value{};
  };
  using Entries = std::unordered_map<std::uint64_t, Entry>;
  struct All {
    Owner owner;
    std::mutex mutex;
    Entries entries;
    Remains remains;
    std::size_t sweep_above = 1;
  };

  // Only the kernel knows that a thread has run its last destructor. This orders what the thread did before
  // another's sweep, in a way that the language and its race detectors know of.
  struct Farewell {
    ~Farewell() { ++farewells; }
  };
  static bool has_ended(pid_t thread) {
    const bool is_gone = tgkill(getpid(), thread, 0) != 0 && errno == ESRCH;
    farewells.load();
    return is_gone;
  }

  T& find(std::uint64_t thread) {
    thread_local const Farewell farewell;
    const std::lock_guard lock(all_->mutex);
    if (all_->entries.size() > all_->sweep_above) {
      for (auto next = all_->entries.begin(); next != all_->entries.end();) {
        const auto each = next++;
        if (!has_ended(each->second.thread)) continue;
        each->second.value.leave_to(all_->remains);
        all_->entries.erase(each);
      }
      all_->sweep_above = 2 * all_->entries.size() + 1;
    }
    return all_->entries[thread].value;
  }

  static inline std::atomic<std::uint64_t> numbers = 0, farewells = 0;

  bool is_session_;
  std::uint64_t number_ = ++numbers;
  std::unique_ptr<All, DeleteIfOwned> all_{new All};
};

}  // namespace tidecast::client
