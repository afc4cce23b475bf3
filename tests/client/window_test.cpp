// The number of generations that a client keeps in flight.
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {
namespace {

class WindowTest : public FetchFixture {
 public:
  WindowTest() : FetchFixture(4'000'000'000) {}

  double measure_steady_rate_mbps() {
    start_fetch();
    network.run_for(6s);
    return measure_rates(2s)[0];
  }
};

SEEDED_TEST_F(WindowTest, FillsALongFastLossyPath) {
  add_path(1000, 300ms, 0.02);
  expect_rate(measure_steady_rate_mbps(), 1000 / kMaxStretch, 1000);
}

SEEDED_TEST_F(WindowTest, DeliversAtMostItsLimitPerRoundTrip) {
  add_path(1000, 200ms);
  options.window_limit_bytes = 8 * kGenerationBytes;
  const double limit_mbps = static_cast<double>(options.window_limit_bytes) * 8 / 0.2 / 1e6;
  const double rate_mbps = measure_steady_rate_mbps();
  expect_rate(rate_mbps, 0.8 * limit_mbps, limit_mbps);
  ASSERT_LE(rate_mbps, 1.2 * limit_mbps);
}

SEEDED_TEST_F(WindowTest, TheSmallestLimitKeepsHalfOfItsRateAtTenPercentLoss) {
  add_path(300, 200ms, 0.1);
  options.window_limit_bytes = 4 * kGenerationBytes;
  start_fetch();
  network.run_for(6s);
  const uint64_t initial_bytes = fetch->get_progress().verified_bytes;
  network.run_for(20s);
  const uint64_t loss_free_bytes = options.window_limit_bytes * (20s / 220ms);
  ASSERT_GT(fetch->get_progress().verified_bytes - initial_bytes, loss_free_bytes / 2);
}

SEEDED_TEST_F(WindowTest, TheSmallestLimitSurvivesAFailedPath) {
  add_path();
  const Server& failing_server = add_path();
  options.window_limit_bytes = 4 * kGenerationBytes;
  start_fetch();
  network.run_for(2s);
  network.block_link(failing_server.link);
  network.run_for(2s);
  expect_rate(measure_rates(2s)[0], 18, 20);
}

}  // namespace
}  // namespace rankcast
