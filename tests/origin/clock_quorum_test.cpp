#include "origin/clock_quorum.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class ClockQuorumTest : public testing::Test {
 protected:
  static constexpr uint64_t kCorrectTime = 1000;
  static constexpr uint64_t kWrongTime = 9000;

  /// Returns the agreed time of an origin that has kWrongTime, after one read of `remote_times`.
  static std::optional<uint64_t> get_agreed_time(uint16_t origin_count, size_t reachable_count,
                                                 const std::vector<uint64_t>& remote_times) {
    std::vector<OriginReport> reports;
    for (const uint64_t unix_time : remote_times) {
      reports.push_back({.status = {.origin_count = origin_count, .unix_time = unix_time}});
      reports.back().description.store_id.bytes[0] = static_cast<uint8_t>(reports.size());
    }
    ClockQuorum clocks(StoreId{});
    clocks.add_samples({}, {}, reports);
    return clocks.get_agreed_time({}, kWrongTime, reachable_count);
  }
};

TEST_F(ClockQuorumTest, TwoOfFiveReachableClocksDecideNothing) {
  EXPECT_EQ(get_agreed_time(5, 5, {kWrongTime}), std::nullopt);
  EXPECT_EQ(get_agreed_time(5, 5, {kWrongTime, kCorrectTime}), kCorrectTime);
}

TEST_F(ClockQuorumTest, OneSlowClockOfThreeSurvivorsDelaysNothing) {
  EXPECT_EQ(get_agreed_time(5, 3, {kCorrectTime, 1}), kCorrectTime);
}

TEST_F(ClockQuorumTest, TwoOfFourClocksDecideOnlyWhileTheOthersAreUnreachable) {
  EXPECT_EQ(get_agreed_time(4, 4, {kWrongTime}), std::nullopt);
  EXPECT_EQ(get_agreed_time(4, 2, {kCorrectTime}), kCorrectTime);
}

}  // namespace
}  // namespace rankcast
