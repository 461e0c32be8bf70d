#include "reads.hpp"

namespace tidecast::python {
namespace {

class SharedReader : public Reads<Reader> {
 public:
  explicit SharedReader(const std::function<Reader()>& open) : Reads("reader", PyExc_ValueError, open) {
    keep(wait_for(open));
  }

  std::optional<Ref> wait(const Keys& keys, const std::vector<std::optional<std::string_view>>& values,
                          std::chrono::microseconds timeout) {
    return in_slices(timeout, [&](std::chrono::microseconds most) {
      const Loan loan(*this);
      const auto changed = wait_for([&] { return loan.source->wait(keys, values, most); });
      return changed ? std::optional(to_python(served(*changed))) : std::nullopt;
    });
  }
};

Ref open_reader(Module /*module*/, const std::string& table,
                std::optional<std::chrono::microseconds> patience) {
  return Object<SharedReader>::make([patience, file = std::filesystem::absolute(table)] {
    Reader reader = Reader::open(file);
    if (patience) reader.set_patience(*patience);
    return reader;
  });
}

}  // namespace

void add_reader(PyObject* module) {
  SharedReader::define<SharedReader>()
      .def<&SharedReader::wait>("wait(keys, values, timeout)")
      .def<&SharedReader::close>("close()")
      .add_to(module, "tidecast._core.Reader");
  Class<Module>().def<open_reader>("open_reader(table, patience)").add_functions_to(module);
}

}  // namespace tidecast::python
