#include "testbed/simulator/simulation.hpp"

#include <gmock/gmock.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

/// Each field is inserted into an inline table or array. Without faults, a fetch takes about 2.3 s.
struct ScenarioText {
  std::string faults;
  std::string client_keys = "count = 1";
  std::string content_keys = "size_bytes = 2_000_000";
};

SimulatedRun simulate_release(const ScenarioText& text, SimulationOptions options = {}) {
  return simulate_text(fmt::format(R"(schema_version = 1
run = {{timeout_s = 30, unavailable_timeout_s = 5}}
link_classes.backbone = {{downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 10}}
link_classes.access = {{downlink_mbps = 8, uplink_mbps = 8, rtt_ms = 20, loss_rate = 0.02, nat = true}}
node_groups = [{{name = "origin", role = "origin", count = 2}}, {{name = "edge", role = "router", count = 1}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2}}]
content = [{{name = "patch", {}}}]
client_groups = [{{name = "console", content = "patch", {}, interfaces = [
  {{link_class = "access", router_group = "edge"}}]}}]
faults = [{}])",
                                   text.content_keys, text.client_keys, text.faults),
                       std::move(options));
}

ClientRecord simulate_fetch(const ScenarioText& text) { return simulate_release(text).record.clients.at(0); }

TEST(SimulationTest, OneSeedGivesOneTraceWithAnyThreadCount) {
  const ScenarioText text{.faults = "{at_s = 0.2, action = 'crash', group = 'edge', duration_s = 0.1}",
                          .client_keys = "count = 40",
                          .content_keys = "size_bytes = 400_000"};
  SimulatedRun run = simulate_release(text);
  ASSERT_THAT(run.summary, HasSubstr("Trace hash"));
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0);
  EXPECT_EQ(simulate_release(text, {.thread_count = 3}).summary, run.summary);
  ++run.scenario.seed;
  EXPECT_NE(simulate_scenario(run.scenario)->notes, run.record.notes);
}

TEST(SimulationTest, TheSeriesHasTheBytesOfTheOrigins) {
  const SimulatedRun run = simulate_release({});
  double expected_bytes = 0;
  for (const NodeRecord& node : run.record.nodes) {
    if (run.scenario.hosts[node.node_index].role == HostRole::kOrigin)
      expected_bytes += static_cast<double>(node.bytes_sent);
  }
  for (const double byte_count : run.record.series.get_values(Series::kOriginBytesSent))
    expected_bytes -= byte_count;
  EXPECT_EQ(expected_bytes, 0);
  EXPECT_THAT(run.summary, HasSubstr("origins' bytes sent"));
}

TEST(SimulationTest, ParallelDistributionToManyHostsKeepsTheTrace) {
  const ScenarioText text{.client_keys = "count = 300", .content_keys = "size_bytes = 20_000"};
  EXPECT_EQ(simulate_release(text, {.thread_count = 3}).summary, simulate_release(text).summary);
}

TEST(SimulationTest, OmittingThePayloadKeepsTimesAndByteCounts) {
  const SimulatedRun included = simulate_release({});
  const SimulatedRun omitted = simulate_release({}, {.payload_mode = PayloadMode::kOmitted});
  EXPECT_THAT(included.summary, Not(HasSubstr("omitted")));
  EXPECT_THAT(omitted.summary, HasSubstr("Payload bytes were omitted"));
  EXPECT_NEAR(omitted.get_metric("completion_time_s"), included.get_metric("completion_time_s"), 0.1);
  EXPECT_NEAR(omitted.get_metric("receive_amplification"), included.get_metric("receive_amplification"),
              0.01);
}

TEST(SimulationTest, ALargeRunOmitsThePayloadAndEndsAtItsTimeout) {
  const RunRecord record = simulate_release({.content_keys = "size_bytes = 6_000_000_000"}).record;
  EXPECT_THAT(record.notes, Contains(HasSubstr("Payload bytes were omitted")));
  EXPECT_EQ(record.clients[0].outcome, Outcome::kUnfinished);
  EXPECT_EQ(record.end_s, 30);
}

class OutageTest : public testing::TestWithParam<const char*> {};

TEST_P(OutageTest, DelaysAFetchUntilItIsReverted) {
  const ClientRecord client = simulate_fetch({fmt::format("{{at_s = 0.5, duration_s = 3, {}}}", GetParam())});
  EXPECT_EQ(client.outcome, Outcome::kSuccess) << client.error_message;
  EXPECT_NEAR(client.end_s, 5.3, 1);
}

TEST(SimulationTest, OverlappingFaultsEndWithTheLastOne) {
  for (const char* action : {"crash", "pause", "partition"}) {
    const ClientRecord client =
        simulate_fetch({fmt::format("{{at_s = 1, action = '{0}', group = 'edge', duration_s = 1}},"
                                    "{{at_s = 1.5, action = '{0}', group = 'edge', duration_s = 2.5}}",
                                    action)});
    EXPECT_EQ(client.outcome, Outcome::kSuccess) << action;
    EXPECT_GT(client.end_s, 5) << action;
  }
}

TEST_P(OutageTest, FailsAFetchIfItIsPermanent) {
  const ClientRecord client =
      simulate_fetch({fmt::format("{{at_s = 0.5, {}}}", GetParam()), "count = 1, output = 'file'"});
  EXPECT_EQ(client.outcome, Outcome::kUnavailable);
  EXPECT_FALSE(client.has_partial_output);
}

