#include "log/ring.hpp"

#include "base/fd.hpp"
#include "base/numbers.hpp"

namespace tidecast::log {

Ring::Ring(std::size_t size) {
  size = round_up(size, kPageBytes);
  const Fd file(memfd_create("tidecast-ring", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), size) != 0) fail_errno("cannot create a buffer of {} bytes", size);
  memory_ = Mapping(2 * size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  for (std::byte* half : {memory_.data(), memory_.data() + size}) {
    if (mmap(half, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_POPULATE, file.get(), 0) ==
        MAP_FAILED) {
      fail_errno("cannot map a buffer of {} bytes", size);
    }
  }
}

}  // namespace tidecast::log
