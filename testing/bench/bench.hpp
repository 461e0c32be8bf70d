// The benchmark: load the keys, run the traffic, check the end state.
#pragma once

#include "bench/report.hpp"

namespace tidecast::bench {

// Wrong answers are in the report. Throws an Error if the run cannot be made or finished.
Report run(const Options& options);

}  // namespace tidecast::bench
