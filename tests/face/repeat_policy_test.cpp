#include "face/udp/repeat_policy.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(RepeatPolicy, SlowUplinkEstimateSpacesRepeatsButHardlyDelaysReplies) {
  const TimePoint now = TimePoint{} + 1h;
  RepeatPolicy policy(now, RepeatPolicy::SessionKind::kPeer);
  RttEstimator rtt;
  rtt.add_sample(20ms);
  policy.start_series();
  policy.begin_packet(now, 0);
  EXPECT_GE(policy.finish_packet(now, rtt, 200ms, true), now + 200ms);
  EXPECT_LE(policy.get_link_idle_time(), now + 50ms);
}

}  // namespace
}  // namespace rankcast
