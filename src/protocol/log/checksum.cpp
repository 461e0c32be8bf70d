#include "log/checksum.hpp"

#include <isa-l/crc.h>

namespace tidecast::log {

std::uint32_t checksum(Bytes bytes, std::uint32_t seed) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

}  // namespace tidecast::log
