// Whole fetches of a crowd at a full port.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/simulator/seeded_run.hpp"

namespace rankcast::testbed {
namespace {

struct CrowdKeys {
  std::string_view run;
  std::string_view content;
  std::string_view faults;
  std::string_view expected_result = "success";
  int router_count = 1;
  PayloadMode payload_mode = PayloadMode::kOmitted;
};

/// 16 consoles offer 8 times the rate of one port. With equal shares, all finish after about 35 s.
SimulatedRun simulate_crowd(const CrowdKeys& keys) {
  return simulate_text(fmt::format(R"(schema_version = 1
seed = {0}
run = {{{1}}}
node_groups = [{{name = "origin", role = "origin", count = 1}},
               {{name = "edge", role = "router", count = {5}, region_count = 1, egress_link_class = "port"}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = 5_000_000{2}}}]
faults = [{3}]
[[client_groups]]
name = "console"
content = "patch"
count = 16
arrival = {{end_s = 1}}
expected_result = "{4}"
interfaces = [{{router_group = "edge", router_count = {5}, link_class = "access"}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
port = {{downlink_mbps = {6}, uplink_mbps = 100, rtt_ms = 1, buffer_ms = 50}}
access = {{downlink_mbps = 10, uplink_mbps = 10, rtt_ms = [10, 50], loss_rate = 0.02}}
)",
                                   get_test_seed(), keys.run, keys.content, keys.faults, keys.expected_result,
                                   keys.router_count, 20 / keys.router_count),
                       {.payload_mode = keys.payload_mode});
}

double get_mean_time_s(const SimulatedRun& run) {
  return run.get_metric("completion_time_s", Statistic::kMean);
}

SEEDED_TEST(OrderedServiceTest, WaitIsQuietAndOutlastsTheTimeout) {
  const SimulatedRun run = simulate_crowd({.run = "unavailable_timeout_s = 3"});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(get_mean_time_s(run), 25);
  EXPECT_LT(run.get_metric("fair_stretch"), 1.15);
  // An exchange has less than 200 IP bytes, so a waiting console stays below 500 B/s.
  const ClientRecord last = std::ranges::max(run.record.clients, {}, &ClientRecord::end_s);
  const auto counts = std::span(last.packets_per_second).subspan(10, 10);
  EXPECT_LE(std::accumulate(counts.begin(), counts.end(), 0U), 25);
}

SEEDED_TEST(OrderedServiceTest, EqualServiceFinishesAllTogether) {
  const SimulatedRun run = simulate_crowd({.run = R"(service = "equal")"});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_GT(get_mean_time_s(run), 32);
}

SEEDED_TEST(OrderedServiceTest, OrdersTrees) {
  const SimulatedRun run = simulate_crowd({.content = R"(, format = "tree")"});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(get_mean_time_s(run), 27);
}

SEEDED_TEST(OrderedServiceTest, OrdersOnAHostThatStalls) {
  // The router pauses for 14% of the time. Without its StallFilter, the mean is about 29 s.
  std::string faults;
  for (int index = 0; index < 40; ++index) {
    faults += fmt::format(R"({{action = "pause", group = "edge", at_s = {}, duration_s = {}}},)",
                          (1.1 * index) + (0.3 * (index % 3)), 0.06 * (1 + (index % 4)));
  }
  const SimulatedRun run = simulate_crowd({.faults = faults});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(get_mean_time_s(run), 27.5);
}

SEEDED_TEST(OrderedServiceTest, ConsolesBesideTcpOnPrivateLinksDoNotWait) {
  // Each console can use less than half of its link. If it declares the whole link, the port seems full.
  const SimulatedRun run = simulate_text(fmt::format(R"(schema_version = 1
seed = {}
node_groups = [{{name = "origin", role = "origin", count = 1}}, {{name = "edge", role = "router", count = 1}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = 120_000_000}}]
[[client_groups]]
name = "console"
content = "patch"
count = 4
arrival = {{end_s = 2}}
interfaces = [{{router_group = "edge", link_class = "home"}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
[link_classes.home]
downlink_mbps = 40
uplink_mbps = 10
rtt_ms = 30
buffer_ms = 60
tcp_flow_count = 1
tcp_algorithm = "bbr"
)",
                                                     get_test_seed()),
                                         {.payload_mode = PayloadMode::kOmitted});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(run.get_metric("fair_stretch"), 1.5);
}

SEEDED_TEST(OrderedServiceTest, WaitingConsolesNoticeADeadRouter) {
  const SimulatedRun run = simulate_crowd({.run = "unavailable_timeout_s = 5",
                                           .faults = R"({action = "crash", group = "edge", at_s = 12})",
                                           .expected_result = "success_or_unavailable"});
  ASSERT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  // The timeout starts when the router is silent, at most 3 s after the crash.
  ASSERT_LT(std::ranges::max(run.record.clients, {}, &ClientRecord::end_s).end_s, 20);
}

SEEDED_TEST(OrderedServiceTest, WaitingConsolesLeaveADeadRouter) {
  const SimulatedRun run = simulate_crowd(
      {.faults = R"({action = "crash", group = "edge", indices = [0], at_s = 12})", .router_count = 2});
  assert_fetches_succeed(run, "fair_stretch");
  EXPECT_LT(run.get_metric("fair_stretch"), 1.25);
}

SEEDED_TEST(OrderedServiceTest, WaitOutlastsTheTimeoutBesideACorruptingRouter) {
  const SimulatedRun run = simulate_crowd(
      {.run = "unavailable_timeout_s = 8",
       .faults = R"({action = "corrupt_payload", group = "edge", indices = [0], probability = 1, at_s = 5})",
       .router_count = 2,
       .payload_mode = PayloadMode::kIncluded});
  assert_fetches_succeed(run, "fair_stretch");
}

}  // namespace
}  // namespace rankcast::testbed
