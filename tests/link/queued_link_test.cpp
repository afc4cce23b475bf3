#include "testbed/link/queued_link.hpp"

#include <gmock/gmock.h>

#include <numeric>

namespace rankcast::testbed {
namespace {

using enum QueueKind;

/// A packet takes 1 ms.
DirectionParameters make_bottleneck(QueueKind queue, Duration buffer = 10s) {
  return {.rate_bps = 10e6, .delay = 0ms, .buffer = buffer, .queue = queue, .has_ecn = true};
}

/// Adds packets of 10,000 bits from TimePoint{}. Their tags count from 0.
void offer_flow(QueuedLink& link, uint32_t flow_id, Duration interval, Duration duration,
                EcnCodepoint ecn = EcnCodepoint::kNotEct) {
  link.set_time_zero({});
  for (int64_t index = 0; index * interval < duration; ++index) {
    link.add_packet({.time = TimePoint(index * interval),
                     .ip_size_bytes = 1250,
                     .flow_id = flow_id,
                     .ecn = ecn,
                     .tag = static_cast<uint64_t>(index)});
  }
}

std::vector<LinkPacket> collect_packets(QueuedLink& link, Duration end_time = 1000s) {
  std::vector<LinkPacket> packets;
  link.run_until(TimePoint(end_time), [&](LinkPacket packet) { packets.push_back(std::move(packet)); });
  return packets;
}

double compute_mean_delay_ms(const std::vector<LinkPacket>& packets) {
  Duration total{};
  for (const LinkPacket& packet : packets) total += packet.queue_delay;
  return 1000 * to_seconds(total) / static_cast<double>(packets.size());
}

TEST(QueuedLinkTest, FifoMatchesTheModelWithoutStorage) {
  const DirectionParameters parameters{.rate_bps = 10e6,
                                       .delay = 5ms,
                                       .jitter = 2ms,
                                       .loss_rate = 0.1,
                                       .buffer = 1s,
                                       .policer_rate_bps = 12e6};
  QueuedLink link(parameters, 1);
  offer_flow(link, 0, 500us, 1s);
  const std::vector<LinkPacket> packets = collect_packets(link);
  LinkModel model(parameters, 1);
  size_t count = 0;
  for (TimePoint now; now < TimePoint(1s); now += 500us) {
    const Transmission expected = model.transmit_packet(now, 1250);
    if (expected.drop != LinkDrop::kNone) continue;
    ASSERT_LT(abs(packets.at(count++).time - expected.arrival_time), 1us);
  }
  EXPECT_EQ(count, packets.size());
  EXPECT_EQ(link.get_load().packets_dropped, model.get_counters().get_drop_count(LinkDrop::kPolicer));
}

TEST(QueuedLinkTest, AFifoThatPassesOnItsArrivalsMatchesOneThatStoresThem) {
  const DirectionParameters parameters{.rate_bps = 10e6,
                                       .delay = 5ms,
                                       .jitter = 2ms,
                                       .loss_rate = 0.1,
                                       .buffer = 30ms,
                                       .rate_cycle = {.multipliers = {1, 3, 0.5}, .interval = 300ms},
                                       .policer_rate_bps = 15e6};
  const auto list_outcomes = [&](bool has_rate_changes) {
    QueuedLink link(parameters, 1, {.has_rate_changes = has_rate_changes});
    offer_flow(link, 0, 1ms, 2s);
    offer_flow(link, 1, 1300us, 1500ms);
    std::vector<std::tuple<TimePoint, Duration, uint32_t, uint64_t>> outcomes;
    for (const LinkPacket& packet : collect_packets(link))
      outcomes.emplace_back(packet.time, packet.queue_delay, packet.flow_id, packet.tag);
    EXPECT_GT(link.get_load().packets_dropped, 100);
    return std::tuple(outcomes, link.get_load().transmitted_bytes, link.get_load().dropped_counts);
  };
  EXPECT_EQ(list_outcomes(false), list_outcomes(true));
}

TEST(QueuedLinkTest, TheBufferLimitsEveryQueueAndEachPacketIsCounted) {
  for (const QueueKind queue : {kFifo, kCodel, kPie, kFqCodel}) {
    QueuedLink link(make_bottleneck(queue, 30ms), 1);
    offer_flow(link, 0, 250us, 2s, EcnCodepoint::kEct0);
    const std::vector<LinkPacket> packets = collect_packets(link);
    EXPECT_LE(std::ranges::max(packets, {}, &LinkPacket::queue_delay).queue_delay, 31ms);
    EXPECT_NEAR(packets.size(), 2020, 20);
    EXPECT_EQ(link.get_load().packets_dropped + packets.size(), 8000);
    EXPECT_EQ(link.get_load().transmitted_bytes.at(1), 500 * 1250);
  }
}

TEST(QueuedLinkTest, CodelFollowsItsControlLaw) {
  QueuedLink link(make_bottleneck(kCodel), 1);
  offer_flow(link, 0, 500us, 1s, EcnCodepoint::kEct0);
  std::vector<int64_t> mark_times_ms;
  for (const LinkPacket& packet : collect_packets(link, 400ms)) {
    if (packet.ecn == EcnCodepoint::kCe) mark_times_ms.push_back((packet.time - TimePoint(1ms)) / 1ms);
  }
  // The sojourn time reaches 5 ms at 10 ms. The spacing is then 100 ms, and 100 ms / sqrt(count) from
  // count 1.
  EXPECT_THAT(mark_times_ms, testing::ElementsAre(110, 210, 281, 339, 389));
  EXPECT_EQ(link.get_load().packets_dropped, 0);
}

TEST(QueuedLinkTest, AnAqmPassesAShortBurst) {
  for (const QueueKind queue : {kCodel, kPie, kFqCodel}) {
    QueuedLink link(make_bottleneck(queue), 1);
    offer_flow(link, 0, 500us, 50ms);
    EXPECT_EQ(collect_packets(link).size(), 100);
  }
}

LinkLoad overload_link(const DirectionParameters& parameters, EcnCodepoint ecn) {
  QueuedLink link(parameters, 1);
  offer_flow(link, 0, 800us, 3s, ecn);
  collect_packets(link);
  return link.get_load();
}

TEST(QueuedLinkTest, AnAqmMarksOnlyIfBothLinkAndPacketHaveEcn) {
  using testing::Field;
  const auto has_only_marks =
      testing::AllOf(Field(&LinkLoad::packets_marked, testing::Gt(50)), Field(&LinkLoad::packets_dropped, 0));
  const auto has_only_drops =
      testing::AllOf(Field(&LinkLoad::packets_dropped, testing::Gt(50)), Field(&LinkLoad::packets_marked, 0));
  for (const QueueKind queue : {kCodel, kPie, kFqCodel}) {
    DirectionParameters parameters = make_bottleneck(queue);
    EXPECT_THAT(overload_link(parameters, EcnCodepoint::kEct0), has_only_marks);
    EXPECT_THAT(overload_link(parameters, EcnCodepoint::kNotEct), has_only_drops);
    parameters.has_ecn = false;
    EXPECT_THAT(overload_link(parameters, EcnCodepoint::kEct0), has_only_drops);
  }
}

TEST(QueuedLinkTest, PieHoldsItsTargetUnderConstantOverload) {
  for (const Duration interval : {900us, 500us}) {
    QueuedLink link(make_bottleneck(kPie), 1);
    offer_flow(link, 0, interval, 60s);
    collect_packets(link, 30s);
    const std::vector<LinkPacket> packets = collect_packets(link, 60s);
    EXPECT_NEAR(compute_mean_delay_ms(packets), 15, 3);
    EXPECT_GT(packets.size(), 29'700);
  }
}

TEST(QueuedLinkTest, FqCodelGivesEqualSharesAndServesASparseFlowFirst) {
  QueuedLink link(make_bottleneck(kFqCodel, 100ms), 1);
  offer_flow(link, 0, 100us, 10s);
  offer_flow(link, 1, 1ms, 10s);
  offer_flow(link, 2, 10ms, 10s);
  std::vector<LinkPacket> packets = collect_packets(link, 10s);
  EXPECT_NEAR(std::ranges::count(packets, 1, &LinkPacket::flow_id), 4500, 50);
  std::erase_if(packets, [](const LinkPacket& packet) { return packet.flow_id != 2; });
  EXPECT_EQ(packets.size(), 1000);
  EXPECT_LE(compute_mean_delay_ms(packets), 1.01);
}

TEST(QueuedLinkTest, ARateChangeAppliesToQueuedPacketsAndKeepsTheBuffer) {
  QueuedLink link(make_bottleneck(kFifo, 20ms), 1);
  link.set_rate_factor({}, 0);
  offer_flow(link, 0, 1ms, 100ms);
  EXPECT_TRUE(collect_packets(link, 1s).empty());
  link.set_rate_factor(TimePoint(1s), 0.5);
  const std::vector<LinkPacket> packets = collect_packets(link);
  ASSERT_EQ(packets.size(), 20);
  EXPECT_EQ(packets.back().time, TimePoint(1040ms));
}

TEST(QueuedLinkTest, CrossTrafficTakesItsRateFromAFifo) {
  DirectionParameters parameters = make_bottleneck(kFifo, 20ms);
  parameters.cross_traffic_bps = 3e6;
  QueuedLink link(parameters, 1);
  offer_flow(link, 0, 100us, 10s);
  EXPECT_NEAR(collect_packets(link).size(), 7000, 30);
}

TEST(TcpFlowParametersTest, FlowsAlternateBetweenSendingAndPausing) {
  const TcpFlowParameters flows{.count = 3, .start_time = 1s, .on_time = 2s, .off_time = 5s};
  Duration time{};
  for (const auto& [count, change_time] : {std::pair(0, 1s), {3, 3s}, {0, 8s}, {3, 10s}, {0, 15s}}) {
    EXPECT_EQ(flows.get_active_count(time), count);
    time = flows.get_next_change(time);
    EXPECT_EQ(time, change_time);
  }
}

struct TcpFlowResult {
  double rate_mbps = 0;
  double queue_delay_ms = 0;
};

/// Runs TCP flows with an RTT of 40 ms for 60 s, beside one packet per `probe_interval`.
TcpFlowResult run_tcp_flows(DirectionParameters parameters, size_t flow_count, TcpAlgorithm algorithm,
                            Duration probe_interval = 100ms) {
  parameters.tcp_flows = {flow_count, algorithm, 40ms};
  QueuedLink link(parameters, 1);
  offer_flow(link, 0, probe_interval, 60s);
  const double queue_delay_ms = compute_mean_delay_ms(collect_packets(link));
  const std::vector<uint64_t>& byte_counts = link.get_load().tcp_flow_bytes;
  return {8e-6 / 60 * std::accumulate(byte_counts.begin(), byte_counts.end(), 0.0), queue_delay_ms};
}

TEST(TcpFlowTest, FlowsFillWhatOtherTrafficLeavesUnderEachQueue) {
  for (const TcpAlgorithm algorithm : {TcpAlgorithm::kCubic, TcpAlgorithm::kBbr}) {
    for (const QueueKind queue : {kFifo, kCodel, kPie, kFqCodel}) {
      EXPECT_NEAR(run_tcp_flows(make_bottleneck(queue, 100ms), 1, algorithm).rate_mbps, 9.3, 0.7);
      EXPECT_NEAR(run_tcp_flows(make_bottleneck(queue, 100ms), 20, algorithm).rate_mbps, 9.8, 0.2);
    }
    EXPECT_NEAR(run_tcp_flows(make_bottleneck(kFifo, 100ms), 2, algorithm, 2ms).rate_mbps, 5, 0.3);
  }
}

TEST(TcpFlowTest, CubicFillsADeepBufferAndBbrDoesNot) {
  EXPECT_GT(run_tcp_flows(make_bottleneck(kFifo, 300ms), 1, TcpAlgorithm::kCubic).queue_delay_ms, 200);
  EXPECT_LT(run_tcp_flows(make_bottleneck(kFifo, 300ms), 1, TcpAlgorithm::kBbr).queue_delay_ms, 50);
}

TEST(TcpFlowTest, RandomLossLimitsCubicButNotBbr) {
  DirectionParameters parameters = make_bottleneck(kFifo, 100ms);
  parameters.loss_rate = 0.01;
  // Reno's response function gives 1.22 / sqrt(0.01) packets per RTT.
  EXPECT_NEAR(run_tcp_flows(parameters, 1, TcpAlgorithm::kCubic).rate_mbps, 3.66, 0.7);
  EXPECT_GT(run_tcp_flows(parameters, 1, TcpAlgorithm::kBbr).rate_mbps, 9);
}

TEST(TcpFlowTest, FlowsHaveFilledTheQueueWhenAPacketArrivesAfterAnIdlePeriod) {
  DirectionParameters parameters = make_bottleneck(kFifo, 200ms);
  parameters.tcp_flows = {4, TcpAlgorithm::kCubic, 40ms};
  QueuedLink link(parameters, 1);
  offer_flow(link, 0, 100s, 1000s);
  EXPECT_GT(compute_mean_delay_ms(collect_packets(link)), 80);
}

}  // namespace
}  // namespace rankcast::testbed
