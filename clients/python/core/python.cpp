#include "python.hpp"

#include <unistd.h>

#include "client/pipeline.hpp"
#include "values.hpp"

namespace tidecast::python {

void raise(PyObject* type, std::string_view text) {
  PyErr_SetObject(type, to_reason(text).get());
  throw Raised();
}

void translate(const std::exception& error) try {
  if (dynamic_cast<const std::bad_alloc*>(&error)) raise(PyExc_MemoryError, "");
  if (dynamic_cast<const std::length_error*>(&error)) raise(PyExc_ValueError, error.what());
  if (dynamic_cast<const Unavailable*>(&error)) raise(classes.unavailable, error.what());
  if (dynamic_cast<const Discarded*>(&error)) raise(classes.discarded, error.what());
  if (dynamic_cast<const client::Fenced*>(&error))
    raise_for({.status = Outcome::Status::fenced, .reason = error.what()});
  const auto* const broken = dynamic_cast<const FeedBroken*>(&error);
  if (!broken) raise(classes.error, error.what());
  PyErr_SetObject(classes.feed_broken, tuple_of(to_text(error.what()), to_text(broken->reason())).get());
} catch (const Raised&) {
  return;
}

void Unlocked::run_signal_handlers() {
  lock();
  const int status = PyErr_CheckSignals();
  thread_ = PyEval_SaveThread();
  check(status);
}

// While the interpreter exits, it ends a daemon thread that asks for its lock, by unwinding the stack. That
// would drop references without the lock, and abort in a destructor. So the thread sleeps until the end.
[[gnu::noinline]] void Unlocked::lock() {
  struct Parking {
    ~Parking() {
      while (!has_lock) pause();
    }
    bool has_lock = false;
  } parking;
  PyEval_RestoreThread(thread_);
  parking.has_lock = true;
}

}  // namespace tidecast::python
