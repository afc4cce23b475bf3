// Consoles that know only two bootstrap routers, in virtual time.
#include <gmock/gmock.h>

#include "discovery/router_drain_node.hpp"
#include "testbed/simulator/simulated_run.hpp"
#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {
namespace {

/// Two regions of three routers with 20 Mbit/s each, and consoles with 4 Mbit/s.
std::string make_scenario_text(size_t console_count, int duration_s, std::string_view faults = "",
                               std::string_view interface_keys = "") {
  return fmt::format(R"(schema_version = 1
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
                     duration_s * 500'000,
                     faults.empty() ? "" : fmt::format("faults = [{{group = 'edge', {}}}]", faults),
                     console_count, interface_keys);
}

/// Puts all consoles into the first region.
constexpr std::string_view kFirstRegionKeys = ", zipf_exponent = 100";

SimulatedRun simulate_discovery(const std::string& text) {
  return simulate_text(text, {.payload_mode = PayloadMode::kOmitted});
}

/// Runs for `duration`, and returns the Mbit/s on the egress link of the edge router `router_index`.
double measure_egress_mbps(Network& network, size_t router_index, Duration duration) {
  const LinkLoad& load = network.get_hop_load(router_index, Direction::kDownlink);
  const uint64_t initial_count = load.packets_offered;
  network.run_for(duration);
  return static_cast<double>((load.packets_offered - initial_count) * kSliceBytes) * 8e-6 /
         to_seconds(duration);
}

TEST(SimulatedDiscoveryTest, ConsolesSpreadOverTheirRegion) {
  const SimulatedRun run = simulate_discovery(make_scenario_text(22, 15));
  EXPECT_LT(run.get_metric("fair_stretch"), 1.15) << run.summary;
  EXPECT_THAT(run.get_metric("remote_byte_ratio"), testing::AllOf(testing::Gt(0), testing::Lt(0.02)));
  EXPECT_LT(run.get_metric("non_innovative_ratio", Statistic::kMean), 0.005);
}

TEST(SimulatedDiscoveryTest, UsesRemoteRoutersOnlyWhileTheRegionIsDown) {
  const SimulatedRun run = simulate_discovery(make_scenario_text(
      3, 40, "action = 'crash', regions = [0], at_s = 4, duration_s = 6", kFirstRegionKeys));
  EXPECT_LT(run.get_metric("fair_stretch"), 1.15) << run.summary;
  EXPECT_THAT(run.get_metric("remote_byte_ratio"), testing::AllOf(testing::Gt(0.1), testing::Lt(0.4)));
}

TEST(SimulatedDiscoveryTest, RecoveredRouterCarriesItsShareWithinTenSecondsAndKeepsIt) {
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
      EXPECT_GT(measure_egress_mbps(simulation.get_network(), 2, 2s), 14) << action;
  }
}

TEST(SimulatedDiscoveryTest, DrainEmptiesARouterAndDelaysNoConsoleByASecond) {
  const std::string text = make_scenario_text(7, 30, "", kFirstRegionKeys);
  const Scenario scenario = parse_scenario(text).value();
  Simulation simulation(scenario, {.payload_mode = PayloadMode::kOmitted});
  ASSERT_TRUE(simulation.run_setup());
  Network& network = simulation.get_network();
  ASSERT_GT(measure_egress_mbps(network, 1, 6s), 2);

  const HostId host = network.add_host();
  const SimulationContext context(scenario, {.payload_mode = PayloadMode::kOmitted});
  RouterDrainNode drain({make_simulated_face_options(context, Role::kPublisher, host, 0),
                         network.get_uplink_path(network.add_link(host, HostId{2})).remote});
  network.start_node(host, drain);
  ASSERT_TRUE(network.run_until([&] { return drain.get_result().has_value(); }, 15s));
  EXPECT_TRUE(*drain.get_result());
  EXPECT_LT(measure_egress_mbps(network, 1, 5s), 0.3);  // A trial ends with the referral.

  const RunRecord& record = simulation.run_to_end();
  const SimulatedRun control = simulate_discovery(text);
  for (size_t index = 0; index < record.clients.size(); ++index)
    EXPECT_LT(record.clients[index].end_s, control.record.clients[index].end_s + 1);
}

}  // namespace
}  // namespace rankcast::testbed
