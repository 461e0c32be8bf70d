#pragma once

#include <functional>

#include "base/bytes.hpp"

namespace tidecast::frame {

// Chooses where a frame's tail of that size is decrypted to, which saves copying it there. Null leaves it
// behind its head. The head is not yet known to be authentic, so the place must hold nothing of value.
using Landing = std::function<std::byte*(Bytes head, std::size_t tail_size)>;

}  // namespace tidecast::frame
