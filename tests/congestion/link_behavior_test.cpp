// The congestion controller inside real faces, on modelled links.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "tests/congestion/flow_meter.hpp"
#include "tests/congestion/flows.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast::testbed {
namespace {

/// With 10% loss, a lower utilization would more than double the time of a fetch.
constexpr double kMinUtilizationWithLoss = 0.5 / 0.9;

/// One of two flows starves if it has less of the link.
constexpr double kStarvationShare = 0.1;

struct Path {
  int rate_mbps = 0;
  int rtt_ms = 0;
};

class LinkBehaviorTest : public testing::TestWithParam<Path> {
 protected:
  static LinkParameters make_link(double loss_rate = 0, double mean_burst_packets = 1) {
    return make_symmetric_link(GetParam().rate_mbps, GetParam().rtt_ms * 1ms, loss_rate, mean_burst_packets);
  }

  FaceFlow& add_flow(const LinkParameters& parameters, double clock_rate_error = 0) {
    return flow_.emplace(network_, parameters, make_congestion_controller, &sender_, clock_rate_error);
  }
  void start_flow(const LinkParameters& parameters) {
    add_flow(parameters);
    network_.run_for(3s);
  }
  FlowMeasurement measure_for(Duration duration, double min_utilization = kMinUtilizationWithLoss) {
    const FlowMeasurement result = measure_flow(network_, flow_->get_link(), duration);
    assert_for_every_seed(result.utilization > min_utilization,
                          fmt::format("utilization {} at {} s", result.utilization,
                                      to_seconds(network_.get_time().time_since_epoch())));
    return result;
  }

  void expect_recovery_within_two_seconds() {
    network_.run_for(2s);
    const double utilization = measure_for(1s, 0).utilization;
    EXPECT_GT(utilization, 0.9);
    if (utilization <= kMinUtilizationWithLoss)
      measure_for(2s);  // Every seed must recover in twice the time.
  }

  void expect_full_link_with_clock_error(double rate_error) {
    add_flow(make_link(0.03), rate_error);
    network_.run_for(3s);
    const FlowMeasurement result = measure_for(15s);
    EXPECT_GT(result.utilization, 0.97);
    EXPECT_LT(result.congestion_loss_rate, 0.02);
  }

  template <class Competitor>
  void expect_fair_share(Duration buffer) {
    LinkParameters parameters = make_link();
    parameters.downlink.buffer = buffer;
    std::optional<Competitor> competitor;
    if constexpr (std::is_same_v<Competitor, FaceFlow>) {
      competitor.emplace(network_, parameters, make_congestion_controller, &other_sender_);
    } else {
      competitor.emplace(network_, parameters);
    }
    const HostId late_host = add_flow(parameters).get_receiver_host();
    network_.set_hop_plan({.hops = {{parameters}}, .routes = {{0}, {0}}});
    network_.pause_node(late_host);
    network_.run_for(5s);
    network_.resume_node(late_host);
    const double share = measure_for(30s, kStarvationShare).utilization;
    ASSERT_LT(share, 1 - kStarvationShare);
    // Beside TCP, each side gets at least half of an equal share.
    EXPECT_NEAR(share, 0.49, (std::is_same_v<Competitor, FaceFlow> ? 0.19 : 0.24));
  }

  /// Starts the flow on a link that `flow_count` TCP flows fill, and waits until it has detected them.
  void start_flow_beside_tcp(LinkParameters parameters, TcpAlgorithm algorithm, size_t flow_count) {
    parameters.downlink.tcp_flows = {
        .count = flow_count, .algorithm = algorithm, .rtt = GetParam().rtt_ms * 1ms};
    add_flow(parameters);
    network_.set_hop_plan({.hops = {{parameters, get_test_seed()}}, .routes = {{0}}});
    network_.start_measurement();
    network_.run_for(8s);
  }

