#include "io/input_moderator.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

constexpr TimePoint kLastInputTime{1s};

InputModerator make_moderator(Duration message_interval, size_t message_bytes) {
  InputModerator moderator;
  for (TimePoint now; now <= kLastInputTime; now += message_interval)
    moderator.count_input(now, 1, message_bytes);
  return moderator;
}

TEST(InputModeratorTest, DelaysFrequentInputUntilTheDeadlineOrTheLimit) {
  const InputModerator moderator = make_moderator(200us, 100);
  EXPECT_EQ(moderator.get_delay(kLastInputTime, kNoDeadline, 3ms), 3ms);
  EXPECT_EQ(moderator.get_delay(kLastInputTime, kLastInputTime + 1ms, 3ms), 1ms);
  EXPECT_EQ(moderator.get_delay(kLastInputTime, TimePoint::min(), 3ms), 0ms);
  EXPECT_EQ(moderator.get_delay(kLastInputTime, kNoDeadline, 0ms), 0ms);
  EXPECT_EQ(moderator.get_delay(kLastInputTime + 100ms, kNoDeadline, 3ms), 0ms);
}

TEST(InputModeratorTest, DoesNotDelayInfrequentInput) {
  EXPECT_EQ(make_moderator(10ms, 100).get_delay(kLastInputTime, kLastInputTime + 1ms, 3ms), 0ms);
}

TEST(InputModeratorTest, QueuedInputFitsADefaultSocketBuffer) {
  const Duration delay = make_moderator(50us, 62'500).get_delay(kLastInputTime, kNoDeadline, 3ms);
  EXPECT_GT(delay, 50us);
  EXPECT_LT(delay, 150us);
}

}  // namespace
}  // namespace rankcast
