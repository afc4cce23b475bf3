// The choice among the routers of one path, measured at simulated links.
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;
using testing::Gt;
using testing::Lt;

/// Two routers with 100 Mbit/s each, behind an access link of 20 Mbit/s.
class EndpointSelectorTest : public FetchFixture {
 public:
  explicit EndpointSelectorTest(Duration first_rtt = 20ms, Duration second_rtt = 20ms)
      : FetchFixture(1'000'000'000),
        first(&add_server(100, first_rtt)),
        second(&add_server(100, second_rtt)) {
    share_access_link(20);
    options.paths = {{.routers = {first->path, second->path}}};
  }

  void set_egress_rate(const Server& server, double rate_mbps) {
    network.set_hop_rate_factor(static_cast<size_t>(server.link), rate_mbps / 100);
  }

  /// Like measure_rates(). For every seed, the routers must together send half of `ideal_mbps`.
  std::vector<double> measure_sustained_rates(Duration duration, double ideal_mbps = 20) {
    std::vector<double> rates_mbps = measure_rates(duration);
    expect_rate(rates_mbps[0] + rates_mbps[1], 0, ideal_mbps);
    return rates_mbps;
  }

  const Server* first;
  const Server* second;
};

SEEDED_TEST_F(EndpointSelectorTest, StaysWithTheFirstRouterOnAFullLink) {
  start_fetch();
  EXPECT_THAT(measure_sustained_rates(15s), ElementsAre(Gt(19.2), Lt(0.4)));
}

SEEDED_TEST_F(EndpointSelectorTest, FailsOverAndReturnsToTheRecoveredRouter) {
  start_fetch();
  network.run_for(3s + get_test_clock_offset());
  network.block_link(first->link);
  network.run_for(2s);
  EXPECT_EQ(fetch->get_path_statistics()[0].router, second->path.remote);
  EXPECT_GT(measure_sustained_rates(2s)[1], 18);
  network.unblock_link(first->link);
  network.run_for(10s);
  EXPECT_THAT(measure_sustained_rates(2s), ElementsAre(Gt(18), Lt(2)));
  ASSERT_LT(max_progress_gap, 1s);
}

/// The parameter is the time of the failure in ms. It falls into each part of a round, a probe and a
/// handover.
class FailureTimeTest : public EndpointSelectorTest, public testing::WithParamInterface<int> {};

TEST_P(FailureTimeTest, TheOtherRouterDeliversWithinOneSecond) {
  start_fetch();
  network.run_for(GetParam() * 1ms);
  network.block_link(first->link);
  network.run_for(800ms);
  EXPECT_GT(measure_rates(200ms)[1], 5);
  network.run_for(1s);
  EXPECT_GT(measure_rates(1s)[1], 18);
}

INSTANTIATE_TEST_SUITE_P(Times, FailureTimeTest, testing::Range(400, 3400, 70));

SEEDED_TEST_F(EndpointSelectorTest, FillsTheLinkWithinTwoSecondsOfASlowdown) {
  start_fetch();
  network.run_for(12s);
  set_egress_rate(*first, 0.5);
  network.run_for(2s);
  EXPECT_GT(measure_sustained_rates(1s)[1], 18);
}

SEEDED_TEST_F(EndpointSelectorTest, LeavesACongestedRouterAndReturnsAfterItsRecovery) {
  start_fetch();
  network.run_for(5s);
  set_egress_rate(*first, 0.3);
  network.run_for(4s);
  EXPECT_THAT(measure_sustained_rates(10s), ElementsAre(Lt(0.15), Gt(18)));
  set_egress_rate(*first, 100);
  network.run_for(20s);
  EXPECT_THAT(measure_sustained_rates(5s), ElementsAre(Gt(18), Lt(2)));
}

SEEDED_TEST_F(EndpointSelectorTest, FindsAFasterRouterIfTheFirstWasAlwaysSlow) {
  set_egress_rate(*first, 2);
  start_fetch();
  network.run_for(3s);
  EXPECT_GT(measure_sustained_rates(1s)[1], 17);
}

SEEDED_TEST_F(EndpointSelectorTest, AddsUpSlowRoutersAndKeepsBoth) {
  set_egress_rate(*first, 5);
  set_egress_rate(*second, 8);
  start_fetch();
  network.run_for(3s);
  EXPECT_THAT(measure_sustained_rates(15s, 13), ElementsAre(Gt(4.8), Gt(7.7)));
}

SEEDED_TEST_F(EndpointSelectorTest, DividesTheRateLimitAmongSlowRouters) {
  set_egress_rate(*first, 6);
  set_egress_rate(*second, 6);
  options.rate_limit_bps = 10e6;
  start_fetch();
  network.run_for(3s);
  const std::vector<double> rates_mbps = measure_sustained_rates(10s, 10);
  ASSERT_LE(rates_mbps[0] + rates_mbps[1], 10.5);
  EXPECT_NEAR(rates_mbps[0] + rates_mbps[1], 10, 0.5);
}

class DistantRouterTest : public EndpointSelectorTest {
 public:
  DistantRouterTest() : EndpointSelectorTest(120ms, 10ms) {}
};

SEEDED_TEST_F(DistantRouterTest, MovesToTheNearerRouter) {
  start_fetch();
  network.run_for(8s);
  EXPECT_THAT(measure_sustained_rates(10s), ElementsAre(Lt(1), Gt(18.5)));
}

class SatelliteRouterTest : public EndpointSelectorTest {
 public:
  SatelliteRouterTest() : EndpointSelectorTest(1s, 1s) {}
};

SEEDED_TEST_F(SatelliteRouterTest, KeepsOneRouterIfTheRoundTripExceedsTheStallTimeout) {
  start_fetch();
  network.run_for(20s);
  EXPECT_THAT(measure_sustained_rates(30s), testing::UnorderedElementsAre(Gt(16), Lt(2)));
}

}  // namespace
}  // namespace rankcast
