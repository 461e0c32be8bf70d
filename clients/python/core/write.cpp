#include <cmath>

#include "classes.hpp"

namespace tidecast::python {
namespace {

template <Write& (Write::*Clause)(std::string_view, std::string_view, std::int64_t)>
Write& on_integer(Write& write, std::string_view key, const Place& field, std::int64_t number) {
  return (write.*Clause)(key, field.word, number);
}

template <Write& (Write::*Clause)(std::string_view, std::string_view, std::string_view, std::string_view)>
Write& on_bound(Write& write, std::string_view key, const Place& field, std::string_view bound_key,
                const Place& bound_field) {
  return (write.*Clause)(key, field.word, bound_key, bound_field.word);
}

template <Write& (Write::*Clause)(std::string_view, Write::Values), bool IsWhole = true>
Write& on_fields(Write& write, std::string_view key, PyObject* values) {
  Arguments arguments;
  const Ref pairs(PyMapping_Items(values));
  std::vector<NamedValue> named;
  for (const auto& [name, value] :
       arguments.as<std::vector<std::pair<std::string_view, PyObject*>>>(pairs.get())) {
    // A record that was read has None for the fields that it lacks. The node judges whether it may.
    if (value == Py_None && IsWhole) continue;
    PyIndex_Check(value) ? named.emplace_back(name, arguments.as<std::int64_t>(value))
                         : named.emplace_back(name, arguments.as<std::string_view>(value));
  }
  return (write.*Clause)(key, named);
}

Write& equals(Write& write, std::string_view key, PyObject* field, PyObject* value) {
  Arguments arguments;
  if (!PyUnicode_Check(field))
    return write.equals(key, arguments.as<std::uint32_t>(field), arguments.as<std::string_view>(value));
  const Place name = arguments.as<Place>(field);
  return PyIndex_Check(value) ? write.equals(key, name.word, arguments.as<std::int64_t>(value))
                              : write.equals(key, name.word, arguments.as<std::string_view>(value));
}

Write& add_key(Write& write, std::string_view key, const Place& field, std::string_view source,
               const Place& source_field, std::int64_t times) {
  return write.add_key(key, field.word, source, source_field.word, times);
}

Write& add_key_over(Write& write, std::string_view key, const Place& field, std::string_view source,
                    const Place& source_field, std::int64_t times, std::string_view over,
                    const Place& over_field) {
  return write.add_key(key, field.word, source, source_field.word, times, over, over_field.word);
}

// Unlike a timeout, an age is never None or clamped, which would switch its guard off or always fail it.
Write& recent(Write& write, std::string_view key, const Place& field, PyObject* seconds) {
  constexpr double kMostSeconds = 3e9;
  const double age = PyFloat_AsDouble(seconds);
  if (PyErr_Occurred()) throw Raised();
  if (std::isnan(age) || age < 0 || age > kMostSeconds)
    raise(PyExc_ValueError, "recent() needs from 0 to 3e9 seconds");
  return write.recent(key, field.word, std::chrono::microseconds(std::llround(age * 1e6)));
}

PyObject* construct(PyTypeObject* type, PyObject* arguments, PyObject* named) {
  return or_null([&] {
    if (type == Object<Write>::type && (PyTuple_Size(arguments) > 0 || (named && PyDict_Size(named) > 0)))
      raise(PyExc_TypeError, "Write() takes no arguments");
    return Object<Write>::make_as(type);
  });
}

}  // namespace

void add_write(PyObject* module) {
  Class<Write>()
      .def<on_fields<&Write::put_fields>>("put_fields(key, values)")
      .def<on_fields<&Write::put_default_fields>>("put_default_fields(key, values)")
      .def<on_fields<&Write::patch_fields, false>>("patch_fields(key, values)")
      .def<&Write::put>("put(key, value)")
      .def<&Write::put_default>("put_default(key, value)")
      .def<&Write::remove>("remove(key)")
      .def<&Write::patch>("patch(key, offset, data)")
      .def<&Write::put_int>("put_int(key, number)")
      .def<&Write::put_default_int>("put_default_int(key, number)")
      .def<on_integer<&Write::patch_int>>("patch_int(key, field, number)")
      .def<on_integer<&Write::add>>("add(key, field, delta)")
      .def<on_integer<&Write::at_most>>("at_most(key, field, most)")
      .def<on_integer<&Write::at_least>>("at_least(key, field, least)")
      .def<on_bound<&Write::at_most_key>>("at_most_key(key, field, bound_key, bound_field)")
      .def<on_bound<&Write::at_least_key>>("at_least_key(key, field, bound_key, bound_field)")
      .def<equals>("equals(key, field, value)")
      .def<&Write::unchanged>("unchanged(key, sequence)")
      .def<&Write::absent>("absent(key)")
      .def<&Write::exists>("exists(key)")
      .def<recent>("recent(key, field, seconds)")
      .def<&Write::only_if>("only_if(count)")
      .def<add_key>("add_key(key, field, source, source_field, times)")
      .def<add_key_over>("add_key_over(key, field, source, source_field, times, over, over_field)")
      .add_to(module, "tidecast.Write", construct);
}

}  // namespace tidecast::python
