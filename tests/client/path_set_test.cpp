// Failover, backup paths, budgets and the rate limit, measured at simulated links.
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {
namespace {

using testbed::Direction;
using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;
using testing::Gt;
using testing::HasSubstr;

class PathSetTest : public FetchFixture {
 public:
  PathSetTest() : FetchFixture(100'000'000) {}

  double measure_total_rate(Duration duration) {
    const std::vector<double> rates_mbps = measure_rates(duration);
    return std::reduce(rates_mbps.begin(), rates_mbps.end());
  }
};

TEST_F(PathSetTest, CompletesIfFirstLinkIsDeadFromTheStart) {
  network.block_link(add_path().link);
  add_path(100);
  start_fetch();
  EXPECT_TRUE(network.run_until([&] { return fetch->get_progress().verified_bytes > 0; }, 500ms));
  EXPECT_TRUE(wait_for_result());
}

TEST_F(PathSetTest, SurvivesEachLinkFailingAndUsesItAfterItReturns) {
  const std::array links{add_path().link, add_path().link};
  start_fetch();
  network.run_for(2s);
  for (const testbed::LinkId link : links) {
    network.block_link(link);
    network.run_for(4s);
    network.unblock_link(link);
    network.run_for(2s);
    EXPECT_THAT(measure_rates(2s), Each(Gt(18)));
  }
  EXPECT_TRUE(wait_for_result());
  EXPECT_LT(max_progress_gap, 1s);
}

TEST_F(PathSetTest, AddsAndRemovesPathsDuringTheFetch) {
  add_path();
  const Server& second = add_server();
  start_fetch();
  network.run_for(1s);
  EXPECT_EQ(fetch->add_path({.routers = {second.path}}), 1);
  network.run_for(2s);
  EXPECT_THAT(measure_rates(2s), Each(Gt(18)));
  fetch->remove_path(0);
  network.run_for(200ms);
  EXPECT_THAT(measure_rates(2s), ElementsAre(0, Gt(18)));
  EXPECT_EQ(fetch->get_path_statistics()[0].state, PathState::kRemoved);
  EXPECT_TRUE(wait_for_result());
}

TEST_F(PathSetTest, UsesBackupPathOnlyDuringAnOutage) {
  const Server& primary = add_path(20, 20ms, 0.08);
  add_path(20, 60ms);
  options.paths[1].is_backup = true;
  start_fetch();
  EXPECT_THAT(measure_rates(10s), ElementsAre(Gt(15), 0));
  EXPECT_EQ(fetch->get_path_statistics()[1].state, PathState::kStandby);
  network.block_link(primary.link);
  network.run_for(2s);
  EXPECT_GT(measure_rates(2s)[1], 18);
  network.unblock_link(primary.link);
  network.run_for(2s);
  EXPECT_THAT(measure_rates(5s), ElementsAre(Gt(18), 0));
  EXPECT_TRUE(wait_for_result());
  EXPECT_LT(max_progress_gap, 1s);
}

class BudgetTest : public PathSetTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(BudgetTest, UsesTheBudgetWithoutExceedingIt) {
  const auto [budget_bytes, rtt_ms] = GetParam();
  const Server& server = add_path(200, std::chrono::milliseconds(rtt_ms), 0.05);
  options.paths[0].budget_bytes = budget_bytes;
  start_fetch();
  EXPECT_THAT(wait_for_error().message, HasSubstr("the byte budget is exhausted"));
  const uint64_t used_bytes = get_sent_bytes(server) + get_sent_bytes(server, Direction::kUplink);
  EXPECT_LE(used_bytes, budget_bytes);
  EXPECT_GE(used_bytes, (0.98 * budget_bytes) - 70'000);
}

INSTANTIATE_TEST_SUITE_P(BudgetsAndRtts, BudgetTest,
                         testing::Combine(testing::Values(100'000, 1'000'000, 30'000'000),
                                          testing::Values(2, 60, 600)));

TEST_F(PathSetTest, CompletesOverOtherPathAfterBudgetIsExhausted) {
  add_path();
  const Server& metered = add_path(100);
  options.paths[1].budget_bytes = 10'000'000;
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_LE(get_sent_bytes(metered), 10'000'000);
  EXPECT_LT(max_progress_gap, 1s);
}

class RateLimitTest : public PathSetTest, public testing::WithParamInterface<double> {};

TEST_P(RateLimitTest, HoldsOverUnequalLossyPathsAndAfterOneFails) {
  const double limit_mbps = GetParam();
  add_path(100, 20ms, 0.02);
  add_path(3, 60ms, 0.06);
  const Server& third = add_path(100, 40ms, 0.01);
  options.rate_limit_bps = limit_mbps * 1e6;
  start_fetch();
  network.run_for(2s);
  EXPECT_NEAR(measure_total_rate(5s), limit_mbps, 0.05 * limit_mbps);
  network.block_link(third.link);
  network.run_for(2s);
  EXPECT_NEAR(measure_total_rate(5s), limit_mbps, 0.05 * limit_mbps);
}

INSTANTIATE_TEST_SUITE_P(Limits, RateLimitTest, testing::Values(1, 10, 50));

TEST_F(PathSetTest, AppliesChangedRateLimit) {
  add_path(50);
  start_fetch();
  network.run_for(1s);
  fetch->set_rate_limit(5e6);
  network.run_for(500ms);
  EXPECT_NEAR(measure_total_rate(4s), 5, 0.25);
  fetch->set_rate_limit(std::nullopt);
  network.run_for(2s);
  EXPECT_GT(measure_total_rate(2s), 45);
}

}  // namespace
}  // namespace rankcast
