// The parts with which routers pass consoles on: overload detection, load reports and offers.
#include <gmock/gmock.h>

#include "discovery/offer_policy.hpp"
#include "discovery/overload_detector.hpp"

namespace rankcast {
namespace {

constexpr int kNearLength = 120;
constexpr int kTrialCount = 20'000;
constexpr TimePoint kNow{1000s};

RouterSample make_router(uint8_t number, int prefix_length, Duration backlog_time = 0s,
                         uint64_t capacity_bps = 0) {
  return {.address = {IpAddress::from_ipv4(0xC0000200 + number), 6363},
          .prefix_length = prefix_length,
          .load = {backlog_time, capacity_bps}};
}

/// Returns the fraction of the clients of `routers[own_index]` that is offered each of `routers`.
std::vector<double> measure_offers(const std::vector<RouterSample>& routers, size_t own_index = 0,
                                   Overload overload = Overload::kConfirmed,
                                   ClientTurn turn = ClientTurn::kServed) {
  Random random(1);
  std::vector<double> fractions(routers.size());
  std::vector<RouterSample> samples = routers;
  for (int count = 0; count < kTrialCount; ++count) {
    std::ranges::shuffle(samples, random);
    std::ranges::stable_sort(samples, std::greater(), &RouterSample::prefix_length);
    if (const auto offer = select_offer(kNow, routers[own_index], overload, turn, samples, random)) {
      const auto router = std::ranges::find(routers, offer->address, &RouterSample::address);
      EXPECT_EQ(offer->is_remote, router->prefix_length < samples.front().prefix_length);
      fractions.at(router - routers.begin()) += 1.0 / kTrialCount;
    }
  }
  return fractions;
}

auto has_fractions(const std::vector<double>& expected) {
  return testing::Pointwise(testing::DoubleNear(0.01), expected);
}

TEST(OfferPolicyTest, OneStepBalancesTheBacklogsWithoutAHerd) {
  const std::vector<double> backlogs_s{900, 500, 300, 200, 100};
  std::vector<RouterSample> routers;
  routers.reserve(backlogs_s.size());
  for (const double backlog_s : backlogs_s)
    routers.push_back(make_router(routers.size(), kNearLength, from_seconds(backlog_s)));
  std::vector<double> results_s = backlogs_s;
  for (size_t source = 0; source < routers.size(); ++source) {
    const std::vector<double> fractions = measure_offers(routers, source);
    for (size_t target = 0; target < routers.size(); ++target) {
      results_s[source] -= fractions[target] * backlogs_s[source];
      results_s[target] += fractions[target] * backlogs_s[source];
    }
  }
  EXPECT_THAT(results_s, testing::Each(testing::DoubleNear(400, 30)));
}

TEST(OfferPolicyTest, OffersNothingWithRoomOrForASmallGain) {
  EXPECT_THAT(measure_offers({make_router(0, kNearLength), make_router(1, kNearLength), make_router(2, -1)}),
              testing::Each(0));
  EXPECT_THAT(measure_offers({make_router(0, kNearLength, 100s), make_router(1, kNearLength, 92s),
                              make_router(2, -1, 85s)}),
              testing::Each(0));
}

TEST(OfferPolicyTest, OffersARemoteRouterOnlyWhileTheRegionIsFull) {
  const RouterSample own = make_router(0, kNearLength, 100s);
  EXPECT_THAT(measure_offers({own, make_router(1, kNearLength), make_router(2, -1)}),
              has_fractions({0, 0.5, 0}));
  EXPECT_THAT(measure_offers({own, make_router(1, kNearLength, 100s), make_router(2, -1)}),
              has_fractions({0, 0, 1}));
}

TEST(OfferPolicyTest, RemoteRouterFollowsANearOneWithRoom) {
  const RouterSample own = make_router(0, kNearLength, 100s);
  const RouterSample far = make_router(2, -1);
  Random random(1);
  for (const Duration backlog_time : {0s, 10s}) {
    const RouterSample near = make_router(1, kNearLength, backlog_time);
    std::vector<ReferredRouter> expected{{near.address}};
    if (backlog_time == 0s) expected.push_back({far.address, true});
    std::vector<ReferredRouter> offers;
    while (offers.empty() || offers.front().is_remote)
      offers = select_offers(kNow, own, Overload::kConfirmed, ClientTurn::kWaiting, {near, own, far}, random);
    EXPECT_EQ(offers, expected);
  }
}

TEST(OfferPolicyTest, SuspectedOverloadNeedsAGainThatTheClientCanVerify) {
  const RouterSample own = make_router(0, kNearLength, 100s);
  EXPECT_THAT(measure_offers({own, make_router(1, -1, 50s)}, 0, Overload::kSuspected), testing::Each(0));
  EXPECT_THAT(measure_offers({own, make_router(1, -1, 50s)}), has_fractions({0, 0.4}));
}

TEST(OfferPolicyTest, PrefersAShorterPrefixToNone) {
  const RouterSample own = make_router(0, kNearLength, 100s);
  EXPECT_THAT(measure_offers({own, make_router(1, kNearLength - 8), make_router(2, -1)}),
              has_fractions({0, 1, 0}));
}

TEST(OfferPolicyTest, OneStepBalancesUnequalPorts) {
  const std::vector<RouterSample> routers{make_router(0, kNearLength, 1000s, 20),
                                          make_router(1, kNearLength, 1ms, 10),
                                          make_router(2, kNearLength, 0s, 70)};
  EXPECT_THAT(measure_offers(routers), has_fractions({0, 0.1, 0.7}));
}

TEST(OfferPolicyTest, ClientsAlsoReturnToARouterOfUnknownRate) {
  EXPECT_THAT(measure_offers(
                  {make_router(0, -1), make_router(1, kNearLength, 10s, 1000), make_router(2, kNearLength)}),
              has_fractions({0, 0, 0.5}));
}

TEST(OfferPolicyTest, FillingPortCountsAsEqualToTheOwnOne) {
  RouterSample filling = make_router(1, -1, 200s, 10'000);
  filling.load.is_filling = true;
  for (const Overload overload : {Overload::kSuspected, Overload::kConfirmed}) {
    EXPECT_THAT(measure_offers({make_router(0, kNearLength, 100s, 40'000), filling}, 0, overload),
                has_fractions({0, 0.4}));
  }
}

TEST(OfferPolicyTest, WaitingClientsReturnToAFullRegionWithAShorterBacklog) {
  const std::vector routers{make_router(0, -1, 100s), make_router(1, kNearLength, 75s)};
  EXPECT_THAT(measure_offers(routers, 0, Overload::kConfirmed, ClientTurn::kWaiting),
              has_fractions({0, 0.325}));
  EXPECT_THAT(measure_offers(routers), testing::Each(0));
}

TEST(OfferPolicyTest, RouterAtItsOverflowLimitGetsOnlyItsOwnRegion) {
  for (const int prefix_length : {-1, kNearLength}) {
    RouterSample limited = make_router(1, prefix_length);
    limited.load.accepts_remote_clients = false;
    EXPECT_THAT(measure_offers({make_router(0, kNearLength, 100s), limited}),
                has_fractions({0, prefix_length == kNearLength ? 0.5 : 0}));
  }
}

TEST(OfferPolicyTest, ClientsReturnGraduallyOnceTheirRegionHasRoom) {
  const RouterSample own = make_router(0, -1);
  EXPECT_THAT(measure_offers({own, make_router(1, kNearLength, 10s)}), testing::Each(0));
  RouterSample home = make_router(1, kNearLength);
  EXPECT_THAT(measure_offers({own, home}), has_fractions({0, 1}));
  home.full_end_time = kNow - 20s;
  EXPECT_THAT(measure_offers({own, home}), has_fractions({0, 0.11}));
}

class OverloadDetectorTest : public testing::Test {
 public:
  /// Returns the fraction of `duration` in which the detector reports an overload.
  double add_samples(Duration duration, PortStatus port) {
    port.link_bps = std::max(port.link_bps, port.demand_bps);
    port.console_count = console_count;
    constexpr Duration kInterval = 250ms;
    Duration overload_time{};
    for (const TimePoint end_time = now + duration; now < end_time; now += kInterval) {
      detector.add_sample(now, port);
      if (is_overloaded(detector.get_overload())) overload_time += kInterval;
    }
    return to_seconds(overload_time) / to_seconds(duration);
  }

  TimePoint now = kNow;
  size_t console_count = 20;
  OverloadDetector detector;
};

TEST_F(OverloadDetectorTest, IgnoresFullAccessLinksAndARisingRate) {
  EXPECT_EQ(add_samples(10s, {.send_bps = 100, .demand_bps = 115}), 0);
  for (const double send_bps : {200, 300, 450, 700})
    EXPECT_EQ(add_samples(500ms, {.send_bps = send_bps, .demand_bps = 1000}), 0);
}

TEST_F(OverloadDetectorTest, OverloadEndsAtOnceWithRoomAndLaterAtAFullPort) {
  for (const auto& [send_bps, expected_fraction] : {std::pair(70.0, 0.0), {100.0, 0.375}}) {
    add_samples(2s, {.send_bps = 100, .demand_bps = 1000});
    EXPECT_EQ(add_samples(60s, {.send_bps = 100, .demand_bps = 150}), 1);
    EXPECT_EQ(detector.get_overload(), Overload::kSuspected);
    EXPECT_EQ(detector.get_port_load({}).capacity_bps, 100);
    EXPECT_EQ(add_samples(10s, {.send_bps = send_bps, .demand_bps = send_bps}), expected_fraction);
    EXPECT_EQ(detector.get_port_load({}), PortLoad{}) << "the port may have recovered";
  }
}

TEST_F(OverloadDetectorTest, ReportsRoomForDoublingTimesIfMovesLowerTheSendRate) {
  add_samples(2s, {.send_bps = 100, .demand_bps = 300});
  for (const Duration delay : {32s, 64s}) {
    detector.add_trial();
    EXPECT_EQ(add_samples(10s, {.send_bps = 95, .demand_bps = 250}), 1);
    add_samples(2s, {.send_bps = 70, .demand_bps = 210});
    EXPECT_EQ(add_samples(delay - 2s, {.send_bps = 100, .demand_bps = 300}), 0);
    EXPECT_GT(add_samples(4s, {.send_bps = 100, .demand_bps = 300}), 0);
  }
}

TEST_F(OverloadDetectorTest, FollowsAPortThatSlowsToATenth) {
  add_samples(5s, {.send_bps = 100, .demand_bps = 300});
  detector.add_trial();
  add_samples(5s, {.send_bps = 100, .demand_bps = 300});
  EXPECT_EQ(add_samples(5s, {.send_bps = 10, .demand_bps = 300}), 1);
  EXPECT_EQ(detector.get_port_load({}).capacity_bps, 10);
}

TEST_F(OverloadDetectorTest, SteepFallDuringTheFirstTrialsRefutesOnlyIfTheRateReturns) {
  add_samples(2s, {.send_bps = 100, .demand_bps = 300});
  detector.add_trial();
  add_samples(2s, {.send_bps = 10, .demand_bps = 300});
  EXPECT_TRUE(detector.get_port_load({}).invites_return);
  add_samples(4s, {.send_bps = 10, .demand_bps = 300});
  EXPECT_EQ(detector.get_overload(), Overload::kSuspected)
      << "the rate has not returned, so the port has slowed";
}

TEST_F(OverloadDetectorTest, HigherRateEndsARefutation) {
  add_samples(2s, {.send_bps = 100, .demand_bps = 300});
  detector.add_trial();
  add_samples(2s, {.send_bps = 70, .demand_bps = 300});
  EXPECT_EQ(add_samples(10s, {.send_bps = 100, .demand_bps = 300}), 0);
  EXPECT_GT(add_samples(2s, {.send_bps = 200, .demand_bps = 900}), 0);
}

TEST_F(OverloadDetectorTest, PortThatIsFasterOrHalfIdleInvitesTheReturn) {
  for (const double send_bps : {150, 40}) {
    add_samples(2s, {.send_bps = 100, .demand_bps = 300});
    EXPECT_FALSE(detector.get_port_load({}).invites_return);
    add_samples(500ms, {.send_bps = send_bps, .demand_bps = send_bps});
    EXPECT_TRUE(detector.get_port_load({}).invites_return) << send_bps;
  }
}

TEST_F(OverloadDetectorTest, FallBelowHalfALinkRefutesNothing) {
  console_count = 3;
  add_samples(2s, {.send_bps = 100, .demand_bps = 400});
  detector.add_trial();
  EXPECT_EQ(add_samples(5s, {.send_bps = 70, .demand_bps = 400}), 1);
}

TEST_F(OverloadDetectorTest, FallUnderTenfoldDemandRefutesNothing) {
  console_count = 100;
  add_samples(2s, {.send_bps = 100, .demand_bps = 1000});
  detector.add_trial();
  EXPECT_EQ(add_samples(5s, {.send_bps = 70, .demand_bps = 1000}), 1);
}

TEST_F(OverloadDetectorTest, ReportsItsBacklogWhileItFills) {
  const PortStatus port{.send_bps = 80, .demand_bps = 80, .link_bps = 400, .trusted_backlog_bytes = 1000};
  add_samples(500ms, port);
  EXPECT_EQ(detector.get_port_load(port),
            (PortLoad{.backlog_time = 100s, .capacity_bps = 80, .is_filling = true}));
  EXPECT_EQ(add_samples(5s, port), 0);
  EXPECT_EQ(detector.get_port_load(port), PortLoad{}) << "no face has data queued";
}

TEST_F(OverloadDetectorTest, WaitingConsolesConfirmTheOverload) {
  add_samples(250ms, {.rate_bps = 100, .is_rate_confirmed = true, .waiting_count = 1});
  EXPECT_EQ(detector.get_overload(), Overload::kConfirmed);
}

}  // namespace
}  // namespace rankcast
