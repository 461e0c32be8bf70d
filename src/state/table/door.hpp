#pragma once

#include <thread>

#include "table/handout.hpp"

namespace tidecast::table {

// The socket beside a table's file, and a thread that sends the handout to all who connect.
class Door {
 public:
  // Those who may read `model` may connect. The handout must outlive this.
  Door(const std::string& file, const Fd& model, const Handout& handout, std::span<const int> cores);
  ~Door();

  const Fd& socket_file() const { return socket_file_; }

 private:
  Fd listener_, socket_file_;
  std::jthread thread_;
};

}  // namespace tidecast::table
