// Each baseline exhibits the failure that it is the reference for.
#include <gtest/gtest.h>

#include "io/posix_file_system.hpp"
#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

SimulatedRun simulate_baseline(std::string_view baseline, const std::string& file_name,
                               std::map<std::string, std::string> replacements) {
  std::string text = read_text_file(SCENARIO_DIRECTORY "/" + file_name).value();
  replacements["[run]"] = fmt::format("[run]\nbaseline = \"{}\"", baseline);
  for (const auto& [pattern, replacement] : replacements)
    text.replace(text.find(pattern), pattern.size(), replacement);
  SimulatedRun run = simulate_text(text);
  EXPECT_EQ(run.get_metric("corrupt_output_count"), 0);
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0) << run.summary;
  return run;
}

/// Fetches 3 MB over four paths under one parent.
double measure_rank_waste(std::string_view baseline) {
  return simulate_baseline(baseline, "shared-parent.toml", {{"100_000_000", "3_000_000"}})
      .get_metric("non_innovative_ratio");
}

TEST(BaselinesTest, UnmixedForwardingWastesRank) { EXPECT_GT(measure_rank_waste("unmixed_forwarding"), 0.3); }

TEST(BaselinesTest, CounterRuleWastesRank) { EXPECT_GT(measure_rank_waste("counter_rule"), 0.3); }

TEST(BaselinesTest, FixedTimersMultiplyRequestsAndEntriesOnlyWhileTheUpstreamIsPaused) {
  const SimulatedRun run = simulate_baseline("per_request_timers", "upstream-pause.toml",
                                             {{"100_000_000", "8_000_000"},
                                              {"count = 100", "count = 1"},
                                              {"at_s = 10", "at_s = 1.5"},
                                              {"duration_s = 10", "duration_s = 2"}});
  for (const Series series : {Series::kClientPacketsSent, Series::kPendingEntries}) {
    const std::vector<double>& values = run.record.series.get_values(series);
    const double value_before_pause = values.at(2);
    const double value_at_end_of_pause = values.at(6);
    EXPECT_GT(value_at_end_of_pause, 2 * value_before_pause);
  }
  EXPECT_LT(run.get_metric("non_innovative_ratio"), 0.1);
}

TEST(BaselinesTest, DisjointRangesWasteNoRank) { EXPECT_LT(measure_rank_waste("uncoded_multipath"), 0.005); }

}  // namespace
}  // namespace rankcast::testbed
