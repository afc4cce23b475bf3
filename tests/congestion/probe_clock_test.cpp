#include "congestion/probe_clock.hpp"

#include <gtest/gtest.h>

#include <thread>
#include <utility>

#include "base/random.hpp"
#include "wire/probe_schedule.hpp"

namespace rankcast {
namespace {

constexpr TimePoint kStartTime{1000s};
constexpr Duration kRtt = 40ms;

/// Delivers the time of `sender` at `now`, after `delay` on a link whose round trip is kRtt.
void deliver_time(TimePoint now, const ProbeClock& sender, ProbeClock& receiver, Duration delay = kRtt / 2) {
  receiver.handle_neighbor_time(now, sender.get_time(now - delay), kRtt);
}

Duration get_offset(const ProbeClock& clock) { return clock.get_time(TimePoint{}); }

TEST(ProbeClockTest, AdvancesToALaterNeighborAndIgnoresAnEarlierOne) {
  ProbeClock early(-5s);
  ProbeClock late(5s);
  deliver_time(kStartTime, early, late);
  deliver_time(kStartTime, late, early);
  EXPECT_EQ(get_offset(early), 5s);
  EXPECT_EQ(get_offset(late), 5s);
}

TEST(ProbeClockTest, QueueingDelayAndNoiseDoNotMoveEqualClocks) {
  const ProbeClock neighbor(3s);
  ProbeClock clock(3s);
  for (const Duration delay : {Duration(500ms), kRtt, (kRtt / 2) - 500us})
    deliver_time(kStartTime, neighbor, clock, delay);
  EXPECT_EQ(get_offset(clock), 3s);
}

TEST(ProbeClockTest, ALargeStepDoesNotWaitForThePreviousOne) {
  ProbeClock clock;
  for (const Duration offset : {10ms, 500ms, 1000ms}) {
    deliver_time(kStartTime, ProbeClock(offset), clock);
    EXPECT_EQ(get_offset(clock), offset);
  }
}

TEST(ProbeClockTest, FollowsADriftingNeighborWithinAFewMilliseconds) {
  ProbeClock clock;
  Duration neighbor_offset{};
  for (TimePoint now = kStartTime; now < kStartTime + 600s; now += 200ms) {
    neighbor_offset += 100us;  // 500 ppm.
    deliver_time(now, ProbeClock(neighbor_offset), clock);
    ASSERT_LT(neighbor_offset - get_offset(clock), 5ms);
  }
}

TEST(ProbeClockTest, ACycleOfAsymmetricLinksChangesThePeriodByLessThanTwoPercent) {
  constexpr Duration kDuration = 100s;
  std::array<ProbeClock, 3> clocks;
  for (TimePoint now = kStartTime; now < kStartTime + kDuration; now += 200ms) {
    for (size_t index = 0; index < clocks.size(); ++index) {
      ProbeClock& successor = clocks[(index + 1) % clocks.size()];
      deliver_time(now, clocks[index], successor, (kRtt / 2) - 5ms);
      deliver_time(now, successor, clocks[index], (kRtt / 2) + 5ms);
    }
  }
  EXPECT_LT(get_offset(clocks[0]), kDuration / 50);
  EXPECT_LT(std::chrono::abs(get_offset(clocks[0]) - get_offset(clocks[1])), kMaxProbePause);
}

TEST(ProbeClockTest, TimestampOffsetKeepsThePhaseAndGrowsByLessThanAPeriod) {
  Random random(1);
  ProbeClock clock(-3600s);
  Duration timestamp_offset = clock.update_timestamp_offset();
  for (int step = 0; step < 1000; ++step) {
    deliver_time(kStartTime, ProbeClock(get_offset(clock) + (random.sample_below(10'000) * 1ms)), clock);
    const Duration previous_offset = std::exchange(timestamp_offset, clock.update_timestamp_offset());
    ASSERT_EQ(get_probe_offset(timestamp_offset), get_probe_offset(get_offset(clock)));
    ASSERT_GE(timestamp_offset, previous_offset);
    ASSERT_LT(timestamp_offset, previous_offset + kProbePeriod);
  }
}

TEST(ProbeClockTest, CopiesOnSeveralThreadsReachTheLatestTime) {
  const ProbeClock clock;
  {
    std::vector<std::jthread> threads;
    for (const Duration last_offset : {997s, 998s, 999s, 1000s}) {
      threads.emplace_back([copy = clock, last_offset]() mutable {
        for (Duration offset = 1s; offset <= last_offset; offset += 1s)
          deliver_time(kStartTime, ProbeClock(offset), copy);
        // The neighbor's next packets repeat a step that another thread has prevented.
        for (int count = 0; count < 4; ++count) deliver_time(kStartTime, ProbeClock(last_offset), copy);
      });
    }
  }
  EXPECT_EQ(get_offset(clock), 1000s);
}

}  // namespace
}  // namespace rankcast
