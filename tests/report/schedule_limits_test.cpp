#include "testbed/report/schedule_limits.hpp"

#include <numeric>

#include "tests/report/fluid_scenario.hpp"

namespace rankcast::testbed {
namespace {

/// 47 generations of 224 packets and one of 154, each with 1,220 bytes. The tests' unit of time is this many
/// seconds, in which a link of 100 Mbit/s carries one object.
constexpr double kUnitS = ((47 * 224) + 154) * 1220 * 8 / 1e8;

ScheduleLimits compute_limits(const Scenario& scenario) {
  ScheduleLimits limits = compute_schedule_limits(scenario, make_test_record(scenario));
  for (double& time : limits.pooled_fair_times_s) time /= kUnitS;
  for (double& time : limits.ordered_times_s) time /= kUnitS;
  return limits;
}

ScheduleLimits compute_limits(const FluidScenario& text) { return compute_limits(text.expand_text()); }

std::string make_arrival(double time) { return fmt::format("arrival.start_s = {}", time * kUnitS); }

double sum_times(const std::vector<double>& times) {
  return std::accumulate(times.begin(), times.end(), 0.0);
}

TEST(ScheduleLimits, HeadersCostFourPercent) {
  EXPECT_NEAR(count_wire_bits(6'000'000'000) / 48e9, 1.0425, 1e-4);
  EXPECT_EQ(count_wire_bits(1), 8 * 1220);
  EXPECT_EQ(count_wire_bits(0), 0);
}

TEST(ScheduleLimits, ServesEqualClientsOneAfterTheOther) {
  const ScheduleLimits limits = compute_limits(FluidScenario().add_clients(3, {kFastInterface}));
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({3, 3, 3}));
  std::vector<double> times = limits.ordered_times_s;
  std::ranges::sort(times);
  EXPECT_THAT(times, match_times({1, 2, 3}));
}

TEST(ScheduleLimits, ServesAClientWithoutLaxityFirst) {
  // The slow client has the latest deadline, but needs its 10 Mbit/s from the start.
  const ScheduleLimits limits = compute_limits(FluidScenario()
                                                   .add_clients(1, {kSlowInterface})
                                                   .add_clients(1, {kFastInterface})
                                                   .add_clients(1, {kFastInterface}, make_arrival(0.5)));
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({10, 0.5 + (55.0 / 45), 0.5 + (55.0 / 45)}));
  EXPECT_THAT(limits.ordered_times_s, match_times({10, 100.0 / 90, (200.0 / 90) - 0.5}));
}

TEST(ScheduleLimits, StartsAWaitingClientWhenItsLaxityEnds) {
  // Equal shares give all 20 clients 5 Mbit/s until time 20. The slow one must start at time 10.
  const ScheduleLimits limits =
      compute_limits(FluidScenario()
                         .add_clients(19, {kFastInterface})
                         .add_clients(1, {kSlowInterface}, "arrival.start_s = 1e-6"));
  EXPECT_NEAR(limits.ordered_times_s.back(), 20, 1e-3);
  double expected_sum = 20;
  for (int count = 1; count < 20; ++count) expected_sum += count <= 10 ? count : 10 + ((count - 10) / 0.9);
  EXPECT_NEAR(sum_times(limits.ordered_times_s), expected_sum, 1e-2);
}

TEST(ScheduleLimits, GivesEachClientOneShareWhateverItsInterfaces) {
  EXPECT_THAT(compute_limits(FluidScenario()
                                 .add_clients(1, {kSlowInterface, kFastInterface})
                                 .add_clients(1, {kFastInterface, kFastInterface})
                                 .add_clients(1, {kFastInterface}))
                  .pooled_fair_times_s,
              match_times({3, 3, 3}));
}

TEST(ScheduleLimits, UsesTheInterfaceWithLessLossFirst) {
  const ScheduleLimits limits =
      compute_limits(FluidScenario().add_clients(1, {"link_class = 'lossy1000'", kSlowInterface}));
  // The port has 90 Mbit/s left for the link that loses half.
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({100.0 / 55}));
  EXPECT_THAT(limits.ordered_times_s, match_times({100.0 / 55}));
}

TEST(ScheduleLimits, PoolsThePortsOfOtherRegions) {
  FluidScenario text{.edge_keys = "count = 4, region_count = 4, egress_link_class = 'rate100'"};
  text.add_clients(4, {"link_class = 'rate100'\nzipf_exponent = 100\ndiscovery = true"});
  EXPECT_THAT(text.compute_fair_times(), match_times({4, 4, 4, 4}));
  EXPECT_THAT(compute_limits(text).pooled_fair_times_s, match_times({1, 1, 1, 1}));

  // A crashed router has no port, and one without a path to the origin has nothing to send.
  text.tables += make_fault("crash", "edge", 0, "indices = [0]");
  text.tables += make_fault("link_down", "edge", 0, "indices = [1]\ninterface_index = 0");
  const ScheduleLimits limits = compute_limits(text);
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({2, 2, 2, 2}));
  EXPECT_NEAR(sum_times(limits.ordered_times_s), 1 + 1 + 2 + 2, 1e-4);
}