  Network network_{{.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted}};
  FaceSender sender_{network_, get_test_clock_offset()};
  FaceSender other_sender_{network_, get_test_clock_offset()};
  std::optional<FaceFlow> flow_;
};

SEEDED_TEST_P(LinkBehaviorTest, StartUpReachesCapacityWithinOneSecond) {
  add_flow(make_link(0.05));
  network_.run_for(1s);
  EXPECT_GT(measure_for(1s).utilization, 0.95);
}

SEEDED_TEST_P(LinkBehaviorTest, RandomLossDoesNotReduceTheRate) {
  start_flow(make_link(0.1));
  const FlowMeasurement result = measure_for(20s);
  EXPECT_GT(result.utilization, 0.98);
  EXPECT_LT(result.uplink_ratio, 0.01);
  EXPECT_NEAR(flow_->get_estimate().loss_rate, 0.1, 0.03);
}

SEEDED_TEST_P(LinkBehaviorTest, BurstLossDoesNotReduceTheRate) {
  start_flow(make_link(0.1, 8));
  EXPECT_GT(measure_for(30s).utilization, 0.93);
}

SEEDED_TEST_P(LinkBehaviorTest, HeavyLossDoesNotCollapseTheRate) {
  start_flow(make_link(0.3));
  EXPECT_GT(measure_for(20s).utilization, 1 / kMaxStretch);
}

SEEDED_TEST_P(LinkBehaviorTest, RecoversWhenHeavyLossEnds) {
  start_flow(make_link(0.03));
  network_.set_link_parameters(flow_->get_link(), make_link(0.3));
  network_.run_for(3s);
  network_.set_link_parameters(flow_->get_link(), make_link(0.03));
  expect_recovery_within_two_seconds();
}

SEEDED_TEST_P(LinkBehaviorTest, DeepBufferStaysNearlyEmpty) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.buffer = 500ms;
  start_flow(parameters);
  const FlowMeasurement result = measure_for(20s);
  EXPECT_GT(result.utilization, 0.98);
  EXPECT_LT(result.queue_delay_p95, 30ms);
}

SEEDED_TEST_P(LinkBehaviorTest, BacksOffAtAQueueOfEightPackets) {
  LinkParameters parameters = make_link();
  parameters.downlink.buffer = 0ms;
  start_flow(parameters);
  const FlowMeasurement result = measure_for(20s);
  EXPECT_GT(result.utilization, 0.95);
  EXPECT_LT(result.congestion_loss_rate, 0.02);
}

SEEDED_TEST_P(LinkBehaviorTest, BurstsThatExceedTheBufferAreNotLearnedAsRandomLoss) {
  LinkParameters parameters = make_link();
  parameters.downlink.buffer = 10ms;
  start_flow(parameters);
  EXPECT_LT(measure_for(10s).congestion_loss_rate, 0.02);
}

SEEDED_TEST_P(LinkBehaviorTest, BacksOffAtAPolicer) {
  LinkParameters parameters = make_link();
  parameters.downlink.policer_rate_bps = std::exchange(parameters.downlink.rate_bps, 1e9);
  start_flow(parameters);
  const FlowMeasurement result = measure_for(20s);
  EXPECT_GT(result.utilization, 0.95);
  EXPECT_LT(result.congestion_loss_rate, 0.1);
}

SEEDED_TEST_P(LinkBehaviorTest, JitterAndReorderingDoNotReduceTheRate) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.buffer = 200ms;
  parameters.downlink.jitter = 15ms;
  parameters.downlink.reorder_rate = 0.05;
  parameters.downlink.reorder_delay = 10ms;
  start_flow(parameters);
  EXPECT_GT(measure_for(10s).utilization, 0.95);
}

SEEDED_TEST_P(LinkBehaviorTest, LargeJitterIsNotAQueue) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.buffer = 200ms;
  parameters.downlink.jitter = parameters.uplink.jitter = 100ms;
  start_flow(parameters);
  EXPECT_GT(measure_for(20s).utilization, 1 / kMaxStretch);
}

SEEDED_TEST_P(LinkBehaviorTest, StallsOfTheReceiverAreNotAQueue) {
  start_flow(make_link(0.03));
  const HostId host = flow_->get_receiver_host();
  for (int index = 0; index < 100; ++index) {
    const TimePoint stall_time = network_.get_time() + (index * 97ms);
    network_.schedule_action(stall_time, [this, host] { network_.pause_node(host); });
    network_.schedule_action(stall_time + 15ms, [this, host] { network_.resume_node(host); });
  }
  EXPECT_GT(measure_for(10s).utilization, 0.98);
}

