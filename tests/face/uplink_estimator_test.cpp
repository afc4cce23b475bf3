#include "face/udp/uplink_estimator.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// Returns the estimate for 30 Hellos at intervals of 1.5 ms, after two copies of the first. Each occupies
/// the uplink for `get_packet_time(index)`.
template <class Function>
Duration estimate_packet_time(const Function& get_packet_time) {
  UplinkEstimator estimator;
  TimePoint departure_time;
  for (int index = 0; index < 32; ++index) {
    const TimePoint send_time = TimePoint{1h} + (std::max(0, index - 2) * 1500us);
    departure_time = std::max(departure_time, send_time) + get_packet_time(index);
    estimator.add_challenge(departure_time + 40ms, departure_time + 40ms - send_time);
  }
  return estimator.get_packet_time();
}

TEST(UplinkEstimatorTest, MeasuresASlowLinkAndATokenBucket) {
  EXPECT_EQ(estimate_packet_time([](int) { return 2ms; }), 2ms);
  EXPECT_EQ(estimate_packet_time([](int index) { return index < 16 ? 0ms : 5ms; }), 5ms);
}

TEST(UplinkEstimatorTest, IgnoresTwoEqualDelaysOnAFastLink) {
  EXPECT_EQ(estimate_packet_time([](int index) { return index >= 10 && index < 13 ? 3ms : 0ms; }), 0ms);
}

}  // namespace
}  // namespace rankcast