TEST(ScheduleLimits, MovesAServedClientToMakeRoom) {
  FluidScenario text{.edge_keys = "count = 2, egress_link_class = 'rate100'"};
  text.add_clients(1, {"link_class = 'rate100'\nzipf_exponent = 100\nrouter_count = 2"})
      .add_clients(2, {kFirstRouter});
  const std::vector<double> times = compute_limits(text).ordered_times_s;
  EXPECT_NEAR(times[0], 1, 1e-5);
  EXPECT_NEAR(times[1] + times[2], 3, 1e-5);
}

TEST(ScheduleLimits, OrdersAnAggregationLink) {
  const ScheduleLimits limits = compute_limits(FluidScenario().add_clients(
      2, {"link_class = 'rate100'\nshared_link_class = 'rate10'\nclients_per_shared_link = 2"}));
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({20, 20}));
  EXPECT_NEAR(sum_times(limits.ordered_times_s), 30, 1e-4);
}

TEST(ScheduleLimits, LeavesTcpFlowsTheirFairShare) {
  const ScheduleLimits limits = compute_limits(
      FluidScenario{.edge_keys = "count = 1, egress_link_class = 'tcp100'"}.add_clients(2, {kFastInterface}));
  EXPECT_THAT(limits.pooled_fair_times_s, match_times({5, 5}));
  EXPECT_NEAR(sum_times(limits.ordered_times_s), 2.5 + 5, 1e-4);
}

TEST(ScheduleLimits, TreatsAnEgressLimitAsAPort) {
  for (const char* keys : {"count = 1, egress_limit_mbps = 50",
                           "count = 1, egress_limit_mbps = 50, egress_link_class = 'rate100'"}) {
    const ScheduleLimits limits =
        compute_limits(FluidScenario{.edge_keys = keys}.add_clients(2, {kFastInterface}));
    EXPECT_THAT(limits.pooled_fair_times_s, match_times({4, 4}));
    EXPECT_NEAR(sum_times(limits.ordered_times_s), 2 + 4, 1e-4);
  }
}

TEST(ScheduleLimits, OnlyAFullCacheLiftsTheLimitOfTheBackbone) {
  FluidScenario text{.backbone_class = "rate10"};
  text.add_clients(1, {kFastInterface})
      .add_clients(1, {kFastInterface}, make_arrival(5))
      .add_clients(1, {kFastInterface}, make_arrival(20));
  EXPECT_THAT(compute_limits(text).pooled_fair_times_s, match_times({10, 5.5, 1}));

  FluidScenario small_cache = text;
  small_cache.edge_keys += ", cache_mib = 1";
  EXPECT_THAT(compute_limits(small_cache).pooled_fair_times_s, match_times({10, 10, 10}));
  small_cache.edge_keys += ", disk_cache_mib = 100";
  EXPECT_THAT(compute_limits(small_cache).pooled_fair_times_s, match_times({10, 5.5, 1}));

  text.tables += make_fault("crash", "edge", 19 * kUnitS, fmt::format("duration_s = {}", kUnitS));
  EXPECT_THAT(compute_limits(text).ordered_times_s, match_times({10, 5.5, 10}));
}

TEST(ScheduleLimits, OrderingOnePortKeepsItFullAndDelaysNobody) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const ScheduleLimits limits =
        compute_limits(FluidScenario().add_clients(30, {"link_class = 'random'"}).expand_text(seed));
    EXPECT_LT(sum_times(limits.ordered_times_s), 0.7 * sum_times(limits.pooled_fair_times_s));
    for (size_t index = 0; index < 30; ++index)
      EXPECT_LT(limits.ordered_times_s[index] / limits.pooled_fair_times_s[index], 1.1) << "seed " << seed;
  }
}

TEST(ScheduleLimits, BatchingEventsChangesNoMeanByHalfAPercent) {
  FluidScenario text{.edge_keys = "count = 4, egress_link_class = 'rate1000'"};
  text.add_clients(600, {"link_class = 'random'\nrouter_count = 2", kSlowInterface}, "arrival.end_s = 5");
  const Scenario scenario = text.expand_text();
  const RunRecord record = make_test_record(scenario);
  const ScheduleLimits exact = compute_schedule_limits(scenario, record, 0);
  const ScheduleLimits batched = compute_schedule_limits(scenario, record);
  EXPECT_NE(batched.ordered_times_s, exact.ordered_times_s);
  EXPECT_NEAR(sum_times(batched.ordered_times_s) / sum_times(exact.ordered_times_s), 1, 0.005);
  EXPECT_NEAR(sum_times(batched.pooled_fair_times_s) / sum_times(exact.pooled_fair_times_s), 1, 0.005);
}

}  // namespace
}  // namespace rankcast::testbed
