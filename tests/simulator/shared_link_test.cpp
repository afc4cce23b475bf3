// The scenario keys for contention. These tests hold for any congestion controller.
#include <gmock/gmock.h>

#include "testbed/report/report.hpp"
#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

/// Each field is inserted into an inline table or array. Every client samples the first edge router.
struct ContentionText {
  std::string interface_keys = "link_class = 'fast'";
  std::string edge_keys = "egress_link_class = 'slow'";
  std::string content_keys = "size_bytes = 1_000_000";
  size_t client_count = 4;
  std::string faults;
};

SimulatedRun simulate_contention(const ContentionText& text, size_t thread_count = 1) {
  return simulate_text(fmt::format(R"(schema_version = 1
node_groups = [{{name = "origin", role = "origin", count = 1}}, {{name = "core", role = "router", count = 1}},
               {{name = "edge", role = "router", count = 2, {}}}, {{name = "cold", role = "router", count = 1}}]
links = [{{downstream = "core", upstream = "origin", link_class = "fast"}},
         {{downstream = "edge", upstream = "core", link_class = "fast"}},
         {{downstream = "cold", upstream = "core", link_class = "fast"}}]
content = [{{name = "patch", {}}}]
client_groups = [
  {{name = "console", content = "patch", count = {}, interfaces = [{{router_group = "edge", zipf_exponent = 100, {}}}]}},
  {{name = "other", content = "patch", count = 1, interfaces = [{{router_group = "cold", link_class = "fast"}}]}}]
criteria = [{{metric = "send_amplification", groups = ["console"], min = 1.04}},
            {{metric = "completion_time_s", groups = ["console"], max = 60}}]
{}
[link_classes]
fast = {{downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 10}}
slow = {{downlink_mbps = 8, uplink_mbps = 8, rtt_ms = 0}}
busy = {{downlink_mbps = 8, uplink_mbps = 8, rtt_ms = 0, queue = "fq_codel", tcp_flow_count = 4}}
stopping = {{downlink_mbps = 8, uplink_mbps = 8, rtt_ms = 0, queue = "fq_codel", tcp_flow_count = 36, tcp_start_s = 1, tcp_on_s = 3}}
home = {{downlink_mbps = 4, uplink_mbps = 4, rtt_ms = 4, queue = "fq_codel", ecn = true, nat = true, loss_rate = 0.1}}
)",
                                   text.edge_keys, text.content_keys, text.client_count, text.interface_keys,
                                   text.faults.empty() ? "" : "faults = [" + text.faults + "]"),
                       {.payload_mode = PayloadMode::kOmitted, .thread_count = thread_count});
}

double get_slowest_console_s(const SimulatedRun& run) { return run.evaluation.criteria[1].value.value_or(0); }

TEST(SharedLinkTest, AnEgressLinkLimitsAllClientsTogether) {
  const SimulatedRun run = simulate_contention({});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_GT(get_slowest_console_s(run), 4 * 1.04);
  EXPECT_NEAR(run.evaluation.fair_schedule.fair_times_s[0], 4, 1e-6);
  EXPECT_THAT(run.get_metric("link_utilization"), testing::AllOf(testing::Gt(0.5), testing::Lt(1.001)));
  EXPECT_GT(run.record.clients[0].queue_delay_p95_ms, 1);
  const SharedLinkRecord& link = run.record.shared_links[0];
  EXPECT_THAT(run.evaluation.get_sorted_samples("congestion_drop_ratio"),
              testing::ElementsAre(static_cast<double>(link.packets_dropped) /
                                   static_cast<double>(link.packets_offered)));
}

