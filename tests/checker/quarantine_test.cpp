#include <gmock/gmock.h>

#include "testbed/checker/observation.hpp"

namespace rankcast::testbed {
namespace {

/// The parameters are the corrupting router's group and its probability per slice.
class CorruptingRouterTest : public testing::TestWithParam<std::tuple<std::string, double>> {};

TEST_P(CorruptingRouterTest, IsQuarantinedAndTheFetchCompletes) {
  const auto& [group, probability] = GetParam();
  // The router sends about 6 wrong slices at the lowest probability. The backbone is fast enough for it to
  // verify what it sends: a wrong slice that is not marked as verified is no evidence against it.
  const int size_bytes = probability < 0.01 ? 150'000'000 : 8'000'000;
  const std::string text = fmt::format(R"(schema_version = 1
link_classes.backbone = {{downlink_mbps = 2000, uplink_mbps = 2000, rtt_ms = 10, loss_rate = 0.01}}
link_classes.access = {{downlink_mbps = 200, uplink_mbps = 200, rtt_ms = 10, loss_rate = 0.01}}
node_groups = [{{name = "origin", role = "origin", count = 2}},
               {{name = "core", role = "router", count = 2, cache_mib = 32}},
               {{name = "edge", role = "router", count = 1, cache_mib = 32}},
               {{name = "direct", role = "router", count = 1, cache_mib = 32}}]
links = [{{downstream = "core", upstream = "origin", link_class = "backbone"}},
         {{downstream = "direct", upstream = "origin", link_class = "backbone"}},
         {{downstream = "edge", upstream = "core", link_class = "backbone", degree = 2}}]
content = [{{name = "patch", size_bytes = {}}}]
client_groups = [{{name = "console", count = 1, content = "patch", interfaces = [
  {{link_class = "access", router_group = "edge"}}, {{link_class = "access", router_group = "direct"}}]}}]
faults = [{{at_s = 0, action = "corrupt_payload", group = "{}", indices = [0], probability = {}}}])",
                                       size_bytes, group, probability);
  const Observation observation = observe_fault_scenario(parse_scenario(text).value(), {});

  EXPECT_EQ(observation.record.clients[0].outcome, Outcome::kSuccess);
  EXPECT_FALSE(observation.record.clients[0].has_corrupt_output);
  EXPECT_FALSE(observation.quarantines.empty());
  for (const Quarantine& quarantine : observation.quarantines) {
    EXPECT_EQ(observation.scenario.get_host_name(quarantine.neighbor_host_index), group + "-0");
  }
}

INSTANTIATE_TEST_SUITE_P(TiersAndRates, CorruptingRouterTest,
                         testing::Combine(testing::Values("core", "edge"),
                                          testing::Values(0.0001, 0.01, 1.0)));

/// The parameter is the router on the longer path that corrupts for 2 s.
class RecoveredRouterTest : public testing::TestWithParam<std::string> {};

TEST_P(RecoveredRouterTest, IsFoundWhenEveryPathIsQuarantined) {
  const std::string text = R"(schema_version = 1
run.unavailable_timeout_s = 10
link_classes.link = {downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 10}
node_groups = [{name = "origin", role = "origin", count = 2}, {name = "near", role = "router", count = 1},
               {name = "core", role = "router", count = 1}, {name = "far", role = "router", count = 1},
               {name = "edge", role = "router", count = 1}]
links = [{downstream = "near", upstream = "origin", link_class = "link"},
         {downstream = "core", upstream = "origin", link_class = "link"},
         {downstream = "far", upstream = "core", link_class = "link"},
         {downstream = "edge", upstream = "near", link_class = "link"},
         {downstream = "edge", upstream = "far", link_class = "link"}]
content = [{name = "patch", size_bytes = 2_000_000}]
client_groups = [{name = "console", count = 1, content = "patch", interfaces = [
  {link_class = "link", router_group = "edge"}]}]
faults = [{at_s = 0, action = "corrupt_payload", group = "near", probability = 1},
          {at_s = 0, action = "corrupt_payload", probability = 1, duration_s = 2, group = ")" +
                           GetParam() + "\"}]";
  const Observation observation = observe_fault_scenario(parse_scenario(text).value(), {});
  EXPECT_EQ(observation.quarantines.size(), 2);
  EXPECT_EQ(observation.record.clients[0].outcome, Outcome::kSuccess);
}

INSTANTIATE_TEST_SUITE_P(Tiers, RecoveredRouterTest, testing::Values("far", "core"));

TEST(QuarantineTest, SlowIntactRouterKeepsARequest) {
  const std::string text = R"(schema_version = 1
run = {timeout_s = 120, unavailable_timeout_s = 15}
link_classes.fast = {downlink_mbps = 10, uplink_mbps = 10, rtt_ms = 10}
link_classes.slow = {downlink_mbps = 0.45, uplink_mbps = 0.45, rtt_ms = 10, buffer_ms = 200}
node_groups = [{name = "origin", role = "origin", count = 2}, {name = "faulty", role = "router", count = 1},
               {name = "intact", role = "router", count = 1, cache_mib = 2}]
links = [{downstream = "faulty", upstream = "origin", link_class = "fast"},
         {downstream = "intact", upstream = "origin", link_class = "slow"}]
content = [{name = "patch", size_bytes = 1_500_000}]
client_groups = [{name = "console", count = 1, content = "patch", interfaces = [
  {link_class = "fast", router_group = "faulty"}, {link_class = "fast", router_group = "intact"}]}]
faults = [{at_s = 0, action = "corrupt_payload", group = "faulty", probability = 1}])";
  const Observation observation = observe_fault_scenario(parse_scenario(text).value(), {});
  EXPECT_EQ(observation.record.clients[0].outcome, Outcome::kSuccess);
  EXPECT_LT(observation.record.clients[0].end_s, 60);  // The slow link needs 28 s.
}

}  // namespace
}  // namespace rankcast::testbed
