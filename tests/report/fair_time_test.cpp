#include "testbed/report/fair_time.hpp"

#include <gmock/gmock.h>

#include "testbed/report/ideal_time.hpp"
#include "testbed/report/schedule_limits.hpp"
#include "tests/report/fluid_scenario.hpp"

namespace rankcast::testbed {
namespace {

TEST(FairTime, DividesAnEgressLinkEqually) {
  EXPECT_THAT(FluidScenario().add_clients(3, {kFastInterface}).compute_fair_times(), match_times({3, 3, 3}));
}

TEST(FairTime, GivesTheRemainderOfASlowClientToTheOthers) {
  EXPECT_THAT(
      FluidScenario().add_clients(1, {kSlowInterface}).add_clients(2, {kFastInterface}).compute_fair_times(),
      match_times({10, 100.0 / 45, 100.0 / 45}));
}

TEST(FairTime, CountsEachTcpFlowAsOneClient) {
  constexpr const char* kSharingInterface =
      "link_class = 'rate1000'\nshared_link_class = 'tcp100'\nclients_per_shared_link = 2";
  EXPECT_THAT(FluidScenario().add_clients(1, {"link_class = 'tcp100'"}).compute_fair_times(),
              match_times({4}));
  EXPECT_THAT(FluidScenario().add_clients(2, {kSharingInterface}).compute_fair_times(), match_times({5, 5}));
  EXPECT_THAT(FluidScenario{.backbone_class = "tcp100"}.add_clients(2, {kFastInterface}).compute_fair_times(),
              match_times({4, 4}));
  // The fast client and the three flows divide the 90 Mbit/s that the slow one leaves.
  EXPECT_THAT(FluidScenario{.edge_keys = "count = 1, egress_link_class = 'tcp100'"}
                  .add_clients(1, {kSlowInterface})
                  .add_clients(1, {kFastInterface})
                  .compute_fair_times(),
              match_times({10, 100 / 22.5}));
  // One client and six flows divide two egress links.
  EXPECT_THAT(FluidScenario{.edge_keys = "count = 2, egress_link_class = 'tcp100'"}
                  .add_clients(1, {kFirstTwoRouters})
                  .compute_fair_times(),
              match_times({3.5}));
}

TEST(FairTime, CountsTcpFlowsOnlyWhileTheySend) {
  // The client gets 25 Mbit in the first second.
  EXPECT_THAT(FluidScenario().add_clients(1, {"link_class = 'brief100'"}).compute_fair_times(),
              match_times({1.75}));
  EXPECT_THAT(
      FluidScenario{.backbone_class = "brief100"}.add_clients(1, {kFastInterface}).compute_fair_times(),
      match_times({1.75}));
  EXPECT_THAT(FluidScenario{.edge_keys = "count = 1, egress_link_class = 'brief100'"}
                  .add_clients(1, {kFastInterface})
                  .compute_fair_times(),
              match_times({1.75}));
}

TEST(FairTime, CountsTheLossOfAFaultOnce) {
  const auto compute_times = [](const char* interface, std::string_view group, std::string_view keys) {
    FluidScenario text{.edge_keys = "count = 2, egress_link_class = 'rate100'"};
    text.add_clients(1, {interface}).tables +=
        make_fault("add_loss", group, 0, fmt::format("probability = 0.5\n{}", keys));
    return text.compute_fair_times();
  };
  EXPECT_THAT(compute_times(kSlowInterface, "group0", ""), match_times({20}));
  EXPECT_THAT(compute_times(kFirstTwoRouters, "edge", "egress = true"), match_times({1}));
  EXPECT_THAT(compute_times(kFirstTwoRouters, "edge", "egress = true\nindices = [0]"),
              match_times({100.0 / 150}));

  FluidScenario text{.backbone_class = "rate10"};
  text.add_clients(1, {kFastInterface}).tables += make_fault("add_loss", "origin", 0, "probability = 0.5");
  EXPECT_THAT(text.compute_fair_times(), match_times({20}));
}

TEST(FairTime, DividesAnEgressLinkAmongTheNodesBehindIt) {
  FluidScenario text{.edge_keys = "count = 4",
                     .origin_keys = "count = 1, egress_link_class = 'rate100'",
                     .backbone_keys = "egress = true"};
  EXPECT_THAT(text.add_clients(1, {kFastInterface}).compute_fair_times(), match_times({4}));
  const Scenario scenario = text.expand_text();
  EXPECT_DOUBLE_EQ(compute_ideal_fetches(scenario, make_test_record(scenario))[0].ideal_time_s, 1);
}

TEST(FairTime, DividesALinkThatSeveralGroupsShare) {
  const std::string keys =
      "\nshared_link_class = 'rate100'\nclients_per_shared_link = 3\nshared_across_groups = true";
  EXPECT_THAT(FluidScenario{.edge_keys = "count = 1"}
                  .add_clients(1, {kSlowInterface + keys})
                  .add_clients(3, {kFastInterface + keys})
                  .compute_fair_times(),
              match_times({10, 100.0 / 45, 100.0 / 45, 1}));
}

TEST(FairTime, FollowsArrivalsAndCompletions) {
  // Each is alone for 0.5 s, and they share for 1 s.
  EXPECT_THAT(FluidScenario()
                  .add_clients(1, {kFastInterface})
                  .add_clients(1, {kFastInterface}, "arrival.start_s = 0.5")
                  .compute_fair_times(),
              match_times({1.5, 1.5}));
}

TEST(FairTime, IsFairAmongInterfaces) {
  EXPECT_THAT(FluidScenario()
                  .add_clients(1, {kFastInterface, kFastInterface})
                  .add_clients(1, {kFastInterface})
                  .compute_fair_times(),
              match_times({1.5, 2}));
}

TEST(FairTime, ChargesLinksForLossFurtherDownstream) {
  // The egress link sends 4 bits per bit of the first client, and 1 per bit of the second.
  const std::string interface =
      "link_class = 'lossy1000'\nshared_link_class = 'lossy1000'\nclients_per_shared_link = 1";
  EXPECT_THAT(
      FluidScenario().add_clients(1, {interface}).add_clients(1, {kFastInterface}).compute_fair_times(),
      match_times({5, 5}));
}

TEST(FairTime, AppliesSharedAndEgressLinksTogether) {
  const std::string interface =
      "link_class = 'rate100'\nshared_link_class = 'rate10'\nclients_per_shared_link = 2";
  EXPECT_THAT(
      FluidScenario().add_clients(3, {interface}).add_clients(1, {kFastInterface}).compute_fair_times(),
      match_times({20, 20, 10, 1.25}));
}

TEST(FairTime, PoolsOnlyTheEgressLinksOfListedRunningRouters) {
  FluidScenario text{.edge_keys = "count = 3, egress_link_class = 'rate100'"};
  text.add_clients(1, {kFirstTwoRouters});
  EXPECT_THAT(text.compute_fair_times(), match_times({0.5}));
  EXPECT_DOUBLE_EQ(
      compute_ideal_fetches(text.expand_text(), make_test_record(text.expand_text()))[0].ideal_time_s, 0.5);
  EXPECT_THAT(text.add_clients(2, {kFirstRouter}).compute_fair_times(), match_times({1, 2, 2}));
  text.tables += make_fault("crash", "edge", 0, "indices = [1]");
  EXPECT_THAT(text.compute_fair_times(), match_times({3, 3, 3}));
}

TEST(FairTime, LimitsEachClientByItsMaximumFlowAndAssumesMerging) {
  EXPECT_THAT(FluidScenario{.backbone_class = "rate10"}
                  .add_clients(2, {kFastInterface, kFastInterface})
                  .compute_fair_times(),
              match_times({10, 10}));
}

TEST(FairTime, MultipliesOverlappingRateFaults) {
  FluidScenario text;
  text.add_clients(2, {kFastInterface});
  for (const double at_s : {0, 1})
    text.tables +=
        make_fault("set_rate", "edge", at_s, "egress = true\nrate_multiplier = 0.5\nduration_s = 2");
  // The first three seconds carry 50, 25 and 50 Mbit.
  EXPECT_THAT(text.compute_fair_times(), match_times({3.75, 3.75}));
}

TEST(FairTime, UsesABackupOnlyDuringAnOutageAndWithinItsBudget) {
  FluidScenario text{.edge_keys = "count = 1"};
  text.add_clients(1, {kSlowInterface, "link_class = 'rate100'\nbackup = true\nbudget_bytes = 6_250_000"});
  EXPECT_THAT(text.compute_fair_times(), match_times({10}));
  text.tables += make_fault("link_down", "group0", 1, "interface_index = 0\nduration_s = 2");
  EXPECT_THAT(text.compute_fair_times(), match_times({7}));
}

TEST(FairTime, ReleasesTheShareOfACancelledFetch) {
  FluidScenario text;
  text.add_clients(2, {kFastInterface}).tables += make_fault("cancel", "group0", 1, "indices = [0]");
  EXPECT_THAT(text.compute_fair_times(), match_times({kInfinity, 1.5}));
}

TEST(FairTime, EqualsTheIdealTimeOnPrivateLinks) {
  Scenario scenario = make_test_scenario(make_fault("pause", "core", 2, "duration_s = 3"), 8);
  scenario.links.back().parameters.downlink.rate_cycle = {.multipliers = {0.2, 1}};
  const RunRecord record = make_test_record(scenario);
  EXPECT_THAT(compute_fair_schedule(scenario, record).fair_times_s,
              match_times({compute_ideal_fetches(scenario, record)[0].ideal_time_s}));
}

/// A slow reference for clients with one interface that all arrive at 0. It lists every set of egress links.
class ReferenceModel {
 public:
  ReferenceModel(const Scenario& scenario, size_t router_count) {
    const auto get_downlink = [&](size_t index) { return scenario.shared_links[index].parameters.downlink; };
    const size_t set_count = size_t{1} << router_count;
    limits_.resize(set_count + scenario.shared_links.size());
    for (size_t set = 1; set < set_count; ++set) {
      limits_[set].capacity_bps =
          limits_[set & (set - 1)].capacity_bps + get_downlink(std::countr_zero(set)).get_capacity_bps({});
    }
    for (const ScenarioHost& host : std::span(scenario.hosts).subspan(1 + router_count)) {
      const ScenarioLink& link = scenario.links[host.link_indices[0]];
      const size_t client = remaining_bits_.size();
      remaining_bits_.push_back(1e8);
      limits_.push_back({link.parameters.downlink.get_capacity_bps({}), {{client, 1}}});
      const DirectionParameters shared = get_downlink(link.list_shared_links()[1]);
      Limit& shared_limit = limits_[set_count + link.list_shared_links()[1]];
      shared_limit.capacity_bps = shared.get_capacity_bps({});
      shared_limit.weights[client] = 1 / (1 - link.parameters.downlink.loss_rate);
      size_t routers = 0;
      for (const size_t index : scenario.list_interface_links(host.link_indices[0]))
        routers |= size_t{1} << scenario.links[index].list_shared_links()[0];
      for (size_t set = routers; set < set_count; set = (set + 1) | routers)
        limits_[set].weights[client] = shared_limit.weights[client] / (1 - shared.loss_rate);
    }
  }

