#include "classes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace tidecast::python {

void arrange(std::string_view signature, std::span<PyObject* const> given, PyObject* names,
             std::span<PyObject*> arranged) {
  const std::size_t named = names ? PyTuple_Size(names) : 0;
  bool fits = given.size() + named == arranged.size();
  if (fits) std::ranges::copy(given, arranged.begin());
  std::string_view rest = signature.substr(signature.find('(') + 1);
  for (std::size_t at = 0; fits && at < arranged.size(); ++at) {
    const std::string_view parameter = rest.substr(0, rest.find_first_of(",)"));
    rest.remove_prefix(std::min(parameter.size() + 2, rest.size()));
    for (std::size_t each = 0; !arranged[at] && each < named; ++each) {
      if (Arguments().as<std::string_view>(PyTuple_GetItem(names, each)) == parameter)
        arranged[at] = given.data()[given.size() + each];  // Named ones follow the others.
    }
    fits = arranged[at] != nullptr;
  }
  if (!fits) raise(PyExc_TypeError, fmt::format("the arguments do not fit {}", signature));
}

void Definitions::add(std::string_view signature, PyCFunction function) {
  const std::string_view name = signature.substr(0, signature.find('('));
  const std::string help = fmt::format("{}($self, {}\n--\n\n", name, signature.substr(name.size() + 1));
  all_.insert(all_.end() - 1, {strdup(std::string(name).c_str()), function, METH_FASTCALL | METH_KEYWORDS,
                               strdup(help.c_str())});
}

PyTypeObject* Definitions::make_class(PyObject* module, const char* name, int size, destructor destroy,
                                      newfunc construct) {
  std::array<PyType_Slot, 4> slots{
      {{Py_tp_methods, all_.data()}, {Py_tp_dealloc, reinterpret_cast<void*>(destroy)}}};
  if (construct) slots[2] = {Py_tp_new, reinterpret_cast<void*>(construct)};
  const unsigned flags = construct ? Py_TPFLAGS_BASETYPE : Py_TPFLAGS_DISALLOW_INSTANTIATION;
  PyType_Spec spec{name, size, 0, flags, slots.data()};
  auto* const type = reinterpret_cast<PyTypeObject*>(Ref(PyType_FromSpec(&spec)).release());
  check(PyModule_AddType(module, type));
  return type;
}

void Definitions::add_to(PyObject* module) { check(PyModule_AddFunctions(module, all_.data())); }

}  // namespace tidecast::python
