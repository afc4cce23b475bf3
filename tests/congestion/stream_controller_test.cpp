#include "congestion/stream_controller.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class StreamControllerTest : public testing::Test {
 protected:
  /// Returns the pacing rate after `period_count` periods whose plateaus have a queue of `plateau_delay`.
  double run_periods(int period_count, double hint_pps, Duration plateau_delay,
                     const ForeignQueueRates& foreign_queue_rates = {}) {
    for (const Duration end_time = time_ + (period_count * kProbePeriod); time_ < end_time; time_ += 10ms) {
      controller_.handle_rate_hint(hint_pps, foreign_queue_rates);
      const Duration delay = get_probe_phase(time_) == ProbePhase::kPlateau ? plateau_delay : Duration{};
      controller_.handle_data(TimePoint{time_ + 20ms + delay}, time_);
    }
    return controller_.compute_allowance(hint_pps, 0).pacing_rate_pps;
  }

 private:
  StreamController controller_;
  Duration time_{};
};

TEST_F(StreamControllerTest, FollowsTheHintOnASharedLink) {
  EXPECT_NEAR(run_periods(10, 500, 8ms), 500, 150);
}

TEST_F(StreamControllerTest, IgnoresTheHintOnAPrivateLink) {
  EXPECT_TRUE(std::isinf(run_periods(3, 500, 0ms)));
}

TEST_F(StreamControllerTest, IgnoresAChangedHintWithoutAForeignQueue) {
  ASSERT_TRUE(std::isinf(run_periods(5, 2000, 0ms)));
  EXPECT_TRUE(std::isinf(run_periods(5, 500, 8ms)));
}

TEST_F(StreamControllerTest, StaysLimitedWhileTheDisplacedFacesRefillTheLink) {
  ASSERT_TRUE(std::isinf(run_periods(7, 2000, 0ms)));
  EXPECT_NEAR(run_periods(1, 2000, 0ms, {.present_pps = 200}), 200, 60);
  EXPECT_NEAR(run_periods(1, 2000, 0ms, {.drained_pps = 300}), 300, 90);
  EXPECT_NEAR(run_periods(5, 500, 8ms), 500, 150);
}

TEST_F(StreamControllerTest, RarelyTestsBesideTheForeignQueueOfAnotherLink) {
  int limited_period_count = 0;
  for (int index = 0; index < 300; ++index)
    limited_period_count += std::isfinite(run_periods(1, 500, 0ms, {.present_pps = 200})) ? 1 : 0;
  EXPECT_GT(limited_period_count, 3);
  EXPECT_LT(limited_period_count, 20);
}

TEST_F(StreamControllerTest, FindsASharedLinkWhenTheProofExpires) {
  ASSERT_TRUE(std::isinf(run_periods(5, 500, 0ms)));
  EXPECT_NEAR(run_periods(30, 500, 8ms), 500, 150);
}

}  // namespace
}  // namespace rankcast
