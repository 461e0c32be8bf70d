// CPython's stable interface in C++'s terms: references, exceptions and the interpreter's lock.
#pragma once

#include <Python.h>

#include <memory>
#include <string_view>
#include <utility>

#include "base/interruptible.hpp"

namespace tidecast::python {

// Python's exception has been set. It passes the client's handlers, since it is no std::exception.
struct Raised {};

// One reference. Only a thread that has the interpreter's lock may touch it.
class Ref {
 public:
  // Takes the result of a call that returns a new reference, or null if it has raised.
  explicit Ref(PyObject* made) : object_(made) {
    if (!made) throw Raised();
  }
  static Ref to(PyObject* borrowed) { return Ref(Py_XNewRef(borrowed)); }
  Ref(Ref&& other) noexcept : object_(other.release()) {}
  ~Ref() { Py_XDECREF(object_); }

  PyObject* get() const { return object_; }
  PyObject* release() { return std::exchange(object_, nullptr); }

 private:
  PyObject* object_;
};

inline void check(int status) {
  if (status < 0) throw Raised();
}

[[noreturn]] void raise(PyObject* type, std::string_view text);
// In a handler: sets Python's exception for the one that was caught.
void translate(const std::exception& error);

// Other threads run Python while it lives.
class Unlocked {
 public:
  Unlocked() = default;
  Unlocked(const Unlocked&) = delete;
  ~Unlocked() { lock(); }

  // Throws Raised if one raises.
  void run_signal_handlers();

 private:
  void lock();

  PyThreadState* thread_ = PyEval_SaveThread();
};

// For a call that may wait, and that touches no Python object. Signal handlers run while it waits for a node.
auto wait_for(const auto& call, Instant began = Clock::now()) {
  Unlocked unlocked;
  const Interruptible interruptible([&] { unlocked.run_signal_handlers(); }, began);
  return call();
}

// Repeats a short wait until it gives something, or for `timeout`. Signal handlers run in between.
auto in_slices(std::chrono::microseconds timeout, auto wait) {
  auto result = wait(0us);
  if (result) return result;
  for (const Instant end = Clock::now() + timeout; Clock::now() < end;) {
    check(PyErr_CheckSignals());
    const Duration most = std::clamp(end - Clock::now(), Duration(), Interruptible::kCheckEvery);
    if (auto later = wait(std::chrono::ceil<std::chrono::microseconds>(most))) return later;
  }
  return result;
}

// For an object that waits for its threads as it ends.
template <class T>
std::shared_ptr<T> share(T object) {
  return {new T(std::move(object)), [](T* ended) {
            const Unlocked unlocked;
            delete ended;
          }};
}

}  // namespace tidecast::python
