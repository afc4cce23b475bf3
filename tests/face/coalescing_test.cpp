// Tests how a table with many faces reduces its wake-ups.
#include <set>

#include "face/udp/pacer.hpp"
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

struct PacedBursts {
  std::set<TimePoint> send_times;
  size_t packet_count = 0;
  size_t max_burst_packets = 0;
};

PacedBursts run_pacer_for_one_second(double rate_pps, size_t burst_packets) {
  PacedBursts bursts;
  Pacer pacer;
  pacer.set_rate({}, rate_pps, burst_packets);
  for (TimePoint now; now < TimePoint(1s);
       now = pacer.get_send_time(kMaxBurstDatagrams, BurstTiming::kCoalesced)) {
    const size_t count = pacer.take_tokens(now, kMaxBurstDatagrams, {});
    // One wake-up serves the times that only order the bursts of a tick.
    bursts.send_times.insert(TimePoint((now.time_since_epoch() + 63ns) / 64ns * 64ns));
    bursts.packet_count += count;
    bursts.max_burst_packets = std::max(bursts.max_burst_packets, count);
  }
  return bursts;
}

TEST(PacerTest, CoalescedPacersShareSendTimes) {
  std::set<TimePoint> send_times;
  for (int rate_pps = 900; rate_pps < 1100; ++rate_pps)
    send_times.merge(run_pacer_for_one_second(rate_pps, 14).send_times);
  EXPECT_LE(send_times.size(), 1000);
}

TEST(PacerTest, CoalescingKeepsTheRateAndBoundsTheBurstSize) {
  for (const double rate_pps : {50.0, 1e3, 1e4, 1e5}) {
    for (const size_t burst_packets : {2, 4, 16, 48}) {
      const PacedBursts bursts = run_pacer_for_one_second(rate_pps, burst_packets);
      EXPECT_NEAR(bursts.packet_count, rate_pps, burst_packets);
      EXPECT_LE(bursts.max_burst_packets, burst_packets * 9 / 8);
    }
  }
}

TEST_F(FaceTest, DefersInputOnlyWithManyFacesAndWithoutIncomingData) {
  start_nodes(Role::kRouter);
  const auto get_input_delay = [&](const RecordingNode& node) {
    return node.faces.get_max_input_delay(network_.get_time());
  };
  EXPECT_EQ(get_input_delay(*responder_), 0ms);

  for (int index = 1; index < 32; ++index) initiator_->faces.open_face(network_.get_uplink_path(link_));
  ASSERT_TRUE(network_.run_until([&] { return responder_->up_count == 32; }, 3s));
  request_generations(1);
  ASSERT_TRUE(wait_for_generations(1, 1s));
  EXPECT_EQ(get_input_delay(*responder_), Pacer::kMaxTickInterval);
  EXPECT_EQ(get_input_delay(*initiator_), 0ms);

  network_.run_for(1s);
  EXPECT_EQ(get_input_delay(*initiator_), Pacer::kMaxTickInterval);
}

}  // namespace
}  // namespace rankcast
