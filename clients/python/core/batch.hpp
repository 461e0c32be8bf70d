#pragma once

#include "values.hpp"

namespace tidecast::python {

// The queries of one call. Each is a sequence of parts, and `after` is one number or has one for each.
template <class Asked, class Part>
class Batch {
 public:
  Batch(PyObject* queries, PyObject* after) {
    PyObject* const all = arguments_.as_tuple(queries);
    const std::size_t count = PyTuple_Size(all);
    check_batch_size(count);
    const bool is_one_number = PyIndex_Check(after);
    const auto afters = is_one_number ? std::vector(count, arguments_.as<SequenceNumber>(after))
                                      : arguments_.as<std::vector<SequenceNumber>>(after);
    if (afters.size() != count) raise(PyExc_ValueError, "`after` is one number, or has one for each query");

    std::vector<std::size_t> ends(count);
    parts_.reserve(4 * count);
    for (std::size_t query = 0; query < count; ++query) {
      PyObject* const own = PyTuple_GetItem(all, query);
      // Text would pass for a sequence of keys.
      if (!PyTuple_CheckExact(own) && (PyUnicode_Check(own) || PyBytes_Check(own)))
        raise(PyExc_TypeError, "each query is a list or a tuple of what it reads");
      PyObject* const items = arguments_.as_tuple(own);
      for (Py_ssize_t at = 0, size = PyTuple_Size(items); at < size; ++at)
        read_part(PyTuple_GetItem(items, at), parts_.emplace_back());
      ends[query] = parts_.size();
    }
    queries_.reserve(count);
    for (std::size_t query = 0, first = 0; query < count; first = ends[query++])
      queries_.push_back({std::span(parts_).first(ends[query]).subspan(first), afters[query]});
  }

  std::span<const Asked> queries() const { return queries_; }

 private:
  void read_part(PyObject* from, Field& to) { arguments_.read(from, to); }
  // A key alone is its whole value.
  void read_part(PyObject* from, Range& to) {
    PyTuple_Check(from) || PyList_Check(from) ? arguments_.read(from, to) : arguments_.read(from, to.key);
  }

  Arguments arguments_;
  std::vector<Part> parts_;
  std::vector<Asked> queries_;
};

}  // namespace tidecast::python
