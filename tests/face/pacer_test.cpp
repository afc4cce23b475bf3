#include "face/pacer.hpp"

#include <gtest/gtest.h>

#include <map>

namespace rankcast {
namespace {

TEST(PacerTest, FollowsTheProbePlanOnTheProbeClock) {
  constexpr Duration kClockOffset = 123456789ms;
  const TimePoint start_time{(200'000 * kProbePeriod) - kClockOffset};
  Pacer pacer;
  pacer.set_clock_offset(kClockOffset);
  pacer.set_rate(start_time - 1ns, 10'000, 1,
                 {{.pause = kMaxProbePause, .depth = 0.25, .pulse = 20ms, .has_return_pause = true}});
  ASSERT_EQ(pacer.take_tokens(start_time - 1ns, 1, {}), 1);

  std::map<ProbePhase, double> packet_counts;
  for (TimePoint now = start_time; now < start_time + kProbePeriod; now = pacer.get_send_time(1)) {
    packet_counts[get_probe_phase(now.time_since_epoch() + kClockOffset)] +=
        static_cast<double>(pacer.take_tokens(now, 1, {}));
  }
  EXPECT_EQ(packet_counts[ProbePhase::kPause], 0);
  EXPECT_NEAR(packet_counts[ProbePhase::kBaseline], 0.75 * 819, 1);
  EXPECT_NEAR(packet_counts[ProbePhase::kPulse], 492 + 200, 1);
  EXPECT_NEAR(packet_counts[ProbePhase::kPlateau], 655, 1);
  EXPECT_NEAR(packet_counts[ProbePhase::kReturn], 328 - 100, 1);
  EXPECT_NEAR(packet_counts[ProbePhase::kReference] + packet_counts[ProbePhase::kNormal], 7700, 1);
}

TEST(PacerTest, BurstSizeDoesNotMoveTheNextSendTime) {
  const TimePoint now{100s};
  Pacer pacer;
  pacer.set_rate(now, 1000, 4);
  ASSERT_EQ(pacer.take_tokens(now, 100, {}), 4);
  const TimePoint send_time = pacer.get_send_time(100);
  for (const size_t burst_packets : {40, 2}) {
    pacer.set_rate(now, 1000, burst_packets);
    EXPECT_EQ(pacer.get_send_time(100), send_time);
  }
}

TEST(PacerTest, LateFaceOfABusyThreadKeepsItsRateUpToTheBurstLimit) {
  const auto count_packets = [](double rate_pps, size_t limit_packets) {
    Pacer pacer;
    TimePoint now{100s};
    size_t total_count = 0;
    for (const TimePoint end_time = now + 10s; now < end_time;) {
      pacer.set_rate(now, rate_pps, 4);
      pacer.set_busy_burst_limit(limit_packets);
      now = std::max(now, pacer.get_send_time(100)) + 20ms;
      const size_t count = pacer.take_tokens(now, 100, 20ms);
      EXPECT_LE(count, limit_packets);
      total_count += count;
    }
    return static_cast<double>(total_count);
  };
  EXPECT_NEAR(count_packets(1000, 40), 10'000, 100);
  EXPECT_NEAR(count_packets(1000, 10), 5000, 100);
  EXPECT_NEAR(count_packets(100, 4), 1000, 10);
}

TEST(PacerTest, LongWaitForATurnRaisesTheBurstLimit) {
  Pacer pacer;
  TimePoint now{100s};
  pacer.set_rate(now, 1000, 2);
  pacer.set_busy_burst_limit(2);
  EXPECT_EQ(pacer.take_tokens(now += 10ms, 100, 10ms), 2);
  EXPECT_EQ(pacer.take_tokens(now += 250ms, 100, 250ms), 25);
}

}  // namespace
}  // namespace rankcast
