#include "face/tcp/arrival_meter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(ArrivalMeterTest, OneRetransmissionTimeoutDoesNotEraseTheRate) {
  constexpr Duration kRtt = 30ms;
  ArrivalMeter meter(kRtt);
  TimePoint now{100s};
  meter.skip_idle_time(now);
  for (int index = 0; index < 500; ++index) meter.count_slice(now += 2ms, kRtt);
  EXPECT_NEAR(meter.get_estimate().delivery_rate_pps, 500, 20);
  meter.count_slice(now + 1s, kRtt);
  EXPECT_GT(meter.get_estimate().delivery_rate_pps, 50);
}

}  // namespace
}  // namespace rankcast
