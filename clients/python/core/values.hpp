// Arguments from Python, and results for it.
//
// Making a result runs no Python code. So no signal handler can raise between the taking of an outcome or an
// event and its return.
#pragma once

#include <vector>

#include "python.hpp"
#include "tidecast/client.hpp"

namespace tidecast::python {

// Those that the package defines in Python.
struct Classes {
  // From the package's globals. It takes no others later.
  static void adopt(PyObject* names);

  PyObject *error, *unavailable, *discarded, *not_applied, *fenced, *in_doubt, *refused, *feed_broken;
  PyObject *sequence_number, *reading, *group_page, *outcome, *change, *update, *change_event, *update_event;
  PyObject *field_reading, *record_reading, *record_page, *refusal, *explanation;
  PyObject *statuses, *kinds;  // Tuples, in the order of C++'s values.
};
inline Classes classes;
// These, the module's types and its caches exist once in a process, and belong to the first import.
[[noreturn]] void refuse_second_import();

// A field's name, or the digits of its offset.
struct Place {
  std::string word;
};

// The caller's list, or None. A result is appended before any handler can run, so no exception drops it.
struct Into {
  Ref give(Ref result) const {
    if (list) check(PyList_Append(list, result.get()));
    return result;
  }

  PyObject* list = nullptr;
};

// Converts one call's arguments. Views last as long as this and those, even while other threads run.
class Arguments {
 public:
  void read(PyObject* from, PyObject*& to) { to = from; }
  void read(PyObject* from, std::string_view& to);  // Text as UTF-8, or bytes.
  void read(PyObject* from, std::string& to) { to = as<std::string_view>(from); }
  void read(PyObject* from, std::int64_t& to);
  void read(PyObject* from, std::uint64_t& to);
  void read(PyObject* from, std::uint32_t& to);
  void read(PyObject* from, std::chrono::microseconds& to);  // From seconds. None is for ever.
  void read(PyObject* from, SequenceNumber& to);
  void read(PyObject* from, Range& to);
  void read(PyObject* from, Place& to);
  void read(PyObject* from, Into& to);
  void read(PyObject* from, Field& to);  // A key and a name, or only a key.
  void read(PyObject* from, bool& to) { to = from == Py_True; }
  void read(PyObject* from, std::pair<std::string_view, PyObject*>& to);
  template <class T>
  void read(PyObject* from, std::optional<T>& to) {
    if (from != Py_None) read(from, to.emplace());
  }
  template <class T>
  void read(PyObject* from, std::vector<T>& to) {
    PyObject* const items = as_tuple(from);
    to.resize(PyTuple_Size(items));
    for (std::size_t at = 0; at < to.size(); ++at) read(PyTuple_GetItem(items, at), to[at]);
  }

  template <class T>
  T as(PyObject* from) {
    T value{};
    read(from, value);
    return value;
  }
  PyObject* as_tuple(PyObject* items);

 private:
  void unpack(PyObject* from, auto&... to);

  std::vector<Ref> copies_;
};

Ref to_text(std::string_view text);
// A node's error loses the word ERR, which says nothing.
Ref to_reason(std::string_view text);

inline Ref to_python(Ref object) { return object; }
inline Ref to_python(bool truth) { return Ref(PyBool_FromLong(truth)); }
inline Ref to_python(std::uint64_t number) { return Ref(PyLong_FromUnsignedLongLong(number)); }
inline Ref to_python(std::int64_t number) { return Ref(PyLong_FromLongLong(number)); }
inline Ref to_python(std::string_view bytes) {
  return Ref(PyBytes_FromStringAndSize(bytes.data(), bytes.size()));
}
Ref to_python(SequenceNumber number);
Ref to_python(const Outcome& outcome);
Ref to_python(const Reading& reading);
Ref to_python(const GroupPage& page);
Ref to_python(const FieldValue& field);
Ref to_python(const FieldReading& reading);
Ref to_python(const RecordReading& reading);
Ref to_python(const RecordPage& page);
// What a batch has in place of that reading.
Ref to_refusal(const Reading& refused);
// A dictionary of its fields. The value itself if that is missing or has no layout.
Ref to_python(const Record& record, std::optional<std::string_view> value);
// `records` has one for each change, two for each update, or none.
Ref to_python(const Event<Change>& event, std::span<const Record> records);
Ref to_python(const Event<Update>& event, std::span<const Record> records);

template <class T>
Ref to_python(std::optional<T> value) {
  return value ? to_python(std::move(*value)) : Ref::to(Py_None);
}

Ref list_of(std::size_t size, auto item_at) {
  Ref list(PyList_New(size));
  for (std::size_t at = 0; at < size; ++at) PyList_SetItem(list.get(), at, item_at(at).release());
  return list;
}

template <class T>
Ref to_python(std::span<const T> items) {
  return list_of(items.size(), [&](std::size_t at) { return to_python(items[at]); });
}

template <class... Items>
Ref tuple_of(Items&&... items) {
  return Ref(PyTuple_Pack(sizeof...(items), to_python(std::forward<Items>(items)).get()...));
}

// NotApplied, Fenced or InDoubt.
[[noreturn]] void raise_for(const Outcome& outcome);
// Refused, or `misuse` if no retry would cure it.
[[noreturn]] void raise_for(const Reading& refusal, PyObject* misuse);

}  // namespace tidecast::python
