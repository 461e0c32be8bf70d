#include "values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

namespace tidecast::python {
namespace {

constexpr std::size_t kMostCachedBooks = 64;

template <class Number>
Number to_number(PyObject* from, const char* what) {
  const Ref integer(PyNumber_Index(from));  // A float is refused, not rounded.
  const auto number = [&] {
    if constexpr (std::is_signed_v<Number>) return PyLong_AsLongLong(integer.get());
    if constexpr (!std::is_signed_v<Number>) return PyLong_AsUnsignedLongLong(integer.get());
  }();
  if (std::in_range<Number>(number) && (number + 1 != 0 || !PyErr_Occurred())) return number;
  PyErr_Clear();
  PyErr_Format(PyExc_ValueError, "%R is out of range for %s", from, what);
  throw Raised();
}

// As base.__new__(type, argument). A named tuple's own constructor is Python code.
Ref make(PyTypeObject& base, PyObject* type, Ref argument) {
  const auto construct = reinterpret_cast<newfunc>(PyType_GetSlot(&base, Py_tp_new));
  return Ref(construct(reinterpret_cast<PyTypeObject*>(type), tuple_of(std::move(argument)).get(), nullptr));
}

template <class... Items>
Ref named_tuple(PyObject* type, Items&&... items) {
  return make(PyTuple_Type, type, tuple_of(std::forward<Items>(items)...));
}

// It gives a reading its `age`.
Ref with_age(Ref reading, std::uint64_t age_us) {
  using Known = std::optional<std::pair<std::uint64_t, Ref>>;
  static auto& all = *new std::array<Known, 1024>;  // It outlasts the interpreter.
  Known& known = all[age_us % all.size()];
  if (!known || known->first != age_us) {
    Ref made(Py_BuildValue("{sd}", "age", static_cast<double>(age_us) / 1e6));
    known.emplace(age_us, std::move(made));
  }
  check(PyObject_GenericSetDict(reading.get(), known->second.get(), nullptr));
  return reading;
}

// Faster, but only for one that cannot be hashed, since this leaves a tuple's own record of its hash unset.
Ref reading_of(PyObject* type, const Reading& from, Ref list) {
  Ref number = to_python(from.sequence);
  Ref reading(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(type), 2));
  PyTuple_SetItem(reading.get(), 0, number.release());
  PyTuple_SetItem(reading.get(), 1, list.release());
  return with_age(std::move(reading), from.age_us);
}

Ref member(PyObject* members, auto value) {
  return Ref::to(PyTuple_GetItem(members, static_cast<Py_ssize_t>(value)));
}

// Each book has a subclass of SequenceNumber, so that a number needs no dictionary.
Ref class_of(std::uint64_t book) {
  static auto& known = *new std::map<std::uint64_t, Ref>;  // It outlasts the interpreter.
  if (const auto found = known.find(book); found != known.end()) return Ref::to(found->second.get());
  Ref made(PyObject_CallFunction(reinterpret_cast<PyObject*>(&PyType_Type), "s(O){s()sssK}", "SequenceNumber",
                                 classes.sequence_number, "__slots__", "__module__", "tidecast", "book",
                                 book));
  if (known.size() == kMostCachedBooks) known.clear();
  known.emplace(book, Ref::to(made.get()));
  return made;
}

Ref to_dictionary(const Record& record, bool has_missing) {
  Ref fields(PyDict_New());
  for (std::size_t at = 0; at < record.size(); ++at) {
    if (const FieldValue field = record.at(at); field || has_missing)
      check(PyDict_SetItem(fields.get(), to_text(field.name).get(), to_python(field).get()));
  }
  return fields;
}

Record record_at(std::span<const Record> records, std::size_t at) {
  return records.empty() ? Record() : records[at];
}

Ref to_page(PyObject* type, const GroupPage& page, std::span<const Record> records) {
  Ref members(PyDict_New());
  for (std::size_t at = 0; at < page.keys.size(); ++at) {
    const Ref value = to_python(record_at(records, at), page.values[at]);
    check(PyDict_SetItem(members.get(), to_python(page.keys[at]).get(), value.get()));
  }
  return with_age(named_tuple(type, page.sequence, std::move(members), page.cursor), page.age_us);
}

Ref to_explanation(const Explanation& from) {
  return named_tuple(classes.explanation, from.key, to_text(from.found.name), from.found, from.bound,
                     from.bound_key, to_text(from.bound.name));
}

// A tuple of those of its bits that are set.
Ref to_places(std::uint32_t bits) {
  Ref places(PyTuple_New(std::popcount(bits)));
  for (Py_ssize_t at = 0; bits != 0; bits &= bits - 1)
    PyTuple_SetItem(places.get(), at++, to_python(std::int64_t{std::countr_zero(bits)}).release());
  return places;
}

}  // namespace

