#include "classes.hpp"

namespace tidecast::python {
namespace {

void adopt(Module /*module*/, PyObject* names) { Classes::adopt(names); }

Ref number_text(Module /*module*/, SequenceNumber number) { return to_text(number.text()); }

SequenceNumber parse_number(Module /*module*/, std::string_view text) try {
  return SequenceNumber::parse(text);
} catch (const std::invalid_argument& error) {
  raise(PyExc_ValueError, error.what());
}

void fill(PyObject* module) {
  static bool is_taken = false;
  if (std::exchange(is_taken, true)) refuse_second_import();
  Class<Module>()
      .def<adopt>("adopt(names)")
      .def<number_text>("number_text(number)")
      .def<parse_number>("parse_number(text)")
      .add_functions_to(module);
  for (const auto add : {add_write, add_client, add_reader, add_feeds}) add(module);
}

// Unlike a module that is made in one step, one with this slot is never copied into another interpreter.
int execute(PyObject* module) {
  return or_null([&] { return fill(module), Ref::to(Py_None); }) ? 0 : -1;
}

}  // namespace
}  // namespace tidecast::python

// NOLINTNEXTLINE(readability-identifier-naming, bugprone-reserved-identifier): Python's name.
PyMODINIT_FUNC PyInit__core() {
  static std::array<PyModuleDef_Slot, 2> slots{
      {{Py_mod_exec, reinterpret_cast<void*>(tidecast::python::execute)}}};
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "tidecast._core", nullptr, 0, nullptr, slots.data()};
  return PyModuleDef_Init(&definition);
}