  std::vector<double> compute_times() {
    std::vector<double> times_s(remaining_bits_.size());
    while (std::ranges::max(remaining_bits_) > kMinBits) {
      const std::map<size_t, double> rates = compute_rates();
      double step_s = kInfinity;
      for (const auto& [client, rate] : rates) step_s = std::min(step_s, remaining_bits_[client] / rate);
      for (const auto& [client, rate] : rates) {
        remaining_bits_[client] -= step_s * rate;
        times_s[client] += step_s;
      }
    }
    return times_s;
  }

 private:
  static constexpr double kMinBits = 1e-3;

  struct Limit {
    double capacity_bps = 0;
    std::map<size_t, double> weights;

    [[nodiscard]] double compute_share() const {
      double total_weight = 0;
      for (const auto& [client, weight] : weights) total_weight += weight;
      return weights.empty() ? kInfinity : capacity_bps / total_weight;
    }
  };

  [[nodiscard]] std::map<size_t, double> compute_rates() const {
    std::vector<Limit> limits = limits_;
    for (Limit& limit : limits)
      std::erase_if(limit.weights,
                    [&](const auto& entry) { return remaining_bits_[entry.first] <= kMinBits; });
    std::map<size_t, double> rates;
    while (true) {
      const Limit tightest = std::ranges::min(limits, {}, &Limit::compute_share);
      if (tightest.weights.empty()) return rates;
      for (const auto& [client, weight] : tightest.weights) {
        rates[client] = tightest.compute_share();
        for (Limit& limit : limits) {
          limit.capacity_bps -= limit.weights[client] * rates[client];
          limit.weights.erase(client);
        }
      }
    }
  }

