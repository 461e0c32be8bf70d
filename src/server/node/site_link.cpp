#include "node/site_link.hpp"

#include <spdlog/spdlog.h>

#include "base/cluster_id.hpp"
#include "node/troubles.hpp"

namespace tidecast::node {
namespace {

using partner::Line;

// How often the other site's primary is asked while it lacks a write, and otherwise.
constexpr Duration kEagerly = 2ms, kCalmly = 50ms;
// Once that has been silent for so long, all five voters are asked so often.
constexpr Duration kLongestSilence = 250ms, kWhileSearching = 10ms;
constexpr Duration kAfterBadRecords = 1s;
constexpr Duration kCallLife = 2500ms;  // As long as a line takes to notice a silence.

// Other threads read these, so a store that changes nothing would still cost a miss.
template <class T>
void update(std::atomic<T>& shared, T value) {
  if (shared.load(std::memory_order_relaxed) != value) shared.store(value, std::memory_order_release);
}

std::string complaint_of(const site::Answer& answer, const replication::Peer& peer) {
  if (answer.cluster == peer.cluster()) return "site.partner leads back to this cluster";
  if (answer.book != peer.book()) return "site.partner leads to a cluster that was not seeded from this one";
  const log::Site& own = peer.log().end().site;
  if (!own.is_bound() || own.live != peer.cluster() || answer.cluster == own.partner) return {};
  return fmt::format(
      "the copy {} answers in place of the partner, and cannot be promoted: see \"Replace the warm site\" in "
      "guide/two-sites.md",
      to_string(answer.cluster));
}

}  // namespace

SiteLink::SiteLink(const config::Config& config, Doorbell& bell) : copier_(config, bell) {
  for (const std::string& server : config.site.partner) lines_.emplace_back(server, config, bell, users_);
}

// So that their timeouts run together.
SiteLink::~SiteLink() {
  copier_.request_stop();
  for (Line& line : lines_) line.request_stop();
}

bool SiteLink::on_turn(Instant now, replication::Peer& peer) {
  site::Liaison* const liaison = peer.site();
  const bool has_heard = hear(now, peer);
  const log::Point& end = peer.log().end();
  const bool is_paired = liaison && liaison->role() == site::Role::paired;
  update(confirmed_, is_paired ? liaison->confirmed().value : kUnpaired);
  update(is_asking_, liaison != nullptr);
  update(is_needed_, end.site.is_bound());
  if (liaison) {
    liaison->set_stranded(copier_.is_stranded());
    ask(now, *liaison, end.site.is_bound() && liaison->confirmed() < end.sequence);
  }
  return copy(now, peer, liaison ? liaison->cursor() : std::nullopt) || has_heard;
}

bool SiteLink::hear(Instant now, replication::Peer& peer) {
  bool has_heard = false;
  for (Line& line : lines_) {
    for (; const auto answer = line.take_answer(); has_heard = true) {
      if (site::Liaison* const liaison = peer.site()) liaison->hear(now, *answer);
      stranger_.set(complaint_of(*answer, peer));
      heard_ = now;
    }
  }
  return has_heard;
}

void SiteLink::ask(Instant now, site::Liaison& liaison, bool is_awaited) {
  if (now < asked_ + (is_awaited ? kEagerly : kCalmly)) return;
  asked_ = now;
  const std::optional<site::Question> question = liaison.ask(now);
  if (!question) return;
  const bool is_lost = now > heard_ + kLongestSilence || std::ranges::none_of(lines_, &Line::leads);
  const bool asks_all = is_lost && now >= asked_all_ + kWhileSearching;
  if (asks_all) asked_all_ = now;
  for (Line& line : lines_) {
    if (asks_all || line.leads()) line.ask(*question);
  }
}

bool SiteLink::copy(Instant now, replication::Peer& peer, const std::optional<Cursor>& cursor) try {
  const std::optional<Epoch> reign = cursor && now >= may_copy_ ? std::optional(peer.epoch()) : std::nullopt;
  // Until its first pairing the live site logs no site record for a rise, so a seed may have passed one.
  // After that, the seed's own site tells of it.
  const bool may_lack_rise = !peer.log().end().site.partner;
  copier_.set_asks_capacity(may_lack_rise);
  const bool has_new_format = std::exchange(format_, peer.format()) != peer.format();
  if (std::exchange(copying_, reign) != reign || has_new_format)
    copier_.restart(reign ? cursor : std::nullopt, format_);
  const Bytes records = copier_.fetched();
  if (records.empty()) return false;
  if (site::Liaison* const liaison = peer.site())
    liaison->copier().need(may_lack_rise ? copier_.capacity() : peer.log().end().site.capacity);
  const std::size_t taken = peer.copy(now, records);
  copier_.consume(taken);
  if (taken > 0) bad_records_.set({});
  return taken > 0;
} catch (const Error& error) {
  if (bad_records_.set(error.what())) spdlog::error("cannot use the other site's records: {}", error.what());
  may_copy_ = now + kAfterBadRecords;
  copying_.reset();
  copier_.restart(std::nullopt);
  return true;
}

std::optional<Sequence> SiteLink::confirmed() const {
  const std::uint64_t number = confirmed_;
  return number == kUnpaired ? std::nullopt : std::optional(Sequence{number});
}

resp::Fields SiteLink::info() const {
  std::string complaint = bad_records_.get();
  if (complaint.empty() && is_asking_) complaint = stranger_.get();
  if (complaint.empty()) complaint = copier_.complaint();
  for (const Line& line : lines_) {
    if (complaint.empty()) complaint = line.complaint();
  }
  return {{"site_lines_open", static_cast<std::uint64_t>(std::ranges::count_if(lines_, &Line::is_open))},
          {"site_fetched_bytes", copier_.bytes_fetched()},
          {"site_users_differ", std::uint64_t{Clock::now() < users_differed_.load() + kCallLife}},
          {"site_trouble", complaint}};
}

std::uint32_t SiteLink::troubles(Instant now) const {
  return bit(Trouble::partner_unreached,
             is_needed_ && (std::ranges::none_of(lines_, &Line::is_open) || !is_called(now)));
}

bool SiteLink::works_both_ways(Instant now) const {
  return std::ranges::any_of(lines_, &Line::leads) && is_called(now);
}

void SiteLink::on_question(Instant now, const site::Question& question) {
  called_ = now;
  const std::uint64_t own = users_;
  if (own != kUsersUnread && question.users != kUsersUnread && own != question.users) users_differed_ = now;
}

bool SiteLink::is_called(Instant now) const { return now < called_.load() + kCallLife; }

}  // namespace tidecast::node
