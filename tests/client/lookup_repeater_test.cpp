#include "client/lookup_repeater.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class LookupRepeaterTest : public testing::Test {
 protected:
  LookupRepeaterTest() {
    repeater.look_up_name("/game/1",
                          [this](TimePoint /*now*/, const RecordPointer& /*record*/) { ++answer_count; });
  }

  /// Fails the running attempt, and polls at the time of the next one.
  Result<TimePoint> fail_attempt() {
    std::exchange(handle_attempt, nullptr)(now, make_error(ErrorCode::kUnavailable, "no response"));
    now = repeater.poll(now, kTimeout).value();
    return repeater.poll(now, kTimeout);
  }

  static constexpr Duration kTimeout = 3s;
  TimePoint now = TimePoint() + 1h;
  size_t answer_count = 0;
  LookupRepeater::AttemptHandler handle_attempt;
  LookupRepeater repeater{
      [this](const std::string& /*name*/, const auto& handler) { handle_attempt = handler; }};
};

TEST_F(LookupRepeaterTest, OnlyAnAnswerEndsTheLookup) {
  ASSERT_TRUE(fail_attempt());
  EXPECT_EQ(answer_count, 0);
  handle_attempt(now, nullptr);
  EXPECT_EQ(answer_count, 1);
  EXPECT_EQ(repeater.poll(now + 1h, kTimeout), kNoDeadline);
}

TEST_F(LookupRepeaterTest, FailsAfterTheTimeoutWhichAPauseRestarts) {
  ASSERT_TRUE(fail_attempt() && fail_attempt());
  repeater.restart_timeout();
  ASSERT_TRUE(fail_attempt() && fail_attempt());
  const Result<TimePoint> result = fail_attempt();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "cannot look up /game/1: no response");
  EXPECT_EQ(answer_count, 0);
}

}  // namespace
}  // namespace rankcast
