#pragma once

#include <deque>
#include <stop_token>

#include "torture/lab_command.hpp"
#include "torture/site_run.hpp"

namespace tidecast::torture {

// Breaks two paired sites, and acts as their operator. It throws a Violation when it sees one.
class SiteRounds {
 public:
  // Once `failed` is requested, it throws an Error and leaves the labs as they are.
  SiteRounds(SiteRun& run, const std::filesystem::path& dir, std::stop_token failed);

  static std::vector<std::string> names();
  void play(const std::vector<std::string>& only);
  // For when the clients have stopped.
  void expect_equal_states();

  std::string summary() const;
  const std::deque<std::string>& last_steps() const { return steps_; }

 private:
  struct Script;
  static std::span<const Script> scripts();

  void switch_over();
  void broken_switch();
  void bad_link();
  void fail_overs();
  void power_cut();
  void site_loss();
  void cut_and_promote();

  std::string order_promotion();
  void promote();
  void take_back(int old, std::uint64_t kept);
  void recover();
  // Returns the acknowledged writes that are gone. Only a promotion excuses any, and only those after `kept`.
  std::vector<std::uint64_t> judge_losses(std::optional<std::uint64_t> kept);

  void find_nodes(int site);
  // Its primary's INFO, and in "address" where that is. Empty if it has none.
  Info primary(int site) const;
  Info await_primary(int site);
  void await(std::string_view goal, const std::function<bool()>& is_reached);
  void await_clients(std::atomic<Instant> SiteRun::Progress::* step);
  std::string operate(int site, std::vector<std::string> words);
  void command(int site, const std::string& words);
  void link(const std::string& words);
  void note(std::string step);
  void linger(Duration longest);

  SiteRun& run_;
  const LabCommand both_;
  const std::array<LabCommand, 2> labs_;
  const std::stop_token failed_;
  Random random_;
  int live_ = 0;
  bool is_strict_ = false;
  std::string warm_epoch_;  // Before this round.
  Instant met_;             // By then the live site had heard that epoch's primary.
  std::deque<std::string> steps_;
  std::size_t played_ = 0, power_cuts_ = 0, promotions_ = 0;
  std::map<std::string_view, std::vector<Duration>> times_;
};

}  // namespace tidecast::torture
