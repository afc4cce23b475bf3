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

TEST(PacerTest, LastingLatenessLengthensBurstsUntilItEnds) {
  TimePoint now{100s};
  Pacer pacer;
  const auto send_for = [&](Duration duration, Duration lateness) {
    size_t burst_packets = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      pacer.set_rate(now, 2000, 4);
      now = pacer.get_send_time(100) + lateness;
      burst_packets = pacer.take_tokens(now, 100, lateness);
    }
    return burst_packets;
  };
  EXPECT_LE(send_for(20ms, 2ms), 8);
  EXPECT_GE(send_for(1s, 2ms), 20);
  EXPECT_EQ(send_for(3s, 0ms), 4);
}

}  // namespace
}  // namespace rankcast
