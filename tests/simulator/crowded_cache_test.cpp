// 24 consoles fetch through a cache that holds fewer generations.
#include <gtest/gtest.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

SimulatedRun simulate_crowded_cache(int cache_mib, std::string_view access, PayloadMode payload_mode,
                                    int backbone_mbps = 500) {
  SimulatedRun run = simulate_text(fmt::format(R"(schema_version = 1
content = [{{name = "patch", size_bytes = 1500000, count = 24}}]
node_groups = [{{name = "origin", role = "origin", count = 2}},
               {{name = "edge", role = "router", count = 1, cache_mib = {0}}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2}}]
[[client_groups]]
name = "console"
content = "patch"
count = 24
object_selection = "round_robin"
interfaces = [{{router_group = "edge", link_class = "access"}}]
[link_classes]
backbone = {{downlink_mbps = {2}, uplink_mbps = {2}, rtt_ms = 2, buffer_ms = 20}}
access = {{downlink_mbps = 2, uplink_mbps = 2, rtt_ms = 20{1}}}
)",
                                               cache_mib, access, backbone_mbps),
                                   {.payload_mode = payload_mode});
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0);
  EXPECT_EQ(run.get_metric("corrupt_output_count"), 0);
  return run;
}

// Whole generations would need 24 / 7 times as long.
TEST(CrowdedCacheTest, ServesMoreConsolesAtOnceThanItHoldsGenerations) {
  for (const std::string_view access :
       {"", R"(, udp = "blocked")", R"(, loss_model = "gilbert", loss_rate = 0.1, mean_burst_packets = 8)"}) {
    const SimulatedRun run = simulate_crowded_cache(2, access, PayloadMode::kIncluded);
    EXPECT_LT(run.get_metric("completion_time_s", Statistic::kP50),
              2.4 * simulate_crowded_cache(256, access, PayloadMode::kOmitted)
                        .get_metric("completion_time_s", Statistic::kP50))
        << access;
    EXPECT_LT(run.get_metric("origin_amplification"), 3) << access;
  }
}

TEST(CrowdedCacheTest, TruncatesFewAnswersOverASaturatedUplink) {
  EXPECT_LT(simulate_crowded_cache(2, "", PayloadMode::kOmitted, 4).get_metric("origin_amplification"), 1.75);
}

TEST(CrowdedCacheTest, OrdersACrowdThatWaitsForMemory) {
  const SimulatedRun run = simulate_text(R"(schema_version = 1
run = {unavailable_timeout_s = 6}
content = [{name = "patch", sizes_bytes = [4000000, 6000000, 10000000]}]
node_groups = [{name = "origin", role = "origin", count = 2},
               {name = "edge", role = "router", count = 1, cache_mib = 1, egress_limit_mbps = 24}]
links = [{downstream = "edge", upstream = "origin", link_class = "backbone"}]
[[client_groups]]
name = "console"
content = "patch"
count = 24
arrival = {end_s = 10}
interfaces = [{router_group = "edge", link_class = "access"}]
[link_classes]
backbone = {downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 1}
access = {downlink_mbps = 16, uplink_mbps = 10, rtt_ms = 2}
)",
                                         {.payload_mode = PayloadMode::kOmitted});
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  // Without the order, the mean is 35 to 41 s.
  EXPECT_LT(run.get_metric("completion_time_s", Statistic::kMean), 32) << run.summary;
}

}  // namespace
}  // namespace rankcast::testbed