SEEDED_TEST_P(LinkBehaviorTest, QueueCoversStallsOfTheSender) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.buffer = 100ms;
  start_flow(parameters);
  const HostId host = sender_.get_host();
  for (int index = 0; index < 100; ++index) {
    const TimePoint stall_time = network_.get_time() + (index * 127ms);
    network_.schedule_action(stall_time, [this, host] { network_.pause_node(host); });
    network_.schedule_action(stall_time + 25ms, [this, host] { network_.resume_node(host); });
  }
  network_.run_for(2s);
  EXPECT_GT(measure_for(10s).utilization, 0.9);
}

SEEDED_TEST_P(LinkBehaviorTest, RiseOfRandomLossIsLearned) {
  start_flow(make_link());
  network_.run_for(10s);
  network_.set_link_parameters(flow_->get_link(), make_link(0.08));
  EXPECT_GT(measure_for(10s).utilization, 0.95);
}

SEEDED_TEST_P(LinkBehaviorTest, FollowsRateChanges) {
  start_flow(make_link(0.03));
  for (const double multiplier : {0.25, 1.0, 3.0, 0.5}) {
    LinkParameters parameters = make_link(0.03);
    parameters.downlink.rate_bps *= multiplier;
    network_.set_link_parameters(flow_->get_link(), parameters);
    expect_recovery_within_two_seconds();
    EXPECT_LT(measure_for(2s).congestion_loss_rate, 0.05) << "multiplier " << multiplier;
  }
}

SEEDED_TEST_P(LinkBehaviorTest, LongerRouteIsNotAQueue) {
  LinkParameters parameters = make_link(0.03);
  start_flow(parameters);
  parameters.downlink.delay += 40ms;
  network_.set_link_parameters(flow_->get_link(), parameters);
  expect_recovery_within_two_seconds();
}

SEEDED_TEST_P(LinkBehaviorTest, RouteChangeInAnyProbePhaseDoesNotCollapseTheRate) {
  LinkParameters longer_route = make_link(0.03);
  longer_route.downlink.delay += 40ms;
  start_flow(make_link(0.03));
  for (int index = 0; index < 16; ++index) {
    network_.set_link_parameters(flow_->get_link(), longer_route);
    ASSERT_GT(measure_for(4 * kProbePeriod).utilization, kMinUtilizationWithLoss) << "change " << index;
    network_.set_link_parameters(flow_->get_link(), make_link(0.03));
    network_.run_for(kProbePeriod * 33 / 16);
  }
}

SEEDED_TEST_P(LinkBehaviorTest, RecoversFromASlowdownWithMarks) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.queue = QueueKind::kCodel;
  parameters.downlink.has_ecn = true;
  start_flow(parameters);
  LinkParameters slow_link = parameters;
  slow_link.downlink.rate_bps *= 0.05;
  network_.set_link_parameters(flow_->get_link(), slow_link);
  network_.run_for(3s);
  network_.set_link_parameters(flow_->get_link(), parameters);
  network_.run_for(3s);
  expect_recovery_within_two_seconds();
}

SEEDED_TEST_P(LinkBehaviorTest, SlowerPolicersOfOtherFacesDoNotReduceTheRate) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.policer_rate_bps = std::exchange(parameters.downlink.rate_bps, 1e9);
  LinkParameters slower_link = parameters;
  slower_link.downlink.policer_rate_bps /= 8;
  std::deque<FaceFlow> other_flows;
  for (int index = 0; index < 6; ++index)
    other_flows.emplace_back(network_, slower_link, make_congestion_controller, &sender_);
  network_.run_for(3s);
  start_flow(parameters);
  EXPECT_GT(measure_for(10s).utilization, 0.95);
}

SEEDED_TEST_P(LinkBehaviorTest, ClockDriftIsNotAQueue) {
  LinkParameters parameters = make_link(0.03);
  start_flow(parameters);
  double utilization_sum = 0;
  for (int step = 0; step < 300; ++step) {
    parameters.downlink.delay += 100us;  // The one-way delay that a drift of 500 ppm adds in each step.
    network_.set_link_parameters(flow_->get_link(), parameters);
    utilization_sum += measure_flow(network_, flow_->get_link(), 200ms).utilization;
  }
  expect_rate(utilization_sum / 300, 0.97, 1);
}

