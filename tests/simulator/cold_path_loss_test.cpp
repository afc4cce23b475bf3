// Short fetches through cold routers, where each round of repairs on the backbone adds a round trip.
#include <gtest/gtest.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

struct ColdPath {
  int access_mbps = 1000;
  int path_count = 1;
  int size_bytes = 0;
  int backbone_rtt_ms = 40;
};

SimulatedRun simulate_cold_path(const ColdPath& path, double loss_rate, int seed) {
  return simulate_text(
      fmt::format(R"(schema_version = 1
seed = {0}
link_classes.backbone = {{downlink_mbps = 2000, uplink_mbps = 2000, rtt_ms = {5}, loss_rate = {1}}}
link_classes.access = {{downlink_mbps = {2}, uplink_mbps = {2}, rtt_ms = 20, loss_rate = {1}}}
node_groups = [{{name = "origin", role = "origin", count = 2}}, {{name = "first", role = "router", count = 1}},
               {{name = "second", role = "router", count = 1}}]
links = [{{downstream = "first", upstream = "origin", link_class = "backbone", degree = 2}},
         {{downstream = "second", upstream = "origin", link_class = "backbone", degree = 2}}]
content = [{{name = "patch", size_bytes = {3}}}]
client_groups = [{{name = "console", count = 1, content = "patch", interfaces = [
  {{link_class = "access", router_group = "first"}}, {4}]}}])",
                  seed, loss_rate, path.access_mbps, path.size_bytes,
                  path.path_count == 2 ? R"({link_class = "access", router_group = "second"})" : "",
                  path.backbone_rtt_ms),
      {.payload_mode = PayloadMode::kOmitted});
}

class ColdPathLossTest : public testing::TestWithParam<ColdPath> {};

TEST_P(ColdPathLossTest, TenPercentLossAtMostDoublesTheTime) {
  const double loss_free_time_s = simulate_cold_path(GetParam(), 0, 1).get_metric("completion_time_s");
  for (int seed = 1; seed <= 30; ++seed) {
    EXPECT_LE(simulate_cold_path(GetParam(), 0.1, seed).get_metric("completion_time_s"), 2 * loss_free_time_s)
        << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, ColdPathLossTest,
                         testing::Values(ColdPath{1000, 1, 1'000'000}, ColdPath{1000, 1, 2'500'000},
                                         ColdPath{1000, 2, 9'000'000}, ColdPath{200, 2, 4'000'000},
                                         ColdPath{300, 1, 12'000'000, 200}),
                         [](const auto& test_info) {
                           const ColdPath& path = test_info.param;
                           return fmt::format("{}x{}Mbps_{}Bytes", path.path_count, path.access_mbps,
                                              path.size_bytes);
                         });

// Headers and 10% loss alone cost 1.17.
TEST(SpareSliceTest, LargeContentAndSlowLinksCauseFewSpareSlices) {
  for (const ColdPath& path : {ColdPath{1000, 1, 150'000'000}, ColdPath{20, 1, 25'000'000}})
    EXPECT_LT(simulate_cold_path(path, 0.1, 1).get_metric("origin_amplification"), 1.21) << path.size_bytes;
}

}  // namespace
}  // namespace rankcast::testbed
