#include "face/tcp/arrival_meter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class ArrivalMeterTest : public testing::Test {
 protected:
  ArrivalMeterTest() { meter_.skip_idle_time(now_); }

  void receive_slices(int count, Duration spacing) {
    for (int index = 0; index < count; ++index) meter_.count_slice(now_ += spacing);
  }
  [[nodiscard]] double get_rate_pps() const { return meter_.get_estimate().delivery_rate_pps; }

  ArrivalMeter meter_{30ms};
  TimePoint now_{100s};
};

TEST_F(ArrivalMeterTest, OneOutageDoesNotEraseTheRate) {
  receive_slices(500, 2ms);
  EXPECT_NEAR(get_rate_pps(), 500, 20);
  receive_slices(1, 5s);
  EXPECT_GT(get_rate_pps(), 200);
}

TEST_F(ArrivalMeterTest, FindsARateOfLessThanOneSlicePerRoundTrip) {
  receive_slices(60, 200ms);
  EXPECT_NEAR(get_rate_pps(), 5, 0.5);
}

TEST_F(ArrivalMeterTest, IgnoresTheWaitsOfTheSender) {
  receive_slices(500, 2ms);
  for (int wait_count = 0; wait_count < 30; ++wait_count) {
    now_ += 300ms;
    meter_.skip_sender_idle_time(now_, now_.time_since_epoch() - 7s);
    meter_.count_slice(now_);
    receive_slices(20, 2ms);
  }
  EXPECT_NEAR(get_rate_pps(), 500, 50);
}

TEST_F(ArrivalMeterTest, CorrectsTheInitialRateAfterASlowHandshake) {
  ArrivalMeter meter(400ms);
  meter.set_min_rtt(30ms);
  EXPECT_EQ(meter.get_estimate().delivery_rate_pps, get_rate_pps());
}

}  // namespace
}  // namespace rankcast