SEEDED_TEST_P(LinkBehaviorTest, FillsTheLinkWithAClockOnePercentFast) {
  expect_full_link_with_clock_error(0.01);
}
SEEDED_TEST_P(LinkBehaviorTest, FillsTheLinkWithAClockTenPercentFast) {
  expect_full_link_with_clock_error(0.1);
}
SEEDED_TEST_P(LinkBehaviorTest, FillsTheLinkWithAClockTenPercentSlow) {
  expect_full_link_with_clock_error(-0.1);
}

SEEDED_TEST_P(LinkBehaviorTest, SlowClockDoesNotFillTheBuffer) {
  LinkParameters parameters = make_link(0.03);
  parameters.downlink.buffer = 500ms;
  add_flow(parameters, -0.005);
  EXPECT_LT(measure_for(20s).queue_delay_p95, 30ms);
}

SEEDED_TEST_P(LinkBehaviorTest, RecoversAfterAnOutage) {
  start_flow(make_link(0.03));
  network_.block_link(flow_->get_link());
  network_.run_for(3s);
  network_.unblock_link(flow_->get_link());
  expect_recovery_within_two_seconds();
}

SEEDED_TEST_P(LinkBehaviorTest, BacksOffWhileAllDataIsLost) {
  start_flow(make_link());
  LinkModel& downlink = network_.get_link_model(flow_->get_link(), Direction::kDownlink);
  downlink.set_mtu(600);
  network_.run_for(3s);
  const uint64_t initial_bytes = downlink.get_counters().bytes_sent;
  network_.run_for(1s);
  EXPECT_LT(downlink.get_counters().bytes_sent - initial_bytes, 150'000);
  downlink.set_mtu(1500);
  expect_recovery_within_two_seconds();
}

SEEDED_TEST_P(LinkBehaviorTest, SharesAShallowBufferWithCubic) {
  expect_fair_share<CubicFlow>(GetParam().rtt_ms * 1ms);
}
SEEDED_TEST_P(LinkBehaviorTest, SharesADeepBufferWithCubic) { expect_fair_share<CubicFlow>(200ms); }
SEEDED_TEST_P(LinkBehaviorTest, SharesAShallowBufferWithAnotherFace) {
  expect_fair_share<FaceFlow>(GetParam().rtt_ms * 1ms);
}
SEEDED_TEST_P(LinkBehaviorTest, SharesAQueueOfEightPacketsWithAnotherFace) {
  expect_fair_share<FaceFlow>(0ms);
}
SEEDED_TEST_P(LinkBehaviorTest, SharesADeepBufferWithAnotherFace) { expect_fair_share<FaceFlow>(200ms); }

SEEDED_TEST_P(LinkBehaviorTest, KeepsItsShareBesideBbr) {
  LinkParameters parameters = make_link(0.01);
  parameters.downlink.buffer *= 2;
  start_flow_beside_tcp(parameters, TcpAlgorithm::kBbr, 1);
  EXPECT_NEAR(measure_for(10s, 2 * kStarvationShare).utilization, 0.5, 0.15);
}

SEEDED_TEST_P(LinkBehaviorTest, KeepsItsShareBesideCubicDespiteJitter) {
  LinkParameters parameters = make_link();
  parameters.downlink.buffer = 200ms;
  parameters.downlink.jitter = 5ms;
  start_flow_beside_tcp(parameters, TcpAlgorithm::kCubic, 2);
  EXPECT_NEAR(measure_for(10s, kStarvationShare).utilization, 0.4, 0.17);
}

SEEDED_TEST_P(LinkBehaviorTest, BackgroundFlowFillsAnIdleLink) {
  start_flow(make_link(0.03));
  flow_->set_background(true);
  EXPECT_GT(measure_for(5s).utilization, 0.97);
}

SEEDED_TEST_P(LinkBehaviorTest, FlowYieldsToTcpOnlyInTheBackground) {
  LinkParameters parameters = make_link();
  parameters.downlink.buffer *= 2;
  start_flow_beside_tcp(parameters, TcpAlgorithm::kBbr, 1);
  flow_->set_background(true);
  network_.run_for(2s);
  EXPECT_LT(measure_for(4s, 0).utilization, 0.15);
  flow_->set_background(false);
  network_.run_for(2s);
  EXPECT_GT(measure_for(4s, kStarvationShare).utilization, 0.35);
}

SEEDED_TEST_P(LinkBehaviorTest, BackgroundFlowYieldsToAnotherFace) {
  const LinkParameters parameters = make_link();
  const FaceFlow other_flow(network_, parameters, make_congestion_controller, &sender_);
  add_flow(parameters);
  network_.set_hop_plan({.hops = {{parameters}}, .routes = {{0}, {0}}});
  network_.run_for(1s);
  flow_->set_background(true);
  network_.run_for(8s);
  EXPECT_LT(measure_for(3s, 0).utilization, 0.15);
}

SEEDED_TEST(LongPathTest, QueueDoesNotOscillate) {
  Network network({.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted});
  LinkParameters parameters = make_symmetric_link(30, 300ms, 0.01);
  parameters.downlink.jitter = 300us;
  const FaceSender sender(network, get_test_clock_offset());
  FaceFlow flow(network, parameters, make_congestion_controller, &sender);
  network.run_for(5s);
  const FlowMeasurement result = measure_flow(network, flow.get_link(), 40s);
  expect_rate(result.utilization, 0.98, 1);
  EXPECT_LT(result.queue_delay_p95, 25ms);
}

SEEDED_TEST(BackgroundTest, TwoFlowsFillALongPathWithJitter) {
  Network network({.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted});
  LinkParameters parameters = make_symmetric_link(5, 200ms);
  parameters.downlink.jitter = 30ms;
  const FaceSender sender(network, get_test_clock_offset());
  FaceFlow first_flow(network, parameters, make_congestion_controller, &sender);
  FaceFlow second_flow(network, parameters, make_congestion_controller, &sender);
  network.set_hop_plan({.hops = {{parameters, get_test_seed()}}, .routes = {{0}, {0}}});
  network.start_measurement();
  network.run_for(1s);
  first_flow.set_background(true);
  second_flow.set_background(true);
  network.run_for(30s);
  const std::vector<uint64_t>& byte_counts = network.get_hop_load(0, Direction::kDownlink).transmitted_bytes;
  const double rate_bps = 8.0 * static_cast<double>(std::reduce(byte_counts.begin(), byte_counts.end())) / 31;
  expect_rate(rate_bps / parameters.downlink.rate_bps, 0.8, 1);
}

SEEDED_TEST(VaryingRateTest, FlowUsesMostOfACellularLink) {
  Network network({.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted});
  LinkParameters parameters = make_symmetric_link(30, 50ms, 0.02);
  parameters.downlink.buffer = 300ms;
  parameters.downlink.jitter = 10ms;
  parameters.downlink.rate_cycle = {{1, 1.6, 0.8, 1.3, 2, 1.2, 0.6, 0.4, 0.7, 0.5, 1.1, 0.6, 0.9}, 100ms};
  FaceFlow flow(network, parameters);
  network.run_for(3s);
  expect_rate(measure_flow(network, flow.get_link(), 13s).utilization, 0.8, 1);
}

SEEDED_TEST(StartupTest, LinkThatIsTooFastForDispersionIsFullAfterEightRoundTrips) {
  Network network(
      {.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted, .timer_resolution = 100us});
  const FaceSender sender(network, get_test_clock_offset());
  FaceFlow flow(network, make_symmetric_link(1000, 80ms), make_congestion_controller, &sender);
  network.run_for(640ms);
  EXPECT_GT(measure_flow(network, flow.get_link(), 160ms).utilization, 0.75);
  ASSERT_GT(measure_flow(network, flow.get_link(), 400ms).utilization, 0.5);
}

SEEDED_TEST(LinkRateTest, JitterOnAGigabitLinkIsNotARateChange) {
  Network network(
      {.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted, .timer_resolution = 100us});
  LinkParameters parameters = make_symmetric_link(1000, 10ms, 0.01);
  parameters.downlink.jitter = 1ms;
  FaceFlow flow(network, parameters);
  network.run_for(1s);
  expect_rate(measure_flow(network, flow.get_link(), 2s).utilization, 0.99, 1);
}

INSTANTIATE_TEST_SUITE_P(Paths, LinkBehaviorTest, testing::Values(Path{100, 20}, Path{30, 60}, Path{5, 40}),
                         [](const auto& test) { return std::to_string(test.param.rate_mbps) + "Mbps"; });

}  // namespace
}  // namespace rankcast::testbed
