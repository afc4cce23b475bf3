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

TEST(RepeatPolicy, OnlyANewClientRepeatsItsFirstCreditAfterALoss) {
  using enum RepeatPolicy::SessionKind;
  const auto starts_series = [](RepeatPolicy::SessionKind kind, bool has_loss, uint64_t data_packet_count) {
    const TimePoint now = TimePoint{} + 1h;
    RepeatPolicy policy(now, kind);
    if (has_loss) policy.record_timeout(now, 0);
    policy.begin_packet(now, data_packet_count);
    policy.record_feedback(now);
    return policy.is_in_series();
  };
  EXPECT_TRUE(starts_series(kNewClient, true, 20));
  EXPECT_FALSE(starts_series(kNewClient, true, 0));
  EXPECT_FALSE(starts_series(kNewClient, true, 200));
  EXPECT_FALSE(starts_series(kNewClient, false, 20));
  EXPECT_FALSE(starts_series(kReconnectedClient, true, 20));
  EXPECT_FALSE(starts_series(kPeer, true, 20));
}

}  // namespace
}  // namespace rankcast