TEST(SharedLinkTest, TcpFlowsTakeTheirPartOfALink) {
  const SimulatedRun run =
      simulate_contention({.edge_keys = "egress_link_class = 'busy', clock_offset_ms = [-5000, 5000]"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_NEAR(run.evaluation.fair_schedule.fair_times_s[0], 8, 1e-6);
  EXPECT_GT(get_slowest_console_s(run), 7);
  EXPECT_THAT(run.get_metric("link_utilization"), testing::AllOf(testing::Gt(0.7), testing::Lt(1.001)));
}

TEST(SharedLinkTest, TcpFlowsSendOnlyBetweenTheirStartAndTheirStop) {
  const SimulatedRun run = simulate_contention({.edge_keys = "egress_link_class = 'stopping'"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  const SharedLinkRecord& link = run.record.shared_links[0];
  ASSERT_EQ(link.first_interval_index, 0);
  ASSERT_GT(link.tcp_flow_bytes.size(), 10);
  for (size_t index = 0; index < link.tcp_flow_bytes.size(); ++index) {
    if (index == 8) continue;  // The queue drains.
    EXPECT_EQ(link.tcp_flow_bytes[index] > 0, index >= 2 && index < 8) << index;
  }
}

TEST(SharedLinkTest, AnEgressLimitLimitsAllClientsTogether) {
  const SimulatedRun run = simulate_contention({.edge_keys = "egress_limit_mbps = 8"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_THAT(get_slowest_console_s(run), testing::AllOf(testing::Gt(4), testing::Lt(6)));
}

TEST(SharedLinkTest, AddedLossAppliesToEachKindOfLinkUntilItIsReverted) {
  for (const char* edge_keys : {"cache_mib = 64", "egress_link_class = 'fast'"}) {
    const auto get_amplification = [&](double duration_s) {
      const SimulatedRun run = simulate_contention(
          {.interface_keys = "link_class = 'slow'",
           .edge_keys = edge_keys,
           .faults =
               fmt::format("{{at_s = 0, action = 'add_loss', group = 'console', direction = 'downlink', "
                           "probability = 0.1, duration_s = {}}}",
                           duration_s)});
      EXPECT_TRUE(run.has_passed()) << run.summary;
      return run.evaluation.criteria[0].value.value_or(0);
    };
    EXPECT_GT(get_amplification(100), 1.04 / 0.9) << edge_keys;
    EXPECT_LT(get_amplification(0.001), 1.04 / 0.9) << edge_keys;
  }
}

constexpr std::string_view kTwoEdgeText = R"(schema_version = 1
link_classes.fast = {{downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 10}}
link_classes.slow = {{downlink_mbps = 8, uplink_mbps = 8, rtt_ms = 0}}
node_groups = [{{name = "origin", role = "origin", count = 1, egress_link_class = "slow"}},
               {{name = "edge", role = "router", count = 2, region_count = 2, {}}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "fast", egress = true}}]
content = [{{name = "patch", size_bytes = 4_000_000}}]
criteria = [{{metric = "completion_time_s", groups = ["first"], max = 60}},
            {{metric = "completion_time_s", groups = ["second"], max = 60}}]
[[client_groups]]
name = "first"
content = "patch"
count = 2
regions = [0, 1]
interfaces = [{{router_group = "edge", link_class = "fast"}}]
[[client_groups]]
name = "second"
content = "patch"
count = 1
arrival = {{start_s = 20}}
interfaces = [{{router_group = "edge", link_class = "fast"}}]
)";

TEST(SharedLinkTest, LinksBetweenNodesShareTheEgressLinkOfTheUpstreamNode) {
  const SimulatedRun run = simulate_text(fmt::format(kTwoEdgeText, "cache_mib = 64"), {});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_THAT(run.evaluation.criteria[0].value.value_or(0), testing::AllOf(testing::Gt(8), testing::Lt(12)));
}

TEST(SharedLinkTest, ADiskTierSparesTheUplinkOfASmallCache) {
  const auto get_second_time_s = [](std::string_view edge_keys) {
    const SimulatedRun run = simulate_text(fmt::format(kTwoEdgeText, edge_keys), {});
    EXPECT_TRUE(run.has_passed()) << run.summary;
    return run.evaluation.criteria[1].value.value_or(0);
  };
  EXPECT_GT(get_second_time_s("cache_mib = 2"), 2);
  EXPECT_LT(get_second_time_s("cache_mib = 2, disk_cache_mib = 16"), 1);
}

TEST(SharedLinkTest, TheHtmlReportChartsCompletionsAndEachClassOfSharedLinks) {
  const SimulatedRun run = simulate_contention(
      {.interface_keys = "link_class = 'fast', shared_link_class = 'home', clients_per_shared_link = 3"});
  using testing::HasSubstr;
  EXPECT_THAT(format_html_report(run.scenario, run.record, run.evaluation),
              testing::AllOf(HasSubstr("Completed consoles"), HasSubstr("slow&#34; (2)"),
                             HasSubstr("home&#34; (2)"), testing::Not(HasSubstr("nan"))));
}

TEST(SharedLinkTest, HouseholdsFetchThroughOneAddressAndLostPacketsCountAsSent) {
  const SimulatedRun run = simulate_contention(
      {.interface_keys = "link_class = 'fast', shared_link_class = 'home', clients_per_shared_link = 3"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_EQ(run.record.shared_links.size(), 4);
  EXPECT_GT(get_slowest_console_s(run), 6 / 0.9);
  EXPECT_GT(run.evaluation.criteria[0].value, 1.13);
}

TEST(SharedLinkTest, TheThreadCountDoesNotChangeTheTrace) {
  const ContentionText text{
      .interface_keys =
          "link_class = 'fast', shared_link_class = 'home', clients_per_shared_link = 2, router_count = 2",
      .edge_keys = "egress_link_class = 'fast'",
      .content_keys = "size_bytes = 30_000",
      .client_count = 200,
      .faults = "{at_s = 0.2, action = 'crash', group = 'edge', indices = [0]}"};
  EXPECT_EQ(simulate_contention(text, 3).summary, simulate_contention(text).summary);
}

TEST(SharedLinkTest, AnAlternateRouterUsesTheSameAccessLink) {
  const SimulatedRun run =
      simulate_contention({.interface_keys = "link_class = 'slow', router_count = 2",
                           .edge_keys = "egress_link_class = 'fast'",
                           .faults = "{at_s = 0, action = 'partition', group = 'edge', indices = [0]}"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_EQ(run.record.shared_links[0].packets_offered, 0);
  EXPECT_GT(run.record.shared_links[1].packets_offered, 3000);
  EXPECT_GT(run.record.clients[0].end_s, 1.04);
  EXPECT_DOUBLE_EQ(run.evaluation.ideal_fetches[0].ideal_time_s, 1);
}

TEST(SharedLinkTest, ARateFaultSlowsEachKindOfLinkUntilItIsReverted) {
  for (const char* target :
       {"group = 'edge', egress = true", "group = 'console'", "group = 'core', interface_index = 0"}) {
    const SimulatedRun run = simulate_contention(
        {.edge_keys = "egress_link_class = 'fast'",
         .client_count = 1,
         .faults = fmt::format(
             "{{at_s = 0, duration_s = 3, action = 'set_rate', rate_multiplier = 0.01, {}}}", target)});
    EXPECT_THAT(get_slowest_console_s(run), testing::AllOf(testing::Gt(3), testing::Lt(8))) << target;
  }
}

TEST(SharedLinkTest, OnlyWarmGroupsHoldTheContentAtTimeZero) {
  const SimulatedRun run =
      simulate_contention({.content_keys = "size_bytes = 1_000_000, count = 3, warm_groups = ['edge']"});
  ASSERT_TRUE(run.has_passed()) << run.summary;
  EXPECT_GT(run.record.nodes[1].bytes_received_from_other_groups, 1'000'000);
  EXPECT_THAT(run.evaluation.get_sorted_samples("group_ingress_amplification"),
              testing::ElementsAre(testing::Lt(0.05), testing::Gt(0.33), testing::Gt(0.33)));
}

TEST(SharedLinkTest, AnInvalidKeyIsNamed) {
  const std::vector<std::pair<ContentionText, std::string>> cases{
      {{.interface_keys = "link_class = 'fast', shared_link_class = 'home'"}, "clients_per_shared_link"},
      {{.interface_keys = "link_class = 'fast', router_count = 0"}, "router_count"},
      {{.edge_keys = "egress_link_class = 'missing'"}, "egress_link_class"},
      {{.edge_keys = "cache_mib = 1", .content_keys = "size_bytes = 1_048_576, warm_groups = ['edge']"},
       "cache_mib"},
      {{.content_keys = "size_bytes = 1, warm_groups = ['origin']"}, "warm_groups"},
      {{.faults = "{at_s = 0, action = 'set_rate', group = 'core', egress = true, rate_multiplier = 2}"},
       "egress_link_class"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { simulate_contention(entry.first); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace rankcast::testbed
