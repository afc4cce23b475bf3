#include "testbed/harness/thread_counts.hpp"

#include <gtest/gtest.h>

namespace rankcast::testbed {
namespace {

/// 3,000 clients of one router. Each fetch takes 8 s.
Scenario make_slow_client_scenario(int arrival_end_s) {
  return parse_scenario(fmt::format(R"(schema_version = 1
run = {{cores = 8}}
link_classes.access = {{downlink_mbps = 1, uplink_mbps = 1, rtt_ms = 20}}
node_groups = [{{name = "edge", role = "router", count = 1}}, {{name = "origin", role = "origin", count = 1}}]
content = [{{name = "patch", size_bytes = 1_000_000}}]
client_groups = [{{name = "console", content = "patch", count = 3000, arrival.end_s = {}, interfaces = [
  {{link_class = "access", router_group = "edge"}}]}}])",
                                    arrival_end_s))
      .value();
}

TEST(ThreadCountsTest, SimultaneousSlowClientsRaiseTheThreadCounts) {
  const Scenario scenario = make_slow_client_scenario(1);
  EXPECT_GT(choose_emulator_thread_count(scenario, 32), scenario.run.cores);
  EXPECT_EQ(choose_emulator_thread_count(scenario, 2), 2);
  EXPECT_EQ(choose_router_thread_count(scenario, scenario.hosts[0]), 3);
}

TEST(ThreadCountsTest, ConsecutiveClientsDoNotRaiseTheThreadCounts) {
  const Scenario scenario = make_slow_client_scenario(500);
  EXPECT_EQ(choose_emulator_thread_count(scenario, 32), scenario.run.cores);
  EXPECT_EQ(choose_router_thread_count(scenario, scenario.hosts[0]), 1);
}

}  // namespace
}  // namespace rankcast::testbed
