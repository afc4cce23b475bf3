// Consoles of full regions and the ports of other regions, in virtual time.
#include <gmock/gmock.h>

#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

/// Four regions have one router of 20 Mbit/s each. The consoles have 4 Mbit/s, and need 30 s at that rate.
SimulatedRun simulate_regions(std::string_view group_keys, std::string_view interface_keys = "",
                              std::string_view faults = "") {
  return simulate_text(fmt::format(R"(schema_version = 1
seed = {}
node_groups = [{{name = "origin", role = "origin", count = 1}},
               {{name = "edge", role = "router", count = 4, region_count = 4, egress_link_class = "port"}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = 15_000_000}}]
faults = [{}]
client_groups = [{{name = "console", content = "patch", arrival = {{end_s = 2}}, {}, interfaces = [
  {{router_group = "edge", link_class = "access", discovery = true{}}}]}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
port = {{downlink_mbps = 20, uplink_mbps = 100, rtt_ms = 2, buffer_ms = 50}}
aggregation = {{downlink_mbps = 8, uplink_mbps = 100, rtt_ms = 2, buffer_ms = 50}}
access = {{downlink_mbps = 4, uplink_mbps = 1, rtt_ms = 20, buffer_ms = 50, loss_rate = 0.02}}
)",
                                   get_test_seed(), faults, group_keys, interface_keys),
                       {.payload_mode = PayloadMode::kOmitted});
}

SEEDED_TEST(SimulatedOverflowTest, FullRegionUsesTheIdleOnes) {
  const SimulatedRun run = simulate_regions("count = 16, regions = [3]");
  assert_fetches_succeed(run, "pooled_stretch");
  EXPECT_LT(run.get_metric("last_finish_ratio"), 1.25) << run.summary;
  EXPECT_LT(run.get_metric("remote_byte_ratio"), 0.8);
}

SEEDED_TEST(SimulatedOverflowTest, ConsolesOfASlowedPortMove) {
  const SimulatedRun run = simulate_regions("count = 12", "",
                                            "{group = 'edge', action = 'set_rate', regions = [2], egress = "
                                            "true, rate_multiplier = 0.1, at_s = 6}");
  assert_fetches_succeed(run, "pooled_stretch");
  EXPECT_LT(run.get_metric("last_finish_ratio"), 1.25) << run.summary;
}

SEEDED_TEST(SimulatedOverflowTest, RegionWithRoomKeepsItsConsoles) {
  const SimulatedRun run = simulate_regions("count = 4, regions = [0]");
  assert_fetches_succeed(run, "pooled_stretch");
  EXPECT_LT(run.get_metric("remote_byte_ratio"), 0.002) << "only handshakes with the remote bootstrap router";
}

SEEDED_TEST(SimulatedOverflowTest, ConsolesBehindFullAggregationLinksReturn) {
  const SimulatedRun run = simulate_regions(
      "count = 12, regions = [0]", ", shared_link_class = 'aggregation', clients_per_shared_link = 6");
  assert_fetches_succeed(run, "pooled_stretch");
  EXPECT_LT(run.get_metric("remote_byte_ratio"), 0.1) << "about half if the router keeps its suspicion";
}

}  // namespace
}  // namespace rankcast::testbed
