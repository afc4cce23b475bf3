// Consoles that know only two bootstrap routers, in virtual time.
#include <gmock/gmock.h>

#include "discovery/router_drain_node.hpp"
#include "testbed/simulator/simulation.hpp"
#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

/// Two regions of three routers with 20 Mbit/s each, and consoles with 4 Mbit/s.
std::string make_scenario_text(size_t console_count, int duration_s, std::string_view faults = "",
                               std::string_view interface_keys = "") {
  return fmt::format(R"(schema_version = 1
seed = {}
node_groups = [{{name = "origin", role = "origin", count = 1}},
               {{name = "edge", role = "router", count = 6, region_count = 2, egress_link_class = "egress"}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = {}}}]
{}
[[client_groups]]
name = "console"
content = "patch"
count = {}
arrival = {{end_s = 2}}
interfaces = [{{router_group = "edge", link_class = "access", discovery = true{}}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
egress = {{downlink_mbps = 20, uplink_mbps = 20, rtt_ms = 2, buffer_ms = 50}}
access = {{downlink_mbps = 4, uplink_mbps = 1, rtt_ms = 20, buffer_ms = 50, loss_rate = 0.02}}
)",
                     get_test_seed(), duration_s * 500'000,
                     faults.empty() ? "" : fmt::format("faults = [{{group = 'edge', {}}}]", faults),
                     console_count, interface_keys);
}

/// Puts all consoles into the first region.
constexpr std::string_view kFirstRegionKeys = ", zipf_exponent = 100";

SimulatedRun simulate_discovery(const std::string& text) {
  return simulate_text(text, {.payload_mode = PayloadMode::kOmitted});
}

double count_unexpected_results(const Scenario& scenario, const RunRecord& record) {
  return evaluate_run(scenario, record).get_sorted_samples("unexpected_result_count").at(0);
}

/// Runs for `duration`, and returns the total Mbit/s on the egress links of these edge routers.
double measure_egress_mbps(Network& network, const std::vector<size_t>& router_indices, Duration duration) {
  const auto count_packets = [&] {
    uint64_t count = 0;
    for (const size_t index : router_indices)
      count += network.get_hop_load(index, Direction::kDownlink).packets_offered;
    return count;
  };
  const uint64_t initial_count = count_packets();
  network.run_for(duration);
  return static_cast<double>((count_packets() - initial_count) * kSliceBytes) * 8e-6 / to_seconds(duration);
}

SEEDED_TEST(SimulatedDiscoveryTest, ConsolesSpreadOverTheirRegion) {
  const SimulatedRun run = simulate_discovery(make_scenario_text(22, 20));
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(run.get_metric("fair_stretch"), 1.15) << run.summary;
  EXPECT_THAT(run.get_metric("remote_byte_ratio"), testing::AllOf(testing::Gt(0), testing::Lt(0.02)));
  EXPECT_LT(run.get_metric("non_innovative_ratio", Statistic::kMean), 0.005);
}

/// Consoles that each fetch one slice from warm routers, over links without loss.
std::string make_start_scenario_text(size_t console_count, std::string_view interface_keys,
                                     std::string_view faults = "") {
  return fmt::format(R"(schema_version = 1
node_groups = [{{name = "origin", role = "origin", count = 1}},
               {{name = "edge", role = "router", count = 8, region_count = 4}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "link"}}]
content = [{{name = "patch", size_bytes = 100, warm_groups = ["edge"]}}]
link_classes.link = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 20}}
faults = [{}]
[[client_groups]]
name = "console"
content = "patch"
count = {}
arrival = {{start_s = 1, end_s = 1.05}}
interfaces = [{{router_group = "edge", link_class = "link"{}}}]
)",
                     faults, console_count, interface_keys);
}

TEST(SimulatedDiscoveryTest, CostsOneBootstrapRoundTripAt8000ConsolesPerSecond) {
  constexpr double kBootstrapRttSeconds = 0.08;
  const SimulatedRun listed = simulate_discovery(make_start_scenario_text(400, ""));
  const SimulatedRun referred = simulate_discovery(make_start_scenario_text(400, ", discovery = true"));
  EXPECT_LT(referred.get_metric("completion_time_s", Statistic::kP50) -
                listed.get_metric("completion_time_s", Statistic::kP50),
            1.05 * kBootstrapRttSeconds);
}

TEST(SimulatedDiscoveryTest, ReturnsToTheBootstrapRouterIfTheReferredOnesAreUnreachable) {
  const SimulatedRun run = simulate_discovery(make_start_scenario_text(
      20, ", discovery = true", "{group = 'edge', action = 'pause', regions = [1, 2, 3], at_s = 1}"));
  EXPECT_LT(run.get_metric("completion_time_s"), 2) << run.summary;
}

