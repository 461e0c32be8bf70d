// The socket in a lab's folder on which its supervisor takes requests: one JSON text each way for each
// connection. Only the lab's user can reach it.
#pragma once

#include <functional>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "lab/messages.hpp"

namespace tidecast::lab {

class ControlServer {
 public:
  explicit ControlServer(const std::filesystem::path& dir);

  int fd() const { return listener_.get(); }
  // Serves one waiting connection. What `handle` throws is thrown again by request().
  void serve_one(const std::function<Json(const Json&)>& handle);

 private:
  Fd listener_;
};

class NotRunning : public Error {
  using Error::Error;
};

// Throws NotRunning if no lab runs in `dir`, or if it ends before it answers.
Json request(const std::filesystem::path& dir, const Json& message);

// The supervisor and every node hold this lock, so it is free exactly when all of them are gone. Empty if it
// is taken and `wait` is false.
Fd lock_folder(const std::filesystem::path& dir, bool wait);

// The link through which the lab's own tmpfs is reached, so that tables keep their paths from lab to lab.
std::filesystem::path tables_link(const std::filesystem::path& dir);
// Removes that link and the socket. The caller must hold the folder's lock.
void remove_leftovers(const std::filesystem::path& dir);

}  // namespace tidecast::lab
