// What a simulated run in a seeded test must show for every seed.
#pragma once

#include "testbed/simulator/simulated_run.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast::testbed {

/// Each fetch must complete within twice the reference time of `stretch_metric`.
inline void assert_fetches_succeed(const SimulatedRun& run, std::string_view stretch_metric) {
  ASSERT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  ASSERT_LT(run.get_metric(stretch_metric), 2) << run.summary;
}

}  // namespace rankcast::testbed
