#include "table/side_by_side.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/threads.hpp"

namespace tidecast::table {

void side_by_side(std::span<const int> cores, std::size_t count,
                  const std::function<void(std::size_t)>& task) {
  constexpr std::size_t kMostThreads = 16;  // So many use up the memory's bandwidth.
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t each = next++; each < count; each = next++) task(each);
    } catch (...) {
      next = count;
      throw;
    }
  };
  const std::size_t wanted = std::min({cores.size(), count, kMostThreads});
  if (wanted <= 1) return work();
  std::vector<std::future<void>> threads(wanted);
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      place_thread("table", cores);
      work();
    });
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace tidecast::table
