#pragma once

#include "client/per_thread.hpp"
#include "layouts/field_reader.hpp"

namespace tidecast::client {

// A thread's FieldReader, which outlasts the thread if it was used, since fields and records lie in it.
class ThreadFields {
 public:
  layouts::FieldReader* operator->() {
    if (!reader_) reader_ = std::make_shared<layouts::FieldReader>();
    return reader_.get();
  }
  void leave_to(Remains& remains) { remains.keep(std::move(reader_)); }

 private:
  std::shared_ptr<layouts::FieldReader> reader_;
};

}  // namespace tidecast::client
