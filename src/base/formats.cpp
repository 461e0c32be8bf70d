#include "base/formats.hpp"

namespace tidecast {

const Format kOldestFormat = 7;
const Format kNewestFormat = 7;

constexpr std::string_view kCure = "install the later release, and remove nothing";

LaterFormat::LaterFormat(std::string_view what, std::uint32_t format, std::uint32_t newest)
    : Error(fmt::format("{} has format version {}, and this program reads up to version {}: {}", what, format,
                        newest, kCure)) {}

LaterFormat::LaterFormat(std::string_view what)
    : Error(fmt::format("{} has a format version after {}: {}", what, kNewestFormat, kCure)) {}

}  // namespace tidecast
