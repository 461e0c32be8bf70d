#pragma once

#include <pthread.h>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/mapping.hpp"

namespace tidecast::node {

// Lets a child process wait for the end of this object, or of the thread that holds it.
//
// It is a robust mutex, which the kernel gives up as soon as that thread dies. A pipe or a pidfd says nothing
// until the process's memory has been freed, which takes tens of milliseconds.
class Lifeline {
 public:
  Lifeline() : Lifeline(new_file()) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    require(pthread_mutex_init(mutex(), &attributes) == 0, "Linux has robust mutexes");
  }
  // The one whose file() a parent has passed on.
  explicit Lifeline(Fd file) : file_(std::move(file)) {}
  Lifeline(const Lifeline&) = delete;
  ~Lifeline() { pthread_mutex_unlock(mutex()); }

  int file() const { return file_.get(); }
  // The rest of its page, which both processes may use. It starts as zeros.
  template <class Shared>
  Shared& spare() const {
    static_assert(sizeof(pthread_mutex_t) <= kCacheLine && sizeof(Shared) <= kPageBytes - kCacheLine);
    return *reinterpret_cast<Shared*>(page_.data() + kCacheLine);
  }
  // Before any child waits. The same thread must destroy it.
  void hold() { pthread_mutex_lock(mutex()); }
  void await_end() const {
    const int error = pthread_mutex_lock(mutex());
    require(error == 0 || error == EOWNERDEAD, "only its owner's end frees a lifeline");
  }

 private:
  static Fd new_file() {
    Fd file(memfd_create("lifeline", MFD_CLOEXEC));
    if (!file || ftruncate(file.get(), kPageBytes) != 0) fail_errno("cannot make the voter's lifeline");
    return file;
  }
  pthread_mutex_t* mutex() const { return reinterpret_cast<pthread_mutex_t*>(page_.data()); }

  const Fd file_;
  Mapping page_{kPageBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get()};
};

}  // namespace tidecast::node