  std::vector<Limit> limits_;
  std::vector<double> remaining_bits_;
};

TEST(FairTime, MatchesAnExhaustiveModelOnRandomTopologies) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const Scenario scenario = make_random_clients(6).expand_text(seed);
    EXPECT_THAT(compute_fair_schedule(scenario, make_test_record(scenario)).fair_times_s,
                match_times(ReferenceModel(scenario, 5).compute_times()))
        << "seed " << seed;
    // With one interface and one size, only the headers distinguish the pooled fair time.
    std::vector<double> times_s =
        compute_schedule_limits(scenario, make_test_record(scenario)).pooled_fair_times_s;
    for (double& time_s : times_s) time_s *= 1e8 / count_wire_bits(12'500'000);
    EXPECT_THAT(times_s, match_times(ReferenceModel(scenario, 5).compute_times())) << "seed " << seed;
  }
}

TEST(FairTime, BatchingEventsChangesNoTimeByOnePercent) {
  const Scenario scenario = make_random_clients(150, "arrival.end_s = 100").expand_text();
  const RunRecord record = make_test_record(scenario);
  const std::vector<double> exact_times_s = compute_fair_schedule(scenario, record, 0).fair_times_s;
  const std::vector<double> times_s = compute_fair_schedule(scenario, record).fair_times_s;
  EXPECT_NE(times_s, exact_times_s);
  for (size_t index = 0; index < times_s.size(); ++index)
    EXPECT_NEAR(times_s[index] / exact_times_s[index], 1, 0.01);
}

TEST(LinkUtilization, CountsOnlyIntervalsInWhichTheFluidModelFillsTheLink) {
  const Scenario scenario = FluidScenario()
                                .add_clients(1, {kSlowInterface})
                                .add_clients(1, {kFastInterface}, "arrival.start_s = 0.9")
                                .expand_text();
  const FairSchedule schedule = compute_fair_schedule(scenario, make_test_record(scenario));
  // The link is full from 0.9 s to 2.01 s, and carries 6.25 MB per interval.
  const LinkLoad load{.first_interval_index = 1, .transmitted_bytes = {1, 6'250'000, 3'125'000, 1}};
  EXPECT_THAT(compute_utilization(load, schedule.saturated_periods[0]),
              testing::Optional(testing::DoubleNear(0.75, 1e-9)));
  EXPECT_EQ(compute_utilization(load, {}), std::nullopt);
}

}  // namespace
}  // namespace rankcast::testbed
