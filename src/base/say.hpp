#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace tidecast {

// Writes to standard error. Unlike fmt::print() it does not throw, so no work ends because nobody listens.
template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  const std::string text = fmt::format(format, std::forward<Args>(args)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace tidecast
