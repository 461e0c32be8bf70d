// What a node knows to be wrong with itself. Its reports carry one bit for each, so `status` can name the
// cause.
#pragma once

#include <cstdint>
#include <string>

namespace tidecast::node {

enum class Trouble : std::uint8_t {
  stuck,
  folder_lost,
  table_lost,
  certificate_invalid,
  certificate_expiring,
  reload_failed,
  log_too_long,
  disk_filling,
  log_paused,
  disk_failed,
  groups_full,
  partner_unreached,
  certificate_misnamed,
  client_port_unreached,
  voters_lack_acknowledged,
  table_held,
  no_witness,
  witness_forgotten,
  no_room_to_keep,
  disk_full,
  left_tsc,
  date_disputed,
  network_a_narrow,
  network_b_narrow,
};

constexpr std::uint32_t bit(Trouble trouble, bool holds = true) {
  return holds ? 1U << static_cast<unsigned>(trouble) : 0;
}

// One phrase for each, joined by " | ".
std::string describe_troubles(std::uint32_t bits);

}  // namespace tidecast::node
