#include "testbed/report/ideal_time.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "testbed/report/flow_network.hpp"
#include "tests/report/test_scenario.hpp"

namespace rankcast::testbed {
namespace {

double compute_ideal_time(const Scenario& scenario) {
  return compute_ideal_fetches(scenario, make_test_record(scenario)).front().ideal_time_s;
}

TEST(IdealTime, AddsAccessLinksAfterCrossTrafficAndLoss) {
  EXPECT_DOUBLE_EQ(compute_ideal_time(make_test_scenario()), 5);
}

TEST(IdealTime, CountsASharedBottleneckOnce) {
  EXPECT_DOUBLE_EQ(compute_ideal_time(make_test_scenario("", 6.25)), 8);
}

TEST(IdealTime, ExcludesTheDurationOfEachOutage) {
  for (const char* action : {"crash", "pause", "partition"}) {
    for (const char* group : {"origin", "core", "edge", "console"}) {
      EXPECT_DOUBLE_EQ(compute_ideal_time(make_test_scenario(make_fault(action, group, 2, "duration_s = 3"))),
                       8)
          << action << " " << group;
    }
  }
  EXPECT_DOUBLE_EQ(compute_ideal_time(make_test_scenario(
                       make_fault("corrupt_payload", "core", 2, "duration_s = 3\nprobability = 0.1"))),
                   8);
  EXPECT_DOUBLE_EQ(
      compute_ideal_time(make_test_scenario(make_fault("crash", "core", 2) + make_fault("start", "core", 4))),
      7);
}

TEST(IdealTime, TreatsAOneWayOutageAsZeroCapacity) {
  const std::string fault =
      make_fault("link_down", "console", 0, "interface_index = 1\ndirection = 'uplink'");
  EXPECT_DOUBLE_EQ(compute_ideal_time(make_test_scenario(fault)), 10);
}

TEST(IdealTime, UsesOnlyOriginsThatHoldTheObject) {
  Scenario scenario = make_test_scenario("", 5);
  scenario.contents[0].origin_host_indices = {1};
  EXPECT_DOUBLE_EQ(compute_ideal_time(scenario), 20);
}

TEST(IdealTime, FollowsRateCycles) {
  Scenario scenario = make_test_scenario();
  // One access link has no capacity in even seconds: 20, 10, 20, 10, 20, 10 Mbit, then 10 more in 0.5 s.
  scenario.links.back().parameters.downlink.rate_cycle = {.multipliers = {0.2, 1}};
  EXPECT_DOUBLE_EQ(compute_ideal_time(scenario), 6.5);

  scenario = make_test_scenario();
  scenario.links[2].parameters.downlink.rate_cycle = {.multipliers = {0.01, 1}};
  EXPECT_DOUBLE_EQ(compute_ideal_time(scenario), 6.5);
}

TEST(IdealTime, StartsWithTheAcknowledgementOfATimedPublish) {
  Scenario scenario = make_test_scenario(make_fault("crash", "core", 0, "duration_s = 1"));
  scenario.contents[0].timed_publish.emplace();
  scenario.faults[0].after_publish_content_index = 0;
  RunRecord record = make_test_record(scenario);
  record.publishes.push_back({.outcome = Outcome::kSuccess, .end_s = 3});
  EXPECT_DOUBLE_EQ(compute_ideal_fetches(scenario, record).front().ideal_time_s, 8);
}

TEST(IdealTime, FindsTheLastLossOfAllPaths) {
  const Scenario scenario =
      make_test_scenario(make_fault("pause", "edge", 2, "duration_s = 1") + make_fault("crash", "origin", 4));
  RunRecord record = make_test_record(scenario);
  record.clients[0].outcome = Outcome::kUnavailable;
  const IdealFetch ideal = compute_ideal_fetches(scenario, record).front();
  EXPECT_EQ(ideal.ideal_time_s, kInfinity);
  EXPECT_EQ(ideal.last_path_loss_s, 4);
}

TEST(FaultState, RestoresAPathOnlyWhenItsLastOutageEnds) {
  const Scenario scenario = make_test_scenario(make_fault("pause", "edge", 2, "duration_s = 2") +
                                               make_fault("crash", "core", 3, "duration_s = 2"));
  FaultState state(scenario);
  std::vector<size_t> restored_counts;
  for (const FaultEvent& event : list_fault_events(scenario)) {
    state.apply_event(event);
    restored_counts.push_back(state.take_restored_links().size());
  }
  EXPECT_THAT(restored_counts, testing::ElementsAre(0, 0, 0, 2));
}

TEST(FlowNetwork, EqualsTheMinimumCutOfRandomGraphs) {
  constexpr size_t kVertexCount = 7;
  Random random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    FlowNetwork network(kVertexCount);
    network.add_source(0);
    // Bit v of (2 x index + 1) says whether vertex v is on the side of the source. The sink never is.
    std::vector<double> cut_capacities(size_t{1} << (kVertexCount - 1));
    const auto sample_arc = [&](size_t head_index) {
      const SinkArc arc{random.sample_below(kVertexCount), static_cast<double>(random.sample_below(10))};
      for (size_t index = 0; index < cut_capacities.size(); ++index) {
        const size_t side = (2 * index) + 1;
        if (((side >> arc.vertex_index) & 1) > ((side >> head_index) & 1))
          cut_capacities[index] += arc.capacity;
      }
      return arc;
    };
    for (size_t index = 0; index < 3 * kVertexCount; ++index) {
      const SinkArc arc = sample_arc(index % kVertexCount);
      network.add_arc(arc.vertex_index, index % kVertexCount, arc.capacity);
    }
    const std::vector sink_arcs{sample_arc(kVertexCount), sample_arc(kVertexCount), sample_arc(kVertexCount)};
    for (int query = 0; query < 2; ++query)
      ASSERT_EQ(network.compute_max_flow(sink_arcs), std::ranges::min(cut_capacities));
  }
}

}  // namespace
}  // namespace rankcast::testbed
