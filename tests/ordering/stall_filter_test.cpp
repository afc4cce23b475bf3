#include "ordering/stall_filter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class StallFilterTest : public testing::Test {
 protected:
  static constexpr double kRunningRate = 1000;

  /// Two workers report `delay` after the start of the next round. Returns the filtered goodput.
  double add_round(double goodput, Duration delay = {}) {
    round_time_ += kPortSampleInterval;
    filter_.record_report_time(round_time_ + delay);
    filter_.record_report_time(round_time_ + delay + 1ms);
    return filter_.filter_sample(round_time_ + delay + 1ms, {.goodput = goodput}).goodput;
  }

  void add_steady_rounds(Duration duration) {
    for (int64_t count = duration / kPortSampleInterval; count > 0; --count) add_round(kRunningRate);
  }

  void add_two_stalls() {
    for (int count = 0; count < 2; ++count) {
      add_steady_rounds(3s);
      add_round(0, 100ms);
    }
  }

  StallFilter filter_;
  TimePoint round_time_;
};

TEST_F(StallFilterTest, OneStallChangesNoSample) {
  add_steady_rounds(3s);
  EXPECT_EQ(add_round(100, 100ms), 100);
  EXPECT_EQ(add_round(200), 200);
  EXPECT_EQ(filter_.get_availability(), 1);
}

TEST_F(StallFilterTest, RepeatedStallsLowerOnlyTheAvailability) {
  add_two_stalls();
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(add_round(0, 30ms), kRunningRate);
    add_steady_rounds(3 * kPortSampleInterval);
  }
  EXPECT_NEAR(filter_.get_availability(), 0.72, 0.05);
}

TEST_F(StallFilterTest, IgnoresOneHighSampleAndFollowsTwo) {
  add_two_stalls();
  EXPECT_EQ(add_round(2 * kRunningRate), kRunningRate);
  EXPECT_EQ(add_round(2 * kRunningRate), 2 * kRunningRate);
}

TEST_F(StallFilterTest, FollowsASlowerPortWithinTwoPeriods) {
  add_two_stalls();
  for (size_t count = 1; count < 2 * kSamplesPerPeriod; ++count) add_round(100);
  EXPECT_EQ(add_round(100), 100);
}

TEST_F(StallFilterTest, EndsAfterTheStalls) {
  add_two_stalls();
  add_steady_rounds(30s);
  EXPECT_EQ(add_round(100), 100);
  EXPECT_EQ(filter_.get_availability(), 1);
}

}  // namespace
}  // namespace rankcast
