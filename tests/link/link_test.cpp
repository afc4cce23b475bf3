#include "testbed/link/link.hpp"

#include <gtest/gtest.h>

namespace rankcast::testbed {
namespace {

constexpr size_t kPacketBytes = 1250;  // 10,000 bits: 1 ms at 10 Mbit/s.

std::vector<Transmission> transmit_packets(LinkModel& link, size_t count, Duration interval) {
  std::vector<Transmission> transmissions;
  for (TimePoint now; transmissions.size() < count; now += interval) {
    transmissions.push_back(link.transmit_packet(now, kPacketBytes));
  }
  return transmissions;
}

/// Offers 100 Mbit/s for 10 s.
double measure_rate_mbps(const DirectionParameters& parameters) {
  LinkModel link(parameters, 1);
  transmit_packets(link, 100'000, 100us);
  return static_cast<double>(link.get_counters().bytes_delivered) * 8 / 10e6;
}

TEST(LinkModelTest, AddsQueueingSerializationAndPropagationDelay) {
  LinkModel link({.rate_bps = 10e6, .delay = 5ms}, 1);
  const auto transmissions = transmit_packets(link, 3, 0ns);
  EXPECT_EQ(transmissions[2].queue_delay, 2ms);
  EXPECT_EQ(transmissions[2].arrival_time, TimePoint(8ms));
}

TEST(LinkModelTest, DropsAtTheTailOfAFullBuffer) {
  LinkModel link({.rate_bps = 10e6, .buffer = 20500us}, 1);
  transmit_packets(link, 100, 0ns);
  EXPECT_EQ(link.get_counters().get_drop_count(LinkDrop::kQueue), 80);
  EXPECT_NEAR(to_seconds(link.get_queue_delays().get_quantile(0.95)), 0.018, 0.0006);
}

TEST(LinkModelTest, BuffersAtLeastEightPackets) {
  LinkModel link({.rate_bps = 10e6, .buffer = 0ms, .mtu_bytes = 1280}, 1);
  transmit_packets(link, 100, 0ns);
  EXPECT_EQ(link.get_counters().packets_delivered, 8);
}

TEST(LinkModelTest, DeliversItsCapacityWhenSaturated) {
  EXPECT_NEAR(measure_rate_mbps({}), 100, 0.1);
  EXPECT_NEAR(measure_rate_mbps({.rate_bps = 10e6}), 10, 0.1);
  EXPECT_NEAR(measure_rate_mbps({.rate_bps = 10e6, .loss_rate = 0.2}), 8, 0.15);
  EXPECT_NEAR(measure_rate_mbps({.rate_bps = 10e6, .cross_traffic_bps = 3e6}), 7, 0.1);
  EXPECT_NEAR(measure_rate_mbps({.rate_bps = 10e6, .rate_cycle = {{1, 0, 0.5, 0.5}, 500ms}}), 5, 0.1);
  EXPECT_NEAR(measure_rate_mbps({.rate_bps = 10e6, .policer_rate_bps = 2e6}), 2, 0.1);
}

TEST(LinkModelTest, HoldsPacketsWhileTheRateMultiplierIsZero) {
  LinkModel link({.rate_bps = 10e6, .delay = 0ms, .rate_cycle = {{0.5, 0}, 1s, 1}}, 1);
  EXPECT_EQ(link.transmit_packet(TimePoint(), kPacketBytes).arrival_time, TimePoint(1002ms));
}

TEST(LinkModelTest, ChangesTheDelayRelativeToTimeZero) {
  LinkModel link({.delay = 10ms, .delay_cycle = {{1, 3}, 1s}}, 1);
  link.set_time_zero(TimePoint(5s));
  EXPECT_EQ(link.transmit_packet(TimePoint(4500ms), kPacketBytes).arrival_time, TimePoint(4530ms));
  EXPECT_EQ(link.transmit_packet(TimePoint(5500ms), kPacketBytes).arrival_time, TimePoint(5510ms));
}

TEST(LinkModelTest, GilbertLossHasTheConfiguredRateAndBurstLength) {
  LinkModel link({.loss_model = LossModel::kGilbert, .loss_rate = 0.1, .mean_burst_packets = 4}, 1);
  double burst_count = 0;
  LinkDrop previous_drop = LinkDrop::kNone;
  for (const Transmission& transmission : transmit_packets(link, 400'000, 1ms)) {
    if (transmission.drop == LinkDrop::kLoss && previous_drop == LinkDrop::kNone) ++burst_count;
    previous_drop = transmission.drop;
  }
  const auto loss_count = static_cast<double>(link.get_counters().get_drop_count(LinkDrop::kLoss));
  EXPECT_NEAR(loss_count / 400'000, 0.1, 0.005);
  EXPECT_NEAR(loss_count / burst_count, 4, 0.15);
}

TEST(LinkModelTest, JitterPreservesOrderAndReorderingDoesNot) {
  LinkModel jitter_link({.jitter = 20ms}, 1);
  const auto transmissions = transmit_packets(jitter_link, 1000, 1ms);
  EXPECT_TRUE(std::ranges::is_sorted(transmissions, {}, &Transmission::arrival_time));
  EXPECT_GT(transmissions.back().arrival_time, TimePoint(1005ms));
  LinkModel reorder_link({.reorder_rate = 0.1, .reorder_delay = 5ms}, 1);
  EXPECT_FALSE(
      std::ranges::is_sorted(transmit_packets(reorder_link, 1000, 1ms), {}, &Transmission::arrival_time));
}

TEST(LinkModelTest, DamagesTheConfiguredFractions) {
  LinkModel link({.duplicate_rate = 0.1, .corruption_rate = 0.2, .truncation_rate = 0.3}, 1);
  const auto transmissions = transmit_packets(link, 200'000, 1ms);
  EXPECT_NEAR(std::ranges::count_if(transmissions, &Transmission::is_duplicated), 20'000, 1000);
  EXPECT_NEAR(std::ranges::count_if(transmissions, &Transmission::is_corrupted), 40'000, 1000);
  EXPECT_NEAR(std::ranges::count_if(transmissions, &Transmission::is_truncated), 60'000, 1000);

  Bytes datagram(100);
  EXPECT_EQ(link.damage_datagram({.is_corrupted = true}, datagram), 100);
  EXPECT_EQ(std::ranges::count(datagram, 0), 99);
  EXPECT_LT(link.damage_datagram({.is_truncated = true}, datagram), 100);
}

TEST(LinkModelTest, DropsOversizedPacketsAndCombinesBlocks) {
  LinkModel link({.mtu_bytes = 1280}, 1);
  EXPECT_EQ(link.transmit_packet({}, 1281).drop, LinkDrop::kMtu);
  link.add_block();
  link.add_block();
  link.remove_block();
  EXPECT_EQ(link.transmit_packet({}, 1280).drop, LinkDrop::kBlocked);
  link.remove_block();
  EXPECT_EQ(link.transmit_packet({}, 1280).drop, LinkDrop::kNone);
}

}  // namespace
}  // namespace rankcast::testbed