INSTANTIATE_TEST_SUITE_P(
    Actions, OutageTest,
    testing::Values("action = 'crash', group = 'edge'", "action = 'power_loss', group = 'origin'",
                    "action = 'pause', group = 'edge'",
                    "action = 'partition', group = 'origin', direction = 'outbound'",
                    "action = 'link_down', group = 'console', interface_index = 0, direction = 'uplink'",
                    "action = 'set_mtu', group = 'console', interface_index = 0, mtu_bytes = 500"));

TEST(SimulationTest, StartRestartsAFileClientThatThenResumes) {
  const SimulatedRun run = simulate_release(
      {"{at_s = 1.8, action = 'crash', group = 'console'}, {at_s = 4, action = 'start', group = 'console'}",
       "count = 1, output = 'file'"});
  EXPECT_NEAR(run.get_metric("completion_time_s"), 5, 0.8);
  EXPECT_LT(run.get_metric("receive_amplification"), 1.4);
}

TEST(SimulationTest, CancelEndsAFetch) {
  const ClientRecord client = simulate_fetch({"{at_s = 1, action = 'cancel', group = 'console'}"});
  EXPECT_EQ(client.outcome, Outcome::kCancelled);
  EXPECT_NEAR(client.end_s, 1, 0.1);
}

TEST(SimulationTest, NatRebindingOnAnUpstreamLinkKeepsTheRouterAddressOnOtherLinks) {
  const ClientRecord client =
      simulate_fetch({"{at_s = 1, action = 'nat_rebind', group = 'edge', interface_index = 0}"});
  EXPECT_EQ(client.outcome, Outcome::kSuccess) << client.error_message;
}

TEST(SimulationTest, ConsecutiveOutagesHaveOneRecovery) {
  const ClientRecord client =
      simulate_fetch({"{at_s = 1, action = 'crash', group = 'edge', duration_s = 1},"
                      "{at_s = 2, action = 'partition', group = 'edge', duration_s = 1}"});
  EXPECT_THAT(client.interfaces[0].recoveries,
              testing::ElementsAre(testing::Field(&RecoveryRecord::restore_s, 3)));
}

TEST(SimulationTest, AFetchContinuesAfterNatRebinding) {
  const SimulatedRun run =
      simulate_release({"{at_s = 1, action = 'nat_rebind', group = 'console', interface_index = 0}"});
  EXPECT_LT(run.get_metric("completion_time_s"), 3);
  EXPECT_NE(run.record.notes, simulate_release({}).record.notes);
}

TEST(SimulationTest, ARouterThatCorruptsEverySliceMakesTheFetchUnavailable) {
  const ClientRecord client =
      simulate_fetch({"{at_s = 0, action = 'corrupt_payload', group = 'edge', probability = 1}"});
  EXPECT_EQ(client.outcome, Outcome::kUnavailable);
  EXPECT_FALSE(client.has_corrupt_output);
}

TEST(SimulationTest, AFaultThatNeedsThePayloadRefusesToOmitIt) {
  EXPECT_THROW(simulate_release({"{at_s = 0, action = 'corrupt_payload', group = 'edge', probability = 1}"},
                                {.payload_mode = PayloadMode::kOmitted}),
               std::runtime_error);
}

TEST(SimulationTest, CorruptStorageIsRepairedFromTheOtherOrigin) {
  const RunRecord record = simulate_release({"{at_s = 0, action = 'corrupt_storage', group = 'origin', "
                                             "indices = [0], content = 'patch', byte_count = 99}"})
                               .record;
  EXPECT_EQ(record.clients[0].outcome, Outcome::kSuccess);
  EXPECT_THAT(record.nodes[0].counters, Contains(testing::Key("rankcast_origin_repairs_total")));
}

TEST(SimulationTest, ClientsRefuseUntrustedContent) {
  const ClientRecord client =
      simulate_fetch({.content_keys = "size_bytes = 1000, signing_key = 'untrusted'"});
  EXPECT_EQ(client.outcome, Outcome::kError);
  EXPECT_THAT(client.error_message, HasSubstr("trust"));
}

TEST(SimulationTest, APublishSurvivesAPowerLossAtItsAcknowledgement) {
  const RunRecord record =
      simulate_release({"{after_publish = 'patch', action = 'power_loss', group = 'origin'}, {at_s = 5, "
                        "action = 'start', group = 'origin', indices = [1]}",
                        "count = 1, arrival = {start_s = 3}", "size_bytes = 500_000, publish_at_s = 1"})
          .record;
  EXPECT_EQ(record.publishes.at(0).outcome, Outcome::kSuccess);
  EXPECT_EQ(record.clients[0].outcome, Outcome::kSuccess);
  EXPECT_GT(record.clients[0].end_s, 5);
}

TEST(SimulationTest, APartitionSeparatesAnOriginFromThePublisher) {
  const RunRecord record =
      simulate_release({"{at_s = 0, action = 'partition', group = 'origin', indices = [0]}",
                        "count = 1, arrival = {start_s = 3}",
                        "size_bytes = 500_000, publish_at_s = 1, publish_timeout_s = 2"})
          .record;
  EXPECT_EQ(record.publishes.at(0).outcome, Outcome::kUnavailable);
  EXPECT_EQ(record.clients[0].outcome, Outcome::kUnavailable);
}

}  // namespace
}  // namespace rankcast::testbed
