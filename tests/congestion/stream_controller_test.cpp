#include "congestion/stream_controller.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class StreamControllerTest : public testing::Test {
 protected:
  /// Returns whether the face is paced after `period_count` periods whose plateaus have `plateau_delay`.
  bool run_periods(int period_count, Duration plateau_delay) {
    for (const Duration end_time = time_ + (period_count * kProbePeriod); time_ < end_time;
         time_ += kProbePeriod / 64) {
      const TimePoint now{time_ + 20ms +
                          (get_probe_phase(time_) == ProbePhase::kPlateau ? plateau_delay : Duration{})};
      controller_.handle_pong(now, 40ms, pong_);
      controller_.handle_data(now, {.send_time = time_});
      if (has_probes_) controller_.handle_delay_probe(now, time_);
    }
    allowance_ = controller_.update_allowance(TimePoint{time_ + 20ms});
    return allowance_.report.goodput_pps > 0;
  }

  TcpPong pong_{.rate_hint_pps = 500, .has_shared_faces = true};
  SendAllowance allowance_;
  bool has_probes_ = true;

 private:
  StreamController controller_{40ms};
  Duration time_{};
};

TEST_F(StreamControllerTest, IsPacedOnlyOnceTheRouterHasSharedFaces) {
  pong_ = {};
  EXPECT_FALSE(run_periods(5, 8ms));
  EXPECT_TRUE(std::isinf(allowance_.pacing_rate_pps));
  pong_ = {.has_shared_faces = true};
  EXPECT_TRUE(run_periods(1, 8ms));
}

TEST_F(StreamControllerTest, IsPacedWhileTheLinkIsFull) {
  EXPECT_TRUE(run_periods(10, 8ms));
  EXPECT_TRUE(run_periods(1, 0ms));
  EXPECT_FALSE(run_periods(3, 0ms));
  EXPECT_TRUE(run_periods(1, 8ms));
}

TEST_F(StreamControllerTest, ReleasesTheRateInSteps) {
  ASSERT_TRUE(run_periods(5, 8ms));
  ASSERT_FALSE(run_periods(3, 0ms));
  const double first_rate_pps = allowance_.pacing_rate_pps;
  EXPECT_LT(first_rate_pps, 200);
  run_periods(4, 0ms);
  EXPECT_GT(allowance_.pacing_rate_pps, 20 * first_rate_pps);
}

TEST_F(StreamControllerTest, IsRarelyPacedIfOnlyTheKernelFillsTheLink) {
  bool is_paced = true;
  int paced_period_count = 0;
  for (int index = 0; index < 300; ++index) {
    is_paced = run_periods(1, is_paced ? 0ms : 8ms);
    paced_period_count += is_paced ? 1 : 0;
  }
  EXPECT_GT(paced_period_count, 10);
  EXPECT_LT(paced_period_count, 45);
}

TEST_F(StreamControllerTest, IsNotPacedWithoutDelaySamples) {
  ASSERT_TRUE(run_periods(5, 8ms));
  has_probes_ = false;
  EXPECT_FALSE(run_periods(2, 8ms));
  has_probes_ = true;
  EXPECT_TRUE(run_periods(1, 8ms));
}

}  // namespace
}  // namespace rankcast
