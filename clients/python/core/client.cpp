#include "base/address.hpp"
#include "client/channel.hpp"
#include "reads.hpp"
#include "turns.hpp"

namespace tidecast::python {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr const char* kOtherThread = "another thread has writes pending on this client";

// It lives for as long as the calling thread does in Python's eyes, which is until before join() returns.
const std::shared_ptr<bool>& this_thread() {
  using Token = std::shared_ptr<bool>;
  static PyObject* const key = to_text("tidecast").release();
  PyObject* const state = PyThreadState_GetDict();
  if (!state) throw std::bad_alloc();
  if (!PyDict_GetItem(state, key)) {
    const auto free = [](PyObject* ended) {
      delete static_cast<Token*>(PyCapsule_GetPointer(ended, nullptr));
    };
    check(PyDict_SetItem(state, key, Ref(PyCapsule_New(new Token(new bool), nullptr, free)).get()));
  }
  return *static_cast<Token*>(PyCapsule_GetPointer(PyDict_GetItem(state, key), nullptr));
}

const Write& write_of(PyObject* object) {
  if (!PyObject_TypeCheck(object, Object<Write>::type)) raise(PyExc_TypeError, "expected a Write");
  return Object<Write>::of(object);
}

// All of Python's threads share one session's pending writes, and take turns with it. A call that need not
// wait keeps the interpreter's lock, since getting that back from a busy thread takes 5 ms.
class SharedClient : public Reads<Client> {
 public:
  SharedClient(const std::shared_ptr<Client>& first, bool has_name)
      : Reads("client", classes.error, [first] { return first->session(); }),
        writer_(first->session()),
        has_name_(has_name) {}

  SequenceNumber write(PyObject* write, Into into) {
    const Turn turn(*this);
    require_idle();
    queue(turn, write_of(write));
    const Outcome outcome = take(turn);
    if (into.list) into.give(to_python(outcome));
    if (!outcome) raise_for(outcome);
    return outcome.sequence;
  }

  // Returns how many it has queued so far.
  std::uint64_t submit(PyObject* write) {
    queue(Turn(*this), write_of(write));
    return submitted_;
  }
  std::uint64_t taken() { return taken_; }

  void make_room() { await_room(Turn(*this)); }

  void flush() {
    Turn(*this).wait([&] { writer_.flush(); });
  }

  Ref next(Into into) {
    const Turn turn(*this);
    if (writer_.pending() == 0) raise(PyExc_RuntimeError, "next() was called with no write pending");
    if (const auto submitter = submitter_.lock(); submitter && submitter != this_thread())
      raise(PyExc_RuntimeError, kOtherThread);
    return into.give(to_python(take(turn)));
  }

  // Another thread's write() is waited for, since its outcome is that thread's to take.
  std::uint64_t pending() {
    turns_.claim();
    std::optional<Turn> turn;
    if (!turns_.is_mine()) turn.emplace(*this);
    return writer_.pending();
  }

  std::uint64_t last_request() {
    require_name();
    return Turn(*this).wait([&] { return writer_.last_request(); });
  }

  std::optional<Outcome> last_outcome() {
    const Turn turn(*this);
    require_idle();
    return turn.wait([&] { return writer_.last_outcome(); });
  }

  void forget() {
    const Turn turn(*this);
    require_idle();
    turn.wait([&] { writer_.forget(); });
  }

  bool wait_remote(SequenceNumber sequence, microseconds timeout) {
    if (sequence == 0) raise(PyExc_ValueError, "wait_remote() needs the sequence number of a write");
    return wait_for([&] { return writer_.wait_remote(sequence, std::chrono::ceil<milliseconds>(timeout)); });
  }

  SequenceNumber declare(std::string_view pattern, std::string_view fields) {
    return wait_for([&] { return writer_.declare(pattern, fields); });
  }

  SequenceNumber adopt(std::string_view pattern, std::string_view fields) {
    return wait_for([&] { return writer_.adopt(pattern, fields); });
  }

  SequenceNumber drop_layout(std::string_view pattern) {
    return wait_for([&] { return writer_.drop_layout(pattern); });
  }

  Ref layouts() {
    const Loan loan(*this);
    const std::vector<std::string> all = wait_for([&] { return loan.source->layouts(); });
    return list_of(all.size(), [&](std::size_t at) { return to_text(all[at]); });
  }

  Ref changes(const std::vector<std::string>& prefixes, const std::string& cursor, bool has_records) {
    return wrap(wait_for([&] { return writer_.changes({prefixes, cursor}); }), has_records);
  }

  Ref follow(const std::vector<std::string>& prefixes, const std::string& file, const std::string& cursor,
             microseconds staleness, bool has_records) {
    return wrap(wait_for([&] { return writer_.follow({prefixes, file, cursor, bound(staleness)}); }),
                has_records);
  }

