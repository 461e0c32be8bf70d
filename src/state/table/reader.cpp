#include "tidecast/reader.hpp"

#include "table/reader_state.hpp"

namespace tidecast {
namespace {

// Between the reads of wait(). The kernel's usual timer slack adds 50 µs.
constexpr Duration kNap = 1us;

}  // namespace

Reader::Reader(std::unique_ptr<State> state) : state_(std::move(state)) {}
Reader::Reader(Reader&&) noexcept = default;
Reader& Reader::operator=(Reader&&) noexcept = default;
Reader::~Reader() = default;

Reader Reader::open(const std::filesystem::path& table) { return Reader(std::make_unique<State>(table)); }

Reader Reader::session() const { return Reader(std::make_unique<State>(state_->source)); }

Reader table::OwnReader::open(const std::filesystem::path& file, const Shadow& shadow) {
  return Reader(std::make_unique<Reader::State>(file, &shadow));
}

std::uint64_t table::OwnReader::work(const Reader& reader) { return reader.state_->work(); }

void table::OwnReader::limit_spinning(Reader& reader, std::uint64_t work) {
  reader.state_->most_spun_work = work;
}

Reading Reader::read_after(SequenceNumber sequence, Keys keys) {
  State::Waiting waiting{Clock::now()};
  table::Viewer& viewer = state_->next_viewer();
  Reading reading = viewer.read(state_->admit(waiting), sequence, keys);
  if (state_->is_served(reading)) [[likely]] {
    state_->stamp(reading);
  } else {
    state_->persist(reading, waiting, [&](Instant now) { return viewer.retry(now); });
  }
  return reading;
}

Reading Reader::read_ranges_after(SequenceNumber sequence, Ranges ranges) {
  const Query query{ranges, sequence};
  return read_batch({&query, 1}).front();
}

std::span<const Reading> Reader::read_batch(std::span<const Query> queries) {
  State::Waiting waiting{Clock::now()};
  table::Viewer& viewer = state_->next_viewer();
  const std::span<Reading> readings = viewer.read(state_->admit(waiting), queries);
  // Before any wait, since a move to another table would leave these looking served.
  if (!state_->table->shares_our_clock()) [[unlikely]]
    std::ranges::fill(readings, State::kOtherClock);
  const std::uint64_t first_age_us = state_->age_us;
  for (std::size_t at = 0; at < readings.size(); ++at) {
    if (readings[at]) [[likely]] {
      readings[at].age_us = first_age_us;
    } else {
      state_->persist(readings[at], waiting, [&](Instant now) { return viewer.retry(now, at); });
    }
  }
  return readings;
}

Listing Reader::list(std::string_view prefix, ListCursor cursor) {
  State::Waiting waiting{Clock::now()};
  prefix = state_->prefix.assign(prefix.substr(0, kMaxKeyBytes + 1));
  Listing listing = state_->lister.list(state_->view(), state_->admit(waiting), prefix, cursor);
  state_->persist(listing, waiting,
                  [&](Instant now) { return state_->lister.retry(state_->view(), now, prefix, cursor); });
  if (!listing) listing.cursor = cursor;
  return listing;
}

std::optional<Reading> Reader::wait(Keys keys, Values values, std::chrono::microseconds timeout) {
  if (keys.size() != values.size()) throw std::invalid_argument("wait() needs one value for each key");
  const std::vector<std::string> own_keys(keys.begin(), keys.end());
  const std::vector<std::string_view> views(own_keys.begin(), own_keys.end());
  const std::vector<std::optional<std::string>> known(values.begin(), values.end());
  for (const Instant start = Clock::now();; std::this_thread::sleep_for(kNap)) {
    const Reading reading = read(views);
    if (!reading || !std::equal(known.begin(), known.end(), reading.values.begin())) return reading;
    if (std::chrono::floor<std::chrono::microseconds>(Clock::now() - start) >= timeout) return std::nullopt;
  }
}

void Reader::prefetch(Keys keys) { state_->announce(keys); }
void Reader::prefetch_ranges(Ranges ranges) { state_->announce(ranges); }

void Reader::set_patience(std::chrono::microseconds patience) {
  state_->patience = std::clamp<std::chrono::microseconds>(patience, 0us, 24h);
}

void Reader::set_max_age(std::chrono::microseconds age) {
  state_->max_age_us = age == 0us ? UINT64_MAX : std::max(age, 0us).count();
  state_->usual_age_us = std::min(state_->max_age_us, table::Viewer::kUsualAgeUs);
}

}  // namespace tidecast
