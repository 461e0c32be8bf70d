// The load on two sites. Each client throws a Violation when it sees one.
#pragma once

#include <stop_token>

#include "torture/site_run.hpp"

namespace tidecast::torture {

// Writes at whichever site serves. Request n adds 1 to its count, and moves n from a pool to its sum, so one
// read shows any write that was doubled, skipped or divided.
class SiteWriter {
 public:
  SiteWriter(SiteRun& run, std::size_t client);

  void work(const std::stop_token& stop);

  // Every number that it was given, and those of them that a promotion lost.
  std::vector<std::uint64_t> numbers() const;
  std::size_t lost() const { return lost_.size(); }
  std::size_t confirmed() const { return confirmed_; }

 private:
  std::optional<Connection> find_primary();
  void resume(Connection& connection);
  void expect_discarded(Connection& connection, std::uint64_t number) const;
  void write_batch(Connection& connection, std::size_t first, std::size_t last);
  void check_state(Connection& connection);
  void ask_for_confirmation(Connection& connection);
  [[noreturn]] void complain(Promise promise, const std::string& text) const;

  SiteRun& run_;
  SiteRun::Progress& progress_;
  const std::string name_;
  const std::string count_, sum_;  // Its keys.
  Random random_;
  int site_ = 0;
  std::uint64_t claim_ = 0;
  std::vector<std::uint64_t> acknowledged_;  // The number of each request.
  std::vector<std::uint64_t> lost_;
  std::size_t sent_ = 0, confirmed_ = 0;  // Requests.
  Instant answered_ = Clock::now();
  std::pair<std::size_t, Instant> awaited_;  // An unconfirmed request, and when it was sent.
};

// Reads all the clients' sums from any node of one site, whether that should serve or not.
void read_at_site(SiteRun& run, int site, const std::stop_token& stop);

}  // namespace tidecast::torture
