#include "metrics/endpoint.hpp"

#include <gmock/gmock.h>

#include "metrics/pages.hpp"
#include "metrics/prometheus.hpp"
#include "resp/test_server.hpp"

namespace tidecast::metrics {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class Metrics : public resp::ServerTest {
 protected:
  Metrics() {
    Fd listener = listen_on(Address::parse("127.0.0.1:0"));
    http = local_address(listener.get());
    config.metrics.listen_fd = listener.release();
    endpoint.emplace(config, *node);
  }

  std::string fetch(std::string_view line) const {
    const resp::TestClient client(http);
    client.send(fmt::format("{} HTTP/1.1\r\nHost: x\r\n\r\n", line));
    return client.receive(1 << 16);
  }

  Address http;
  std::optional<Endpoint> endpoint;
};

TEST(Prometheus, NumbersAreMetricsAndTextIsEscapedIntoLabels) {
  const std::string text =
      to_prometheus({{"gaps", 3UL}, {"role", "a\"\\\n"}, {"trouble", "prose"}, {"sync_ms", 4UL}});
  for (const char* part : {"# TYPE tidecast_gaps_total counter\ntidecast_gaps_total 3\n",
                           "# TYPE tidecast_sync_seconds gauge\ntidecast_sync_seconds 0.004\n",
                           "# TYPE tidecast_info gauge\ntidecast_info{role=\"a\\\"\\\\\\n\"} 1\n"})
    EXPECT_NE(text.find(part), std::string::npos) << text;
}

TEST(Prometheus, ABucketHoldsAllUpToItsBound) {
  resp::Series series;
  series.lag.record(1ms, 2);
  series.lag.record(1ms + 1ns);
  series.lag.record(1h);
  const std::string text = to_prometheus(series);
  for (const char* part : {"0.0005\"} 0\n", "0.001\"} 2\n", "0.002\"} 3\n", "4.096\"} 3\n", "+Inf\"} 4\n"})
    EXPECT_NE(text.find(fmt::format("tidecast_lag_seconds_bucket{{le=\"{}", part)), std::string::npos)
        << text;
}

TEST_F(Metrics, IncludeTheServersCounters) {
  connect().expect("READ k\n", "*2\r\n:0\r\n$-1\r\n");
  EXPECT_TRUE(eventually([&] { return node->client_counters.reads_served == 1; }));
  EXPECT_THAT(fetch("GET /metrics?x=1"), HasSubstr("\ntidecast_reads_served_total 1\n"));
}

TEST_F(Metrics, ReadyFollowsServing) {
  EXPECT_THAT(fetch("HEAD /ready"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
  node->serving = 0;
  EXPECT_THAT(fetch("GET /ready"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("refusing: gap\n")));
}

TEST_F(Metrics, SilentAndWrongVisitorsBlockNobody) {
  std::vector<resp::TestClient> silent;
  while (silent.size() < 100) silent.emplace_back(http);
  EXPECT_EQ(fetch(std::string(20'000, 'x')), "");
  EXPECT_THAT(fetch("GET /"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(fetch("POST /ready"), StartsWith("HTTP/1.1 405"));
}

}  // namespace
}  // namespace tidecast::metrics
