#include "testbed/emulator/placement.hpp"

#include <gtest/gtest.h>

#include "testbed/scenario/hop_planning.hpp"

namespace rankcast::testbed {
namespace {

TEST(PlacementTest, KeepsEachRegionWithItsClientsOnOneShard) {
  const Scenario scenario = parse_scenario(R"(schema_version = 1
link_classes.any = {downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 20}
node_groups = [{name = "edge", role = "router", count = 12, region_count = 4, egress_link_class = "any"},
               {name = "origin", role = "origin", count = 1}]
content = [{name = "patch", size_bytes = 1_000_000}]
[[client_groups]]
name = "console"
content = "patch"
count = 1200
[[client_groups.interfaces]]
link_class = "any"
router_group = "edge"
discovery = true
zipf_exponent = 1
shared_link_class = "any"
clients_per_shared_link = 5)")
                                .value();
  const HopPlan plan = plan_hops(scenario);
  for (const size_t shard_count : {2, 4, 6}) {
    const Placement placement = place_hosts(scenario, plan, shard_count, 3);
    // The regions are in descending order of load.
    for (size_t index = 0; index < 12; ++index) {
      EXPECT_EQ(placement.host_shard_indices[index],
                shard_count >= 4 ? index / 3 : placement.host_shard_indices[index - (index % 3)]);
    }
    if (shard_count == 4) {
      EXPECT_EQ(placement.host_shard_indices[12], 3);
    }
    for (size_t index = 13; index < scenario.hosts.size(); ++index) {
      const ScenarioLink& link = scenario.links[scenario.hosts[index].link_indices.front()];
      const size_t shard_index = placement.host_shard_indices[link.upstream_host_index];
      EXPECT_EQ(placement.host_shard_indices[index], shard_index);
      EXPECT_EQ(placement.hop_locations[link.shared_link_index.value()].shard_index, shard_index);
    }
  }
}

}  // namespace
}  // namespace rankcast::testbed
