// Whole fetches of many consoles on one router, against their fair times.
#include <gtest/gtest.h>

#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

/// 30 consoles arrive within 6 s at one router. Returns the largest fair_stretch.
double simulate_consoles(int egress_mbps, std::string_view access_keys) {
  const SimulatedRun run = simulate_text(fmt::format(R"(schema_version = 1
seed = {}
node_groups = [{{name = "origin", role = "origin", count = 1}},
               {{name = "edge", role = "router", count = 1, egress_link_class = "egress"}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = 10_000_000, warm_groups = ["edge"]}}]
[[client_groups]]
name = "console"
content = "patch"
count = 30
arrival = {{end_s = 6}}
interfaces = [{{router_group = "edge", link_class = "access"}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
egress = {{downlink_mbps = {}, uplink_mbps = 100, rtt_ms = 2, buffer_ms = 50}}
access = {{uplink_mbps = 10, rtt_ms = [20, 150], {}}}
)",
                                                     get_test_seed(), egress_mbps, access_keys),
                                         {.payload_mode = PayloadMode::kOmitted});
  assert_fetches_succeed(run, "fair_stretch");
  return run.evaluation.get_sorted_samples("fair_stretch").back();
}

SEEDED_TEST(BottleneckGroupTest, FirstArrivalsMakeUpForTheirStartUp) {
  EXPECT_LT(simulate_consoles(80, "downlink_mbps = 40, loss_rate = [0.01, 0.08]"), 1.2);
}

SEEDED_TEST(BottleneckGroupTest, LossAtSlowPolicersDoesNotHoldBackOtherConsoles) {
  EXPECT_LT(
      simulate_consoles(5000, "downlink_mbps = 30, policer_mbps = [1, 8], policer_burst_bytes = 60_000"), 2);
}

}  // namespace
}  // namespace rankcast::testbed
