// Fetches of 100 kB through a cold router, with 10% loss in bursts of 8 packets on both hops.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

double measure_small_fetch_s(uint64_t seed, std::string_view loss) {
  const SimulatedRun run = simulate_text(fmt::format(R"(schema_version = 1
seed = {0}
content = [{{name = "patch", size_bytes = 100000}}]
node_groups = [{{name = "origin", role = "origin", count = 2}}, {{name = "edge", role = "router", count = 1}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2}}]
client_groups = [{{name = "console", content = "patch", count = 1, interfaces = [{{router_group = "edge", link_class = "access"}}]}}]
[link_classes]
backbone = {{downlink_mbps = 400, uplink_mbps = 400, rtt_ms = 20, buffer_ms = 20{1}}}
access = {{downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 40, buffer_ms = 40{1}}}
)",
                                                     seed, loss),
                                         {.drain_time = {}, .payload_mode = PayloadMode::kOmitted});
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0) << "seed " << seed;
  return run.get_metric("completion_time_s");
}

TEST(SmallFetchTest, AtMostOneOf240FetchesTakesTwiceAsLongInLossBursts) {
  spdlog::set_level(spdlog::level::err);
  const double loss_free_s = measure_small_fetch_s(1, "");
  int slow_count = 0;
  for (uint64_t seed = 1; seed <= 240; ++seed) {
    const double time_s =
        measure_small_fetch_s(seed, R"(, loss_model = "gilbert", loss_rate = 0.1, mean_burst_packets = 8)");
    slow_count += time_s > 2 * loss_free_s ? 1 : 0;
  }
  EXPECT_LE(slow_count, 1);
}

}  // namespace
}  // namespace rankcast::testbed
