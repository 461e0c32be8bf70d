// The reads that a Reader, a Client and a Mirror have in common.
#pragma once

#include "batch.hpp"
#include "classes.hpp"

namespace tidecast::python {

// Each call borrows a Source to itself, so threads and signal handlers may read at any time. A lock would do
// for threads, but a child could be forked with it held.
template <class Source>
class Reads {
 public:
  using Keys = std::vector<std::string_view>;

  // `open` gives one more. A refusal that no retry would cure raises `misuse`.
  Reads(const char* noun, PyObject* misuse, std::function<Source()> open)
      : noun_(noun), misuse_(misuse), open_(std::move(open)) {}

  template <class T>
  static Class<T> define() {
    Class<T> defined;
    defined.template def<&Reads::read>("read(keys, after)")
        .template def<&Reads::read_ranges>("read_ranges(ranges, after)")
        .template def<&Reads::read_fields>("read_fields(fields, after)")
        .template def<&Reads::read_records>("read_records(keys, after)")
        .template def<&Reads::read_batch>("read_batch(queries, after)")
        .template def<&Reads::read_fields_batch>("read_fields_batch(queries, after)")
        .template def<&Reads::list>("list(prefix, place, seal)");
    if constexpr (!std::is_same_v<Source, Mirror>) {
      defined.template def<&Reads::find>("find(pattern, parts, cursor, after)")
          .template def<&Reads::find_records>("find_records(pattern, parts, cursor, after)");
    }
    return defined;
  }

  Ref read(const Keys& keys, SequenceNumber after) {
    return serve([&](Source& source) { return source.read_after(after, keys); });
  }

  Ref read_ranges(const std::vector<Range>& ranges, SequenceNumber after) {
    return serve([&](Source& source) { return source.read_ranges_after(after, ranges); });
  }

  Ref read_fields(const std::vector<Field>& fields, SequenceNumber after) {
    return serve([&](Source& source) { return source.read_fields_after(after, fields); });
  }

  Ref read_records(const Keys& keys, SequenceNumber after) {
    return serve([&](Source& source) { return source.read_records_after(after, keys); });
  }

  Ref read_batch(PyObject* queries, PyObject* after) {
    const Batch<Query, Range> batch(queries, after);
    return serve_batch([&](Source& source) { return source.read_batch(batch.queries()); });
  }

  Ref read_fields_batch(PyObject* queries, PyObject* after) {
    const Batch<FieldQuery, Field> batch(queries, after);
    return serve_batch([&](Source& source) { return source.read_fields_batch(batch.queries()); });
  }

  Ref list(std::string_view prefix, std::uint64_t place, std::uint64_t seal) {
    const Loan loan(*this);
    const Listing page = served(wait_for([&] { return loan.source->list(prefix, {place, seal}); }));
    return tuple_of(page.values, page.cursor.place, page.cursor.seal);
  }

  Ref find(std::string_view pattern, const Keys& parts, std::string_view cursor, SequenceNumber after) {
    return serve([&](Source& source) { return source.find(pattern, parts, cursor, after); });
  }

  Ref find_records(std::string_view pattern, const Keys& parts, std::string_view cursor,
                   SequenceNumber after) {
    return serve([&](Source& source) { return source.find_records(pattern, parts, cursor, after); });
  }

  // A Source that is on loan ends with its call.
  void close() {
    const auto open = std::exchange(open_, nullptr);
    const auto idle = std::exchange(idle_, {});
  }

 protected:
  struct Loan {
    explicit Loan(Reads& reads) : lender(reads), source(reads.take()) {}
    Loan(const Loan&) = delete;
    ~Loan() {
      if (lender.open_) lender.idle_.push_back(std::move(source));
    }

    Reads& lender;
    std::shared_ptr<Source> source;
  };

  template <class Result>
  Result served(const Result& reading) const {
    if (!reading) raise_for(reading, misuse_);
    return reading;
  }

  void keep(Source source) { idle_.push_back(share(std::move(source))); }

 private:
  std::shared_ptr<Source> take() {
    if (!open_) raise(PyExc_ValueError, std::string("the ") + noun_ + " is closed");
    if (idle_.empty()) return open_another();
    std::shared_ptr<Source> source = std::move(idle_.back());
    idle_.pop_back();
    return source;
  }

  std::shared_ptr<Source> open_another() {
    const auto open = open_;  // Another thread may close this meanwhile.
    return share(wait_for(open));
  }

  Ref serve(auto read) {
    const Loan loan(*this);
    return to_python(served(wait_for([&] { return read(*loan.source); })));
  }

  Ref serve_batch(auto read) {
    const Loan loan(*this);
    const auto readings = wait_for([&] { return read(*loan.source); });
    return list_of(readings.size(), [&](std::size_t at) {
      return readings[at] ? to_python(readings[at]) : to_refusal(readings[at]);
    });
  }

  const char* noun_;
  PyObject* misuse_;
  std::function<Source()> open_;
  std::vector<std::shared_ptr<Source>> idle_;
};

// These take over what a Client has opened.
Ref wrap(Mirror mirror);
Ref wrap(ChangeFeed feed, bool has_records);
Ref wrap(ValueFeed feed, bool has_records);

}  // namespace tidecast::python
