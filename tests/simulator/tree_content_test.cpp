// Contents with `format = "tree"`.
#include <gmock/gmock.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

SimulatedRun simulate_tree(std::string_view content_keys, PayloadMode payload_mode,
                           std::string_view faults = "") {
  return simulate_text(fmt::format(R"(schema_version = 1
node_groups = [{{name = "origin", role = "origin", count = 2}}, {{name = "edge", role = "router", count = 1}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "link", degree = 2}}]
content = [{{name = "patch", format = "tree", {}}}]
link_classes.link = {{downlink_mbps = 20, uplink_mbps = 20, rtt_ms = 10, loss_rate = 0.02}}
criteria = [{{metric = "unexpected_result_count", max = 0}}, {{metric = "corrupt_output_count", max = 0}},
            {{metric = "partial_output_count", max = 0}}]
{}
[[client_groups]]
name = "sink"
content = "patch"
count = 1
arrival.start_s = 1
interfaces = [{{router_group = "edge", link_class = "link"}}]
[[client_groups]]
name = "disk"
content = "patch"
count = 1
output = "file"
arrival.start_s = 1
interfaces = [{{router_group = "edge", link_class = "link"}}])",
                                   content_keys, faults),
                       {.payload_mode = payload_mode});
}

TEST(TreeContentTest, BothOutputsReceiveAllFilesWithAndWithoutPayload) {
  for (const PayloadMode payload_mode : {PayloadMode::kIncluded, PayloadMode::kOmitted}) {
    for (const char* keys : {"size_bytes = 3e6", "size_bytes = 3e6, warm_groups = ['edge']",
                             "size_bytes = 1e6, publish_at_s = 0"}) {
      const SimulatedRun run = simulate_tree(keys, payload_mode);
      ASSERT_TRUE(run.has_passed()) << run.summary;
      EXPECT_THAT(run.evaluation.get_sorted_samples("receive_amplification"),
                  testing::Each(testing::AllOf(testing::Gt(1.04), testing::Lt(1.4))));
    }
  }
}

TEST(TreeContentTest, ThinUplinksAddUp) {
  const SimulatedRun run = simulate_text(R"(schema_version = 1
link_classes.uplink = {downlink_mbps = 12, uplink_mbps = 12, rtt_ms = 20}
link_classes.fast = {downlink_mbps = 50, uplink_mbps = 10, rtt_ms = 20}
link_classes.slow = {downlink_mbps = 3, uplink_mbps = 3, rtt_ms = 20}
node_groups = [{name = "origin", role = "origin", count = 2}, {name = "left", role = "router", count = 1},
               {name = "right", role = "router", count = 1}]
links = [{downstream = "left", upstream = "origin", link_class = "uplink"},
         {downstream = "right", upstream = "origin", link_class = "uplink"}]
content = [{name = "patch", format = "tree", size_bytes = 80e6}]
criteria = [{metric = "unexpected_result_count", max = 0}, {metric = "stretch", groups = ["both"], max = 1.3},
            {metric = "receive_amplification", max = 1.1}]
client_groups = [
  {name = "both", content = "patch", count = 1, interfaces = [
    {router_group = "left", link_class = "fast"}, {router_group = "right", link_class = "fast"}]},
  {name = "leftmost", content = "patch", count = 1, interfaces = [
    {router_group = "left", link_class = "fast"}, {router_group = "right", link_class = "slow"}]},
  {name = "rightmost", content = "patch", count = 1, interfaces = [
    {router_group = "right", link_class = "fast"}]}])",
                                         {.payload_mode = PayloadMode::kOmitted});
  EXPECT_TRUE(run.has_passed()) << run.summary;
}

TEST(TreeContentTest, ATreeMayHaveAlmostNoBytes) {
  for (const char* keys : {"size_bytes = 0", "size_bytes = 1", "size_bytes = 100"}) {
    const SimulatedRun run = simulate_tree(keys, PayloadMode::kIncluded);
    EXPECT_TRUE(run.has_passed()) << run.summary;
  }
}

TEST(TreeContentTest, AnInstallationSurvivesAPowerLossAndADamagedOrigin) {
  const SimulatedRun run = simulate_tree("size_bytes = 3e6", PayloadMode::kIncluded, R"(faults = [
  {action = "power_loss", group = "disk", at_s = 1.8, duration_s = 0.1},
  {action = "corrupt_storage", group = "origin", indices = [0], content = "patch", byte_count = 20, at_s = 0}])");
  EXPECT_TRUE(run.has_passed()) << run.summary;
  EXPECT_GT(run.record.clients[1].end_s, 1.9);
}

}  // namespace
}  // namespace rankcast::testbed
