// Faces share wake-ups within their slack.
#include <gtest/gtest.h>

#include "face/face_registry.hpp"
#include "face/paced_sender.hpp"
#include "face/slice_rate_limiter.hpp"

namespace rankcast {
namespace {

TEST(PacerTest, SlackKeepsTheRateAndBoundsTheBurstSize) {
  for (const double rate_pps : {50.0, 1e3, 1e4, 1e5}) {
    for (const size_t burst_packets : {2, 4, 16, 48}) {
      Pacer pacer;
      pacer.set_rate({}, rate_pps, burst_packets, {.link_use = LinkUse::kPrivate});
      size_t packet_count = 0;
      for (TimePoint now; now < TimePoint(1s); now = pacer.get_send_time(SIZE_MAX) + pacer.get_slack()) {
        const size_t count = pacer.take_tokens(now, SIZE_MAX, {});
        EXPECT_LE(count, std::min(burst_packets * 3 / 2, kMaxBurstDatagrams));
        packet_count += count;
      }
      EXPECT_NEAR(packet_count, rate_pps, 2 * burst_packets);
    }
  }
}

TEST(PacedSenderTest, OnlyAReceiverThatStatesAMaximumBurstGetsTheSlackOfACrowd) {
  FaceContext context(FaceTableOptions{});
  TimePoint now{100s};
  for (; now < TimePoint(101s); now += 1ms) context.burst_scaler.record_poll(now, now + 1ms, 100, 100);
  const FaceInfo info;
  PacedSender sender(context, info);
  sender.handle_feedback(now, {.pacing_rate_pps = 5000, .burst_packets = 4});
  EXPECT_LT(sender.get_slack(), 500us);
  EXPECT_FALSE(sender.has_long_bursts());
  sender.handle_feedback(now, {.pacing_rate_pps = 5000, .burst_packets = 4, .max_burst_packets = 40});
  EXPECT_EQ(sender.get_slack(), 3ms);
  EXPECT_TRUE(sender.has_long_bursts());
  sender.handle_feedback(now, {.pacing_rate_pps = 5000,
                               .burst_packets = 4,
                               .congestion_report = CongestionReport{.signature = kLossSignature},
                               .max_burst_packets = 40});
  EXPECT_EQ(sender.get_slack(), 0ms);
}

TEST(SliceRateLimiterTest, SlackOfACrowdKeepsTheRate) {
  constexpr double kRatePps = 100'000;
  FaceContext context(FaceTableOptions{});
  TimePoint now{100s};
  for (; now < TimePoint(101s); now += 1ms) context.burst_scaler.record_poll(now, now + 1ms, 100, 100);
  const FaceInfo info;
  SliceRateLimiter limiter(context, info);
  size_t total_count = 0;
  for (; now < TimePoint(102s); now = limiter.get_send_time() + context.burst_scaler.get_slack()) {
    const size_t count = limiter.begin_burst(now, kRatePps, SIZE_MAX);
    limiter.finish_burst(now, kRatePps, count, 1);
    total_count += count;
  }
  EXPECT_NEAR(total_count, kRatePps, 0.01 * kRatePps);
}

TEST(FaceRegistryTest, WakesAtTheLastDeadlineWithinTheSlackOfEarlierFaces) {
  FaceContext context(FaceTableOptions{});
  FaceRegistry registry(context);
  const auto add_face = [&](Duration deadline, Duration slack) {
    Face& face = registry.add_face({.is_outgoing = true});
    face.slack = slack;
    registry.set_deadline(face, TimePoint(deadline));
  };
  for (int index = 0; index < 16; ++index) registry.add_face({.is_outgoing = true});
  EXPECT_EQ(registry.get_wake_time({}, 32), kNoDeadline);
  add_face(10ms, 10ms);
  add_face(21ms, 10ms);
  EXPECT_EQ(registry.get_wake_time({}, 32), TimePoint(10ms));
  add_face(12ms, 10ms);
  add_face(19ms, 0ms);
  EXPECT_EQ(registry.get_wake_time({}, 32), TimePoint(19ms));
  EXPECT_EQ(registry.get_wake_time({}, 2), TimePoint(12ms));
  EXPECT_EQ(registry.get_wake_time(TimePoint(11ms), 32), TimePoint(10ms));
  add_face(14ms, 1ms);
  EXPECT_EQ(registry.get_wake_time({}, 32), TimePoint(14ms));
}

}  // namespace
}  // namespace rankcast
