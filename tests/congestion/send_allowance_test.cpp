#include "congestion/send_allowance.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// A flow of about 1.5 Mbit/s that has its share of a link with a deep buffer.
class SlowBurstTest : public testing::Test {
 protected:
  [[nodiscard]] uint32_t compute_burst_packets() const {
    return compute_send_allowance(model_, model_.rate_pps).burst_packets;
  }

  void set_rate(double rate_pps) {
    model_.rate_pps = model_.peak_rate_pps = model_.hint_pps = model_.pooled_goodput_pps = rate_pps;
  }

  void SetUp() override { set_rate(150); }

  PathModel model_{.is_in_startup = false,
                   .base_rtt_s = 0.04,
                   .link_rate_pps = 5000,
                   .mean_queue_delay_s = 0.004,
                   .peak_queue_delay_s = 0.012,
                   .jitter_s = 0.0006};
};

TEST_F(SlowBurstTest, EveryMeasuredPhaseOfTheProbesHasABurst) {
  EXPECT_EQ(compute_burst_packets(), 5);
  for (int rate_pps = 20; rate_pps < 400; ++rate_pps) {
    set_rate(rate_pps);
    for (const ProbePhase phase : {ProbePhase::kBaseline, ProbePhase::kPlateau, ProbePhase::kReference})
      EXPECT_LT(compute_burst_packets(), rate_pps * to_seconds(get_phase_duration(phase))) << rate_pps;
  }
}

TEST_F(SlowBurstTest, ASlowAccessLinkShortensTheBurst) {
  model_.link_rate_pps = 800;
  EXPECT_EQ(compute_burst_packets(), 3);
}

TEST_F(SlowBurstTest, APolicerOrAFullBufferGetsPairs) {
  for (const double queue_delay_s : {0.0, 0.02}) {
    model_.mean_queue_delay_s = model_.peak_queue_delay_s = queue_delay_s;
    EXPECT_EQ(compute_burst_packets(), 2) << queue_delay_s;
  }
}

TEST_F(SlowBurstTest, AFlowWithoutItsShareGetsPairs) {
  model_.hint_pps = 250;
  EXPECT_EQ(compute_burst_packets(), 2);
}

TEST_F(SlowBurstTest, APrivateLinkGetsThreePacketsUnlessItOverflows) {
  model_.link_rate_pps = model_.rate_pps;
  EXPECT_EQ(compute_burst_packets(), 3);
  model_.congestion_loss = 0.05;
  EXPECT_EQ(compute_burst_packets(), 2);
}

}  // namespace
}  // namespace rankcast