void refuse_second_import() {
  raise(
      PyExc_ImportError,
      "tidecast can be imported only once in a process, and by one interpreter. Leave it in sys.modules, and "
      "under mod_wsgi set WSGIApplicationGroup %{GLOBAL}, or give each application its own process");
}

void Classes::adopt(PyObject* names) {
  const auto named = [&](const char* name) { return Ref(PyMapping_GetItemString(names, name)).release(); };
  const auto members = [&](const char* name) { return Ref(PySequence_Tuple(named(name))).release(); };
  if (classes.error) {
    if (named("Error") != classes.error || named("Outcome") != classes.outcome) refuse_second_import();
    return;  // Only the package's first file was reloaded.
  }
  classes = {.error = named("Error"),
             .unavailable = named("Unavailable"),
             .discarded = named("Discarded"),
             .not_applied = named("NotApplied"),
             .fenced = named("Fenced"),
             .in_doubt = named("InDoubt"),
             .refused = named("Refused"),
             .feed_broken = named("FeedBroken"),
             .sequence_number = named("SequenceNumber"),
             .reading = named("Reading"),
             .group_page = named("GroupPage"),
             .outcome = named("Outcome"),
             .change = named("Change"),
             .update = named("Update"),
             .change_event = named("ChangeEvent"),
             .update_event = named("UpdateEvent"),
             .field_reading = named("FieldReading"),
             .record_reading = named("RecordReading"),
             .record_page = named("RecordPage"),
             .refusal = named("Refusal"),
             .explanation = named("Explanation"),
             .statuses = members("Status"),
             .kinds = members("Kind")};
}

// Many numbers, such as NumPy's, have a buffer too. Their bytes are not what the caller means.
void Arguments::read(PyObject* from, std::string_view& to) {
  Py_ssize_t size = 0;
  if (PyUnicode_CheckExact(from) || PyUnicode_Check(from)) {
    const char* const text = PyUnicode_AsUTF8AndSize(from, &size);
    if (!text) throw Raised();
    to = {text, static_cast<std::size_t>(size)};
    return;
  }
  if (PyByteArray_Check(from) || PyMemoryView_Check(from))
    from = copies_.emplace_back(PyBytes_FromObject(from)).get();
  if (!PyBytes_Check(from)) {
    PyErr_Format(PyExc_TypeError, "expected bytes or str, not %R: store numbers in fields", Py_TYPE(from));
    throw Raised();
  }
  char* bytes = nullptr;
  check(PyBytes_AsStringAndSize(from, &bytes, &size));
  to = {bytes, static_cast<std::size_t>(size)};
}

void Arguments::read(PyObject* from, std::int64_t& to) { to = to_number<std::int64_t>(from, "an int64"); }

void Arguments::read(PyObject* from, std::uint64_t& to) { to = to_number<std::uint64_t>(from, "a count"); }

void Arguments::read(PyObject* from, std::uint32_t& to) {
  to = to_number<std::uint32_t>(from, "an offset or a length");
}

void Arguments::read(PyObject* from, std::chrono::microseconds& to) {
  constexpr double kForEver = 3e9;  // Any longer would overflow the clock.
  const double seconds = from == Py_None ? kForEver : PyFloat_AsDouble(from);
  if (PyErr_Occurred()) throw Raised();
  to = std::chrono::microseconds(seconds > 0 ? std::llround(std::min(seconds, kForEver) * 1e6) : 0);
}

void Arguments::read(PyObject* from, SequenceNumber& to) {
  to = to_number<std::uint64_t>(from, "a sequence number");
  if (PyObject_TypeCheck(from, reinterpret_cast<PyTypeObject*>(classes.sequence_number)))
    read(Ref(PyObject_GetAttrString(from, "book")).get(), to.book);
}

void Arguments::unpack(PyObject* from, auto&... to) {
  PyObject* const items = as_tuple(from);
  if (PyTuple_Size(items) != sizeof...(to))
    raise(PyExc_ValueError, fmt::format("expected a tuple of {} items", sizeof...(to)));
  Py_ssize_t at = 0;
  (read(PyTuple_GetItem(items, at++), to), ...);
}

void Arguments::read(PyObject* from, Range& to) { unpack(from, to.key, to.offset, to.size); }

void Arguments::read(PyObject* from, Field& to) {
  PyTuple_Check(from) || PyList_Check(from) ? unpack(from, to.key, to.name) : read(from, to.key);
}

void Arguments::read(PyObject* from, Into& to) {
  if (from == Py_None) return;
  if (!PyList_Check(from)) raise(PyExc_TypeError, "`into` must be a list");
  to.list = from;
}

void Arguments::read(PyObject* from, Place& to) {
  to.word = PyUnicode_Check(from) ? as<std::string>(from) : std::to_string(as<std::uint32_t>(from));
}

void Arguments::read(PyObject* from, std::pair<std::string_view, PyObject*>& to) {
  unpack(from, to.first, to.second);
}

