#include "partner/line.hpp"

#include "base/start_thread.hpp"
#include "client/dialer.hpp"

namespace tidecast::partner {
namespace {

constexpr std::size_t kMostInFlight = 64;
constexpr Duration kPingEvery = 1s;
// A new connection is then quicker than TCP's own backing off.
constexpr Duration kLongestSilence = 1500ms;
constexpr Duration kLeastPause = 25ms, kMostPause = 400ms;
constexpr Duration kAfterRefusal = 2s;  // The other site logs each refused login.

}  // namespace

std::optional<site::Answer> parse_answer(const client::Reply& reply) {
  if (reply.is_error("NOTPRIMARY") || reply.is_error("TRYAGAIN")) return std::nullopt;
  if (reply.is_farewell()) throw client::ConnectionLost(std::string(reply.text));
  if (reply.is_error()) throw client::Rejected(std::string(reply.text));
  if (reply.type != client::Reply::Type::bulk || reply.text.size() < sizeof(site::Answer))
    client::malformed();
  return load<site::Answer>(to_bytes(reply.text).data());
}

Line::Line(std::string server, const config::Config& config, Doorbell& news,
           const std::atomic<std::uint64_t>& users)
    : server_(std::move(server)),
      settings_(config.site),
      news_(news),
      users_(users),
      thread_(start_thread("site-line", config.background_cores,
                           [this](const std::stop_token& stop) { keep_open(stop); })) {}

void Line::ask(const site::Question& question) {
  if (is_open_ && questions_.try_push(question)) bell_.ring();
}

std::optional<site::Answer> Line::take_answer() {
  if (!answers_.front()) return std::nullopt;
  const site::Answer answer = *answers_.front();
  answers_.pop();
  return answer;
}

void Line::keep_open(const std::stop_token& stop) {
  const StoppableResolving resolving(stop);
  const std::stop_callback wake(stop, [&] { bell_.ring(); });
  for (Duration pause{}; sleep_unless_stopped(pause, stop); is_open_ = leads_ = false) {
    try {
      client::Connection connection = client::dial(server_, access_of(settings_), kConnectTimeout);
      converse(connection, stop);
    } catch (const client::ConnectionLost& loss) {
      complaint_.set(loss.what());
      pause = is_open_ ? kLeastPause : std::clamp(2 * pause, kLeastPause, kMostPause);
    } catch (const Error& refusal) {
      complaint_.set(fmt::format("{}: {}", server_, refusal.what()));
      pause = kAfterRefusal;
    }
  }
}

void Line::converse(client::Connection& connection, const std::stop_token& stop) {
  std::size_t in_flight = 0;
  for (Instant heard; !stop.stop_requested();) {
    const Instant now = Clock::now();
    const auto queue = [&](site::Question question) {
      question.users = users_;
      if (in_flight++ == 0) heard = now;
      connection.queue({"SITE", "ASK", to_text(bytes_of(question))});
    };
    for (; questions_.front(); questions_.pop()) {
      if (in_flight < kMostInFlight) queue(*questions_.front());
    }
    // An empty question gives no lease. It shows whether a real one would be answered.
    if (in_flight == 0 && now >= heard + kPingEvery) queue(site::Question{});
    connection.send();

    for (; const client::Reply* reply = connection.try_receive(); heard = now) {
      if (in_flight-- == 0) client::malformed();
      hear(*reply);
    }
    if (now > heard + kLongestSilence)
      throw client::ConnectionLost(fmt::format("{} has stopped answering", server_));
    bell_.arm();
    if (!questions_.front() && !stop.stop_requested()) connection.wait(bell_.fd(), kPingEvery / 4);
    bell_.disarm();
  }
}

void Line::hear(const client::Reply& reply) {
  const std::optional<site::Answer> answer = parse_answer(reply);
  leads_ = answer.has_value();
  if (answer && answer->nonce.asked_ns != 0 && answers_.try_push(*answer)) news_.ring();
  complaint_.set({});
  is_open_ = true;
}

}  // namespace tidecast::partner