  Ref mirror(const std::vector<std::string>& prefixes, const std::string& file, microseconds staleness) {
    return wrap(wait_for([&] { return writer_.mirror({prefixes, file, "", bound(staleness)}); }));
  }

  SequenceNumber sequence() { return writer_.sequence(); }

  void disconnect() {
    writer_.disconnect();
    must_disconnect_ = turns_.is_taken();
  }

 private:
  class Turn : public Turns::Hold {
   public:
    explicit Turn(SharedClient& client) : Turns::Hold(client.turns_), client_(client) {}
    ~Turn() {
      if (std::exchange(client_.must_disconnect_, false)) client_.writer_.disconnect();
    }

   private:
    SharedClient& client_;
  };

  static milliseconds bound(microseconds staleness) { return std::chrono::floor<milliseconds>(staleness); }

  void require_name() const {
    if (!has_name_) raise(PyExc_ValueError, "a client that writes needs a name");
  }

  void require_idle() const {
    require_name();
    if (writer_.pending() > 0)
      raise(PyExc_RuntimeError, "writes are pending: take their outcomes with next()");
  }

  void await_room(const Turn& turn) {
    require_name();
    if (!writer_.has_room()) turn.wait([&] { writer_.make_room(); });
  }

  // It copies the write under the interpreter's lock, since another thread may be adding to that.
  void queue(const Turn& turn, const Write& write) {
    if (const auto& caller = this_thread(); submitter_.lock() != caller) {
      if (writer_.pending() > 0) raise(PyExc_RuntimeError, kOtherThread);
      submitter_ = caller;
    }
    await_room(turn);
    writer_.submit(write);
    ++submitted_;
  }

  Outcome take(const Turn& turn) {
    Outcome outcome = writer_.has_outcome() ? writer_.next() : turn.wait([&] { return writer_.next(); });
    ++taken_;
    return outcome;
  }

  Client writer_;
  const bool has_name_;
  Turns turns_;
  std::weak_ptr<bool> submitter_;  // Of the pending writes, if there are any.
  std::uint64_t submitted_ = 0, taken_ = 0;
  bool must_disconnect_ = false;  // At the end of this turn.
};

Ref open_client(Module /*module*/, const std::vector<std::string>& servers, const std::string& name,
                const std::string& user, const std::string& password, const std::string& tls_ca,
                microseconds timeout, microseconds silence, std::optional<microseconds> patience,
                std::uint64_t read_tries, microseconds read_timeout, microseconds max_age) {
  if (servers.empty() || !std::ranges::all_of(servers, has_port))
    raise(PyExc_ValueError, "give a list of servers, each like 127.0.0.1:7400");
  if (!tls_ca.empty()) client::check_authority(tls_ca);
  const auto whole = [](microseconds time) { return std::chrono::ceil<milliseconds>(time); };
  ClientOptions options{servers,        name,           user,     password,   tls_ca,
                        whole(timeout), whole(silence), patience, read_tries, whole(read_timeout)};
  options.max_age = max_age;
  return Object<SharedClient>::make(wait_for([&] { return std::make_shared<Client>(options); }),
                                    !name.empty());
}

}  // namespace

void add_client(PyObject* module) {
  SharedClient::define<SharedClient>()
      .def<&SharedClient::write>("write(write, into)")
      .def<&SharedClient::submit>("submit(write)")
      .def<&SharedClient::taken>("taken()")
      .def<&SharedClient::make_room>("make_room()")
      .def<&SharedClient::flush>("flush()")
      .def<&SharedClient::next>("next(into)")
      .def<&SharedClient::pending>("pending()")
      .def<&SharedClient::last_request>("last_request()")
      .def<&SharedClient::last_outcome>("last_outcome()")
      .def<&SharedClient::forget>("forget()")
      .def<&SharedClient::wait_remote>("wait_remote(sequence, timeout)")
      .def<&SharedClient::declare>("declare(pattern, fields)")
      .def<&SharedClient::adopt>("adopt(pattern, fields)")
      .def<&SharedClient::drop_layout>("drop_layout(pattern)")
      .def<&SharedClient::layouts>("layouts()")
      .def<&SharedClient::changes>("changes(prefixes, cursor, records)")
      .def<&SharedClient::follow>("follow(prefixes, file, cursor, staleness, records)")
      .def<&SharedClient::mirror>("mirror(prefixes, file, staleness)")
      .def<&SharedClient::sequence>("sequence()")
      .def<&SharedClient::disconnect>("close()")
      .add_to(module, "tidecast._core.Client");
  Class<Module>()
      .def<open_client>(
          "open_client(servers, name, user, password, tls_ca, timeout, silence, patience, read_tries, "
          "read_timeout, max_age)")
      .add_functions_to(module);
}

}  // namespace tidecast::python