SEEDED_TEST(SimulatedDiscoveryTest, UsesRemoteRoutersOnlyWhileTheRegionIsDown) {
  const SimulatedRun run = simulate_discovery(make_scenario_text(
      3, 40, "action = 'crash', regions = [0], at_s = 4, duration_s = 6", kFirstRegionKeys));
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(run.get_metric("fair_stretch"), 1.15) << run.summary;
  EXPECT_THAT(run.get_metric("remote_byte_ratio"), testing::AllOf(testing::Gt(0.1), testing::Lt(0.4)));
}

SEEDED_TEST(SimulatedDiscoveryTest, ConsolesOfAFullRegionUseTheBootstrapRoutersOnlyAfterAnOffer) {
  // The bootstrap routers are the only ones that run in the first region.
  const std::string faults = R"(action = "crash", indices = [2], at_s = 0},
    {group = "edge", action = "set_rate", regions = [1], egress = true, rate_multiplier = 0.15, at_s = 0)";
  const std::string text = make_scenario_text(16, 10, faults);
  // Routers that receive no declarations make no offers.
  const SimulatedRun run = simulate_text(
      text, {.payload_mode = PayloadMode::kOmitted,
             .configure_router = [](size_t, RouterOptions& options) { options.accepts_demand = false; }});
  ASSERT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  EXPECT_THAT(run.get_metric("remote_byte_ratio"), testing::AllOf(testing::Gt(0), testing::Lt(0.02)));
  const SimulatedRun ordered_run = simulate_discovery(text);
  ASSERT_EQ(ordered_run.get_metric("unexpected_result_count"), 0) << ordered_run.summary;
  EXPECT_LT(ordered_run.get_metric("completion_time_s", Statistic::kMean),
            0.8 * run.get_metric("completion_time_s", Statistic::kMean));
}

SEEDED_TEST(SimulatedDiscoveryTest, RecoveredRouterCarriesItsShareWithinTenSecondsAndKeepsIt) {
  for (const std::string action : {"'crash'", "'set_rate', egress = true, rate_multiplier = 0.05"}) {
    const Scenario scenario =
        parse_scenario(make_scenario_text(14, 40,
                                          "indices = [2], at_s = 3, duration_s = 7, action = " + action,
                                          kFirstRegionKeys))
            .value();
    Simulation simulation(scenario, {.payload_mode = PayloadMode::kOmitted});
    ASSERT_TRUE(simulation.run_setup());
    simulation.get_network().run_for(20s);
    for (int count = 0; count < 5; ++count)
      EXPECT_GT(measure_egress_mbps(simulation.get_network(), {2}, 2s), 14) << action;
    ASSERT_EQ(count_unexpected_results(scenario, simulation.run_to_end()), 0) << action;
  }
}

SEEDED_TEST(SimulatedDiscoveryTest, DrainEmptiesARouterWithoutLoweringTheGoodput) {
  const std::string text = make_scenario_text(7, 30, "", kFirstRegionKeys);
  const Scenario scenario = parse_scenario(text).value();
  Simulation simulation(scenario, {.payload_mode = PayloadMode::kOmitted});
  ASSERT_TRUE(simulation.run_setup());
  Network& network = simulation.get_network();
  network.run_for(4s);
  const size_t router_index = std::ranges::max(std::array<size_t, 3>{0, 1, 2}, {}, [&](size_t index) {
    return network.get_hop_load(index, Direction::kDownlink).packets_offered;
  });
  const HostId router_host{static_cast<uint32_t>(1 + router_index)};

  const HostId host = network.add_host();
  const SimulationContext context(scenario, {.payload_mode = PayloadMode::kOmitted});
  RouterDrainNode drain({make_simulated_face_options(context, Role::kPublisher, host, 0),
                         network.get_uplink_path(network.add_link(host, router_host)).remote});
  const double initial_mbps = measure_egress_mbps(network, {0, 1, 2}, 2s);
  network.start_node(host, drain);
  EXPECT_GT(measure_egress_mbps(network, {0, 1, 2}, 4s), 0.97 * initial_mbps);
  ASSERT_TRUE(network.run_until([&] { return drain.get_result().has_value(); }, 15s));
  ASSERT_TRUE(*drain.get_result());
  EXPECT_LT(measure_egress_mbps(network, {router_index}, 5s), 0.3);  // A probe ends with the referral.

  // The random probes of the two runs differ, which alone changes a time by up to 0.3 s.
  const RunRecord& record = simulation.run_to_end();
  ASSERT_EQ(count_unexpected_results(scenario, record), 0);
  const SimulatedRun control = simulate_discovery(text);
  for (size_t index = 0; index < record.clients.size(); ++index)
    EXPECT_LT(record.clients[index].end_s - control.record.clients[index].end_s, 0.6);
}

}  // namespace
}  // namespace rankcast::testbed
