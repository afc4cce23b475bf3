#include "congestion/sender_clock.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace rankcast {
namespace {

class SenderClockTest : public testing::Test {
 protected:
  /// Adds a round trip of 20 ms plus the two queueing delays, 40 ms after the previous one.
  void add_round_trip(Duration downlink_delay = {}, Duration uplink_delay = {}) {
    now_ += 40ms;
    sender_time_ += from_seconds(0.04 * sender_rate_);
    clock_.add_round_trip(now_, sender_time_ - downlink_delay, 20ms + downlink_delay + uplink_delay);
  }

  void add_round_trips(int count) {
    for (int index = 0; index < count; ++index) add_round_trip();
  }

  [[nodiscard]] double get_converted_rate() const {
    return to_seconds(clock_.convert_time(now_ + 2s) - clock_.convert_time(now_ + 1s));
  }

  SenderClock clock_;
  TimePoint now_{100s};
  Duration sender_time_{};
  double sender_rate_ = 1;
};

TEST_F(SenderClockTest, FollowsEachChangeOfTheRate) {
  for (const double rate : {0.9, 1.0, 1.1, 0.99, 1.0}) {
    sender_rate_ = rate;
    add_round_trips(200);
    EXPECT_NEAR(get_converted_rate(), rate, 0.0005);
  }
}

TEST_F(SenderClockTest, QueuesAndJitterChangeNothing) {
  Random random(1);
  for (int index = 0; index < 500; ++index)
    add_round_trip(1us * random.sample_below(30'000), 1us * random.sample_below(30'000));
  for (int index = 0; index < 500; ++index) add_round_trip(index * 1ms, {});
  for (int index = 0; index < 500; ++index) add_round_trip({}, index * 1ms);
  EXPECT_EQ(clock_.convert_time(now_), now_);
}

TEST_F(SenderClockTest, JumpOfAClockLeavesTheRate) {
  for (const Duration jump : {10s, -10s}) {
    add_round_trips(50);
    sender_time_ += jump;
    add_round_trips(50);
    EXPECT_EQ(get_converted_rate(), 1);
  }
}

TEST_F(SenderClockTest, ShortJumpIsNoRateError) {
  for (const Duration jump : {30ms, 300ms, -30ms, -300ms}) {
    add_round_trips(200);
    sender_time_ += jump;
    for (int index = 0; index < 50; ++index) {
      add_round_trip();
      ASSERT_EQ(clock_.convert_time(now_ + 1s), now_ + 1s);
    }
  }
}

TEST_F(SenderClockTest, WrappedRoundTripTimeDoesNotHideALaterDrift) {
  add_round_trips(50);
  add_round_trip(-300ms, 67s);
  sender_time_ += 300ms;
  add_round_trips(50);
  EXPECT_EQ(get_converted_rate(), 1);
  sender_rate_ = 0.99;
  add_round_trips(100);
  EXPECT_NEAR(get_converted_rate(), 0.99, 0.0005);
}

TEST_F(SenderClockTest, ConvertedTimeNeverDecreases) {
  sender_rate_ = 0.9;
  for (int index = 0; index < 100; ++index) {
    const TimePoint expected_min_time = clock_.convert_time(now_ + 40ms);
    add_round_trip();
    ASSERT_GE(clock_.convert_time(now_), expected_min_time);
  }
}

}  // namespace
}  // namespace rankcast
