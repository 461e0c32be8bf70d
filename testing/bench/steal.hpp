// The time for which a virtual machine's host ran something else, while one of its cores had work.
#pragma once

#include <cstdint>
#include <istream>
#include <string>

namespace tidecast::bench {

// Of all cores since the machine started, in the kernel's ticks.
struct Steal {
  std::uint64_t stolen = 0, all = 0;

  // From the text of /proc/stat. Stolen time is its eighth figure, and later ones are parts of the first two.
  static Steal read(std::istream&& stat) {
    Steal steal;
    std::string label;
    stat >> label;
    for (int column = 0; column < 8 && stat >> steal.stolen; ++column) steal.all += steal.stolen;
    return steal;
  }

  double share_since(const Steal& before) const {
    return all > before.all
               ? static_cast<double>(stolen - before.stolen) / static_cast<double>(all - before.all)
               : 0;
  }
};

}  // namespace tidecast::bench
