#include "face/burst_scaler.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "face/late_burst_limit.hpp"

namespace rankcast {
namespace {

class BurstScalerTest : public testing::Test {
 protected:
  /// In each 2 ms, faces are due for the fraction `load`.
  void run_for(Duration duration, double load) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 2ms) {
      scaler_.record_poll(now_, now_);
      scaler_.record_poll(now_ + from_seconds(0.002 * load), now_ + 2ms);
    }
  }
  [[nodiscard]] size_t get_burst_packets() const { return scaler_.scale_burst(500, 2, 48); }

  BurstScaler scaler_;
  TimePoint now_{100s};
};

TEST_F(BurstScalerTest, LastingLoadLengthensBurstsUntilItEnds) {
  run_for(5s, 0.45);
  EXPECT_NEAR(scaler_.get_load(), 0.45, 0.02);
  EXPECT_FALSE(scaler_.is_busy());
  EXPECT_EQ(get_burst_packets(), 2);

  run_for(1500ms, 1);
  EXPECT_EQ(scaler_.get_irreducible_load(), 1);
  EXPECT_EQ(get_burst_packets(), 40);
  EXPECT_EQ(scaler_.scale_burst(500, 2, 10), 9);  // The slack adds the last one.
  EXPECT_EQ(scaler_.scale_burst(5, 2, 48), 2);
  EXPECT_EQ(scaler_.scale_burst(INFINITY, 2, 48), 48);

  run_for(2s, 0.1);
  EXPECT_FALSE(scaler_.is_busy());
  EXPECT_EQ(scaler_.scale_burst(INFINITY, 2, 48), 2);
}

TEST_F(BurstScalerTest, PauseOfTheProcessKeepsBurstsShort) {
  run_for(1s, 0.1);
  now_ += 10s;
  run_for(2ms, 0.1);
  EXPECT_EQ(scaler_.get_irreducible_load(), 0);
  EXPECT_EQ(get_burst_packets(), 2);
}

TEST_F(BurstScalerTest, IdleTimeEndsTheLongBursts) {
  run_for(2s, 1);
  scaler_.record_poll(now_, kNoDeadline);
  scaler_.record_poll(now_ + 5s, kNoDeadline);
  EXPECT_FALSE(scaler_.is_busy());
}

TEST_F(BurstScalerTest, CrowdGetsLongBurstsAndSlackByItsRateWithoutLoad) {
  const auto send_slices = [&](size_t face_count, size_t count_per_ms) {
    for (const TimePoint end_time = now_ + 1s; now_ < end_time; now_ += 1ms) {
      scaler_.record_poll(now_, now_ + 1ms, face_count, count_per_ms);
    }
    EXPECT_FALSE(scaler_.is_busy());
    return scaler_.scale_burst(2000, 2, 48);
  };
  EXPECT_EQ(send_slices(15, 100), 2);
  EXPECT_EQ(send_slices(100, 5), 2);
  EXPECT_EQ(scaler_.get_slack(), 0s);
  EXPECT_NEAR(send_slices(100, 25), 12, 1);
  EXPECT_EQ(send_slices(100, 100), 24);
  EXPECT_EQ(scaler_.get_slack(), 3ms);
}

TEST(LateBurstLimitTest, GrowsOnlyWhileTheReceiverReportsNeitherQueueNorLoss) {
  LateBurstLimit limit;
  const auto repeat_report = [&](const ProbePlan& plan) {
    for (int count = 0; count < 200; ++count) limit.update_limit(plan, 4);
    return limit.update_limit(plan, 4);
  };
  for (const ProbePlan& congested_plan : {ProbePlan{.pause = 8ms}, ProbePlan{.depth = 0.1}}) {
    EXPECT_EQ(repeat_report({.pause = 1ms}), kMaxBurstDatagrams);
    EXPECT_EQ(repeat_report(congested_plan), 4);
  }
}

}  // namespace
}  // namespace rankcast
