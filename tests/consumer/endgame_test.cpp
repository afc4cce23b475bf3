#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

constexpr size_t kEndgameContentBytes = 10'000'000;

/// The path of 100 Mbit/s and 20 ms alone needs 0.83 s for the packets, and 0.1 s to connect and start.
constexpr Duration kSinglePathTime = 960ms;

class EndgameTest : public ConsumerTest {
 protected:
  /// Most seeds must finish within `duration`, and every seed within twice that.
  void expect_content_within(Duration duration) {
    EXPECT_TRUE(wait_for_content(duration));
    ASSERT_TRUE(wait_for_content(duration));
  }
};

SEEDED_TEST_F(EndgameTest, SlowPathDoesNotDelayTheFetch) {
  add_server(100, 20ms);
  add_server(0.5, 20ms);
  request_content(kEndgameContentBytes);
  expect_content_within(kSinglePathTime);
  EXPECT_LT(get_rank_waste(), 0.005);
}

SEEDED_TEST_F(EndgameTest, DistantLossyPathDoesNotDelayTheFetch) {
  add_server(100, 20ms);
  const MemoryServer& distant_server = add_server(20, 400ms, 0.1);
  request_content(kEndgameContentBytes);
  expect_content_within(kSinglePathTime);
  EXPECT_FALSE(distant_server.interests.empty());
  EXPECT_LT(get_rank_waste(), 0.005);
}

SEEDED_TEST_F(EndgameTest, PathThatFailsNearTheEndIsReplacedBeforeItsTimeout) {
  add_server(100, 20ms);
  const MemoryServer& failing_server = add_server(5, 100ms);
  request_content(kEndgameContentBytes);
  network_.run_for(800ms);
  network_.block_link(failing_server.link);
  expect_content_within(300ms);
}

SEEDED_TEST_F(EndgameTest, LossFreePathReceivesNoRedundantSlice) {
  add_server(100, 20ms);
  request_content(kEndgameContentBytes);
  expect_content_within(kSinglePathTime);
  network_.run_for(100ms);
  EXPECT_EQ(consumer_.get_counters().slices_non_innovative, 0);
}

SEEDED_TEST_F(EndgameTest, WasteBudgetFollowsTheRangeInsteadOfTheContent) {
  add_server(100, 20ms, 0.1);
  create_content(5 * kEndgameContentBytes);
  consumer_.request_range(manifest_, 0, 1);
  network_.run_for(1s);
  ASSERT_EQ(delivered_indexes_.size(), 1);
  EXPECT_LT(get_rank_waste(), 0.005);
}

SEEDED_TEST_F(EndgameTest, RedundantRepairsStayWithinTheWasteBudget) {
  add_server(100, 20ms, 0.1);
  add_server(30, 60ms, 0.1);
  request_content(kEndgameContentBytes);
  ASSERT_TRUE(wait_for_content(2s));
  network_.run_for(200ms);
  EXPECT_LT(get_rank_waste(), 0.005);
}

}  // namespace
}  // namespace rankcast
