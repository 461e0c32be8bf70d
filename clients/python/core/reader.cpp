#include "reads.hpp"
#include "tidecast/fallback_reader.hpp"

namespace tidecast::python {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

template <class Source>
class SharedReader : public Reads<Source> {
 public:
  using Keys = Reads<Source>::Keys;
  using Loan = Reads<Source>::Loan;

  explicit SharedReader(const std::function<Source()>& open)
      : Reads<Source>("reader", PyExc_ValueError, open) {
    this->keep(wait_for(open));
  }

  static void add_to(PyObject* module, const char* name) {
    Reads<Source>::template define<SharedReader>()
        .template def<&SharedReader::wait>("wait(keys, values, timeout)")
        .template def<&SharedReader::trouble>("trouble()")
        .template def<&SharedReader::close>("close()")
        .add_to(module, name);
  }

  Ref trouble() {
    if constexpr (std::is_same_v<Source, Reader>) {
      return to_text("it was given no servers");
    } else {
      return to_text(Loan(*this).source->trouble());
    }
  }

  std::optional<Ref> wait(const Keys& keys, const std::vector<std::optional<std::string_view>>& values,
                          std::chrono::microseconds timeout) {
    return in_slices(timeout, [&](std::chrono::microseconds most) {
      const Loan loan(*this);
      const auto changed = wait_for([&] { return loan.source->wait(keys, values, most); });
      return changed ? std::optional(to_python(this->served(*changed))) : std::nullopt;
    });
  }
};

Ref open_reader(Module /*module*/, const std::string& table,
                std::optional<std::chrono::microseconds> patience, microseconds max_age) {
  const auto first = share(wait_for([&] { return Reader::open(table); }));
  return Object<SharedReader<Reader>>::make([first, patience, max_age] {
    Reader reader = first->session();
    reader.set_max_age(max_age);
    if (patience) reader.set_patience(*patience);
    return reader;
  });
}

Ref open_fallback_reader(Module /*module*/, const std::string& table, std::optional<microseconds> patience,
                         const std::vector<std::string>& servers, const std::string& user,
                         const std::string& password, const std::string& tls_ca, microseconds timeout,
                         microseconds max_age) try {
  const ClientOptions options{.servers = servers,
                              .user = user,
                              .password = password,
                              .tls_ca = tls_ca,
                              .fallback_timeout = std::chrono::ceil<milliseconds>(timeout),
                              .max_age = max_age};
  const auto first = share(wait_for([&] { return FallbackReader::open(table, options); }));
  return Object<SharedReader<FallbackReader>>::make([first, patience] {
    FallbackReader reader = first->session();
    if (patience) reader.set_patience(*patience);
    return reader;
  });
} catch (const std::invalid_argument& error) {
  raise(PyExc_ValueError, error.what());
}

}  // namespace

void add_reader(PyObject* module) {
  SharedReader<Reader>::add_to(module, "tidecast._core.Reader");
  SharedReader<FallbackReader>::add_to(module, "tidecast._core.FallbackReader");
  Class<Module>()
      .def<open_reader>("open_reader(table, patience, max_age)")
      .def<open_fallback_reader>(
          "open_fallback_reader(table, patience, servers, user, password, tls_ca, fallback_timeout, max_age)")
      .add_functions_to(module);
}

}  // namespace tidecast::python
