#include "lab/rounds.hpp"

#include <fcntl.h>

#include "lab/namespaces.hpp"

namespace tidecast::lab {

SharedRounds::SharedRounds() : file_(memfd_create("rounds", MFD_CLOEXEC)) {
  if (ftruncate(file_.get(), sizeof(Rounds)) != 0) fail_errno("cannot make a file in memory");
  memory_ = Mapping(sizeof(Rounds), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get());
}

SharedRounds::SharedRounds(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_) fail_errno("cannot open {}", path.string());
  memory_ = Mapping(sizeof(Rounds), PROT_READ, MAP_SHARED, file_.get());
}

std::filesystem::path SharedRounds::path() const { return path_of(file_); }

}  // namespace tidecast::lab
