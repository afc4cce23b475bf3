#include "congestion/send_allowance.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

uint32_t compute_slow_burst_packets(double rate_pps, double link_rate_pps, double congestion_loss = 0) {
  const PathModel model{.is_in_startup = false,
                        .base_rtt_s = 0.04,
                        .rate_pps = rate_pps,
                        .peak_rate_pps = rate_pps,
                        .link_rate_pps = link_rate_pps,
                        .congestion_loss = congestion_loss};
  return compute_send_allowance(model, rate_pps).burst_packets;
}

TEST(SlowBurstTest, EveryMeasuredPhaseOfTheProbesHasABurst) {
  for (int rate_pps = 35; rate_pps < 400; ++rate_pps) {
    for (const ProbePhase phase : {ProbePhase::kBaseline, ProbePhase::kPlateau, ProbePhase::kReference}) {
      EXPECT_LT(compute_slow_burst_packets(rate_pps, rate_pps),
                rate_pps * to_seconds(get_phase_duration(phase)))
          << rate_pps;
    }
  }
}

TEST(SlowBurstTest, OnlyAPrivateLinkWithoutOverflowGetsMoreThanPairs) {
  EXPECT_EQ(compute_slow_burst_packets(100, 100), 3);
  EXPECT_EQ(compute_slow_burst_packets(100, 100, 0.05), 2);
  EXPECT_EQ(compute_slow_burst_packets(100, 5000), 2);
}

TEST(MaxBurstTest, FitsTheKnownBufferOfTheSlowestLink) {
  const auto compute_max_burst_packets = [](double queue_delay_s, double congestion_loss) {
    const PathModel model{.rate_pps = 100,
                          .link_rate_pps = 2100,
                          .mean_queue_delay_s = queue_delay_s,
                          .congestion_loss = congestion_loss};
    return compute_send_allowance(model, 100).max_burst_packets;
  };
  EXPECT_EQ(compute_max_burst_packets(0, 0), 10);
  EXPECT_EQ(compute_max_burst_packets(0.008, 0), 16);
  EXPECT_EQ(compute_max_burst_packets(0.1, 0), 29);
  EXPECT_EQ(compute_max_burst_packets(0.1, 0.05), 0);
}

}  // namespace
}  // namespace rankcast
