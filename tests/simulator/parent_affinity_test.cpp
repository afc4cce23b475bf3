#include <gtest/gtest.h>

#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

/// Two edge routers share two parents. Each console can receive 50 Mbit/s.
SimulatedRun simulate_two_parents(int backbone_mbps) {
  SimulatedRun run = simulate_text(fmt::format(R"(schema_version = 1
seed = {1}
link_classes.backbone = {{downlink_mbps = {0}, uplink_mbps = {0}, rtt_ms = 20}}
link_classes.access = {{downlink_mbps = 50, uplink_mbps = 10, rtt_ms = 20}}
node_groups = [{{name = "origin", role = "origin", count = 2}}, {{name = "core", role = "router", count = 2}},
               {{name = "edge", role = "router", count = 2}}]
links = [{{downstream = "core", upstream = "origin", link_class = "backbone"}},
         {{downstream = "edge", upstream = "core", link_class = "backbone", degree = 2}}]
content = [{{name = "patch", size_bytes = 50_000_000}}]
client_groups = [{{name = "console", count = 6, content = "patch", interfaces = [
  {{link_class = "access", router_group = "edge"}}]}}])",
                                               backbone_mbps, get_test_seed()),
                                   {.payload_mode = PayloadMode::kOmitted});
  assert_fetches_succeed(run, "stretch");
  return run;
}

SEEDED_TEST(ParentAffinityTest, ParentsWithSpareCapacityFetchDifferentGenerations) {
  EXPECT_LT(simulate_two_parents(1000).get_metric("origin_amplification"), 1.4);
}

SEEDED_TEST(ParentAffinityTest, SaturatedParentsAddUp) {
  EXPECT_LT(simulate_two_parents(20).get_metric("stretch"), 1.2);
}

}  // namespace
}  // namespace rankcast::testbed
