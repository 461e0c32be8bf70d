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

Ref make_module() {
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "tidecast._core", nullptr, -1};
  Ref module(PyModule_Create(&definition));
  Class<Module>()
      .def<adopt>("adopt(names)")
      .def<number_text>("number_text(number)")
      .def<parse_number>("parse_number(text)")
      .add_functions_to(module.get());
  for (const auto add : {add_write, add_client, add_reader, add_feeds}) add(module.get());
  return module;
}

}  // namespace
}  // namespace tidecast::python

// NOLINTNEXTLINE(readability-identifier-naming, bugprone-reserved-identifier): Python's name.
PyMODINIT_FUNC PyInit__core() { return tidecast::python::or_null(tidecast::python::make_module); }
