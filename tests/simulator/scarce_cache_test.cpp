// Each of three releases fits the router's cache, but no two do.
#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

// The uplink can carry one cyclic pass per release.
SEEDED_TEST(ScarceCacheTest, ConsolesOfEachReleaseShareOnePass) {
  const SimulatedRun run = simulate_text(fmt::format("seed = {}\n", get_test_seed()) + R"(schema_version = 1
content = [{name = "patch", size_bytes = 70000000, count = 3}]
node_groups = [{name = "origin", role = "origin", count = 1},
               {name = "edge", role = "router", count = 1, cache_mib = 72}]
links = [{downstream = "edge", upstream = "origin", link_class = "uplink"}]
[[client_groups]]
name = "console"
content = "patch"
count = 27
object_selection = "round_robin"
arrival = {end_s = 50}
interfaces = [{router_group = "edge", link_class = "access"}]
[link_classes]
uplink = {downlink_mbps = 66, uplink_mbps = 66, rtt_ms = 20}
access = {downlink_mbps = 20, uplink_mbps = 20, rtt_ms = [10, 40], loss_rate = 0.03}
)",
                                         {.payload_mode = PayloadMode::kOmitted});
  assert_fetches_succeed(run, "stretch");
  EXPECT_LT(run.get_metric("stretch"), kMaxStretch) << run.summary;
}

}  // namespace
}  // namespace rankcast::testbed
