// Makes C++ classes and their functions into Python's. tidecast/_core.pyi lists what this gives.
#pragma once

#include <string>
#include <tuple>

#include "values.hpp"

namespace tidecast::python {

// What a function of the module has for its object.
struct Module {};

template <class T>
struct Object {
  static T& of(PyObject* self) { return *reinterpret_cast<Object*>(self)->value; }

  template <class... Parts>
  static Ref make(Parts&&... parts) {
    return make_as(type, std::forward<Parts>(parts)...);
  }
  template <class... Parts>
  static Ref make_as(PyTypeObject* subclass, Parts&&... parts) {
    Ref self(PyType_GenericAlloc(subclass, 0));
    std::construct_at(&reinterpret_cast<Object*>(self.get())->value)->emplace(std::forward<Parts>(parts)...);
    return self;
  }

  static void destroy(PyObject* self) {
    PyTypeObject* const own = Py_TYPE(self);
    std::destroy_at(&reinterpret_cast<Object*>(self)->value);
    reinterpret_cast<freefunc>(PyType_GetSlot(own, Py_tp_free))(self);
    Py_DECREF(own);
  }

  static inline PyTypeObject* type = nullptr;

  PyObject head;
  std::optional<T> value;
};

// Where C++ returns to Python.
PyObject* or_null(auto call) try { return call().release(); } catch (const Raised&) {
  return nullptr;
} catch (const std::exception& error) {
  translate(error);
  return nullptr;
}

// Puts a call's arguments in the order of `signature`, which is like "put(key, value)". It needs them all.
void arrange(std::string_view signature, std::span<PyObject* const> given, PyObject* names,
             std::span<PyObject*> arranged);

template <auto kFunction, class T, class Result, class... Parameters>
struct Method {
  static PyObject* call(PyObject* self, PyObject* const* given, Py_ssize_t count, PyObject* names) {
    return or_null([&] {
      std::array<PyObject*, sizeof...(Parameters)> arranged{};
      if (names || count != sizeof...(Parameters)) {
        arrange(signature, {given, static_cast<std::size_t>(count)}, names, arranged);
        given = arranged.data();
      }
      Arguments arguments;
      std::tuple<std::decay_t<Parameters>...> values;
      std::apply([&](auto&... each) { (arguments.read(*given++, each), ...); }, values);
      const auto run = [&](auto&... each) -> Result { return std::invoke(kFunction, object(self), each...); };
      if constexpr (std::is_void_v<Result> || std::is_reference_v<Result>) {
        std::apply(run, values);
        return Ref::to(std::is_void_v<Result> ? Py_None : self);
      } else {
        return to_python(std::apply(run, values));
      }
    });
  }

  static decltype(auto) object(PyObject* self) {
    if constexpr (std::is_same_v<T, Module>) {
      return Module();
    } else {
      return Object<T>::of(self);
    }
  }

  static inline std::string_view signature;
};

template <auto kFunction, class T, class Result, class Base, class... Parameters>
Method<kFunction, T, Result, Parameters...> method_of(Result (Base::*)(Parameters...));
template <auto kFunction, class T, class Result, class Self, class... Parameters>
Method<kFunction, T, Result, Parameters...> method_of(Result (*)(Self, Parameters...));

// Python keeps pointers into these, so they are never freed.
class Definitions {
 public:
  void add(std::string_view signature, PyCFunction function);
  // With no `construct`, only C++ makes its objects.
  PyTypeObject* make_class(PyObject* module, const char* name, int size, destructor destroy,
                           newfunc construct);
  void add_to(PyObject* module);

 private:
  std::vector<PyMethodDef>& all_ = *new std::vector<PyMethodDef>(1);  // It ends with an empty one.
};

template <class T>
class Class {
 public:
  // A function that returns a reference returns its object.
  template <auto kFunction>
  Class& def(std::string_view signature) {
    using Bound = decltype(method_of<kFunction, T>(kFunction));
    Bound::signature = signature;
    definitions_.add(signature, reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(&Bound::call)));
    return *this;
  }

  void add_to(PyObject* module, const char* name, newfunc construct = nullptr) {
    Object<T>::type = definitions_.make_class(module, name, sizeof(Object<T>), Object<T>::destroy, construct);
  }
  void add_functions_to(PyObject* module) { definitions_.add_to(module); }

 private:
  Definitions definitions_;
};

void add_write(PyObject* module);
void add_client(PyObject* module);
void add_reader(PyObject* module);
void add_feeds(PyObject* module);

}  // namespace tidecast::python
