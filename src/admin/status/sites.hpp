// What a survey says of two sites.
#pragma once

#include "client/wire.hpp"

namespace tidecast::status {

// As one node's INFO gives it.
struct Sites {
  // What only a primary knows, once it has heard the other site.
  struct Other {
    std::string cluster;
    std::uint64_t silence_ms = 0;
    std::uint64_t lacking_writes = 0;  // At whichever site is the copy.
    std::uint64_t lag_ms = 0;
  };

  // Empty for a cluster that has never had another site, and is not set up for one.
  static std::optional<Sites> read(const client::Fields& info);

  bool is_warm() const { return role == "warm"; }
  bool is_bound() const { return bond == "paired" || bond == "held"; }
  bool hears_any() const;

  std::string role;
  std::string bond;     // A warm site's is `alone` unless it is the partner.
  std::string closed;   // Why it serves nothing.
  std::string partner;  // The other cluster in its site record.
  bool is_strict = false;
  std::uint64_t moves = 0;
  std::uint64_t kept_seq = 0;
  bool leads = false;
  bool is_linked = false;  // It has the settings.
  std::optional<Other> other;
  std::uint64_t needed_capacity = 0;
  bool differs = false;
  bool is_stranded = false;
  std::uint64_t copy_ahead_seq = 0;
  bool users_differ = false;
  std::string trouble;
};

// The lines of the screen.
std::string to_lines(const Sites& sites);
// Whole sentences, the gravest first.
std::vector<std::string> warnings(const Sites& sites);

}  // namespace tidecast::status
