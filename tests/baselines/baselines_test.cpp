// Each baseline exhibits the failure that it is the reference for.
#include <gtest/gtest.h>

#include "io/posix_file_system.hpp"
#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

/// Fetches 3 MB over four paths under one parent.
double measure_rank_waste(const std::string& baseline) {
  std::string text = read_text_file(SCENARIO_DIRECTORY "/shared-parent.toml").value();
  const auto replace_text = [&](std::string_view pattern, const std::string& replacement) {
    text.replace(text.find(pattern), pattern.size(), replacement);
  };
  replace_text("100_000_000", "3_000_000");
  replace_text("[run]", fmt::format("[run]\nbaseline = \"{}\"", baseline));
  const SimulatedRun run = simulate_text(text);
  EXPECT_EQ(run.get_metric("corrupt_output_count"), 0);
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  return run.get_metric("non_innovative_ratio");
}

TEST(BaselinesTest, UnmixedForwardingWastesRank) { EXPECT_GT(measure_rank_waste("unmixed_forwarding"), 0.3); }

TEST(BaselinesTest, CounterRuleWastesRank) { EXPECT_GT(measure_rank_waste("counter_rule"), 0.3); }

TEST(BaselinesTest, FixedTimersRequestDuplicates) {
  EXPECT_GT(measure_rank_waste("per_request_timers"), 0.3);
}

TEST(BaselinesTest, DisjointRangesWasteNoRank) { EXPECT_LT(measure_rank_waste("uncoded_multipath"), 0.005); }

}  // namespace
}  // namespace rankcast::testbed