PyObject* Arguments::as_tuple(PyObject* items) {
  return PyTuple_CheckExact(items) ? items : copies_.emplace_back(PySequence_Tuple(items)).get();
}

Ref to_text(std::string_view text) { return Ref(PyUnicode_DecodeUTF8(text.data(), text.size(), "replace")); }

Ref to_reason(std::string_view text) { return to_text(text.substr(text.starts_with("ERR ") ? 4 : 0)); }

Ref to_python(SequenceNumber number) {
  // Most readings of a batch have one number, and so have lone ones between writes.
  static auto& last = *new std::optional<std::pair<SequenceNumber, Ref>>;  // It outlasts the interpreter.
  if (last && last->first.value == number.value && last->first.book == number.book)
    return Ref::to(last->second.get());
  Ref made = make(PyLong_Type, class_of(number.book).get(), to_python(number.value));
  last.emplace(number, Ref::to(made.get()));
  return made;
}

Ref to_python(const Outcome& outcome) {
  Ref made = named_tuple(classes.outcome, member(classes.statuses, outcome.status), outcome.request,
                         outcome ? outcome.sequence : SequenceNumber(), std::uint64_t{outcome.clause},
                         to_reason(outcome.reason));
  if (outcome.explanation)
    check(PyObject_SetAttrString(made.get(), "explanation", to_explanation(*outcome.explanation).get()));
  if (outcome.skipped_ifs != 0)
    check(PyObject_SetAttrString(made.get(), "skipped_ifs", to_places(outcome.skipped_ifs).get()));
  return made;
}

Ref to_python(const Reading& reading) {
  return reading_of(classes.reading, reading, to_python(reading.values));
}

Ref to_refusal(const Reading& refused) {
  return Ref(
      PyObject_Call(classes.refusal, tuple_of(to_reason(refused.reason), refused.age_us).get(), nullptr));
}

Ref to_python(const GroupPage& page) { return to_page(classes.group_page, page, {}); }

Ref to_python(const RecordPage& page) { return to_page(classes.record_page, page, page.records); }

Ref to_python(const FieldValue& field) {
  switch (field.type) {
    case FieldValue::Type::integer: return to_python(field.number);
    case FieldValue::Type::text: return to_text(field.data);
    case FieldValue::Type::bytes: return to_python(field.data);
    case FieldValue::Type::part: return tuple_of(field.number, field.data);
    case FieldValue::Type::missing: break;
  }
  return Ref::to(Py_None);
}

Ref to_python(const FieldReading& reading) {
  return reading_of(classes.field_reading, reading, to_python(reading.fields));
}

Ref to_python(const Record& record, std::optional<std::string_view> value) {
  return value && record.has_layout() ? to_dictionary(record, true) : to_python(value);
}

Ref to_python(const RecordReading& reading) {
  const auto record = [&](std::size_t at) { return to_python(reading.records[at], reading.values[at]); };
  return reading_of(classes.record_reading, reading, list_of(reading.records.size(), record));
}

Ref to_python(const Event<Change>& event, std::span<const Record> records) {
  const auto change = [&](std::size_t at) {
    const auto& [kind, offset, key, bytes] = event.changes[at];
    const Record record = record_at(records, at);
    return named_tuple(
        classes.change, member(classes.kinds, kind), key, std::uint64_t{offset},
        record.has_layout() ? to_dictionary(record, kind == Change::Kind::put) : to_python(bytes));
  };
  return named_tuple(classes.change_event, event.sequence, event.unix_us,
                     list_of(event.changes.size(), change));
}

Ref to_python(const Event<Update>& event, std::span<const Record> records) {
  const auto update = [&](std::size_t at) {
    const auto& [key, before, after] = event.changes[at];
    return named_tuple(classes.update, key, to_python(record_at(records, 2 * at), before),
                       to_python(record_at(records, 2 * at + 1), after));
  };
  return named_tuple(classes.update_event, event.sequence, event.unix_us,
                     list_of(event.changes.size(), update));
}

void raise_for(const Outcome& outcome) {
  using enum Outcome::Status;
  PyObject* const type = outcome.status == unknown  ? classes.in_doubt
                         : outcome.status == fenced ? classes.fenced
                                                    : classes.not_applied;
  PyErr_SetObject(type, tuple_of(outcome).get());
  throw Raised();
}

void raise_for(const Reading& refusal, PyObject* misuse) {
  // These depend on what the cluster holds.
  constexpr std::array<std::string_view, 5> kRefusals{"bad_cursor", "needs_book", "too_old", "no_layout",
                                                      "no_field"};
  const bool is_misuse =
      refusal.refusal == Refusal::invalid && std::ranges::count(kRefusals, refusal.reason) == 0;
  raise(is_misuse ? misuse : classes.refused, refusal.reason);
}

}  // namespace tidecast::python
