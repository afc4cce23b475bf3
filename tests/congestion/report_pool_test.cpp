#include "congestion/report_pool.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace rankcast {
namespace {

constexpr DrainPlan kPlan{.pause = 5ms};

/// Each face repeats its report every 10 ms for one second.
CongestionSummary summarize_reports(const std::vector<CongestionReport>& reports) {
  ReportPool pool;
  std::vector<ReportPool::Reporter> reporters(reports.size());
  for (TimePoint now{100s}; now < TimePoint{101s}; now += 10ms) {
    for (size_t index = 0; index < reports.size(); ++index)
      pool.add_report(now, reporters[index], reports[index]);
  }
  return pool.get_summary();
}

TEST(ReportPoolTest, AveragesTheFacesOnSharedLinks) {
  std::vector<CongestionReport> reports(50, {kPlan, 0.07, 100});
  reports.resize(100, {kPlan, -0.01, 300});
  reports.resize(125, {kPlan});
  const CongestionSummary summary = summarize_reports(reports);
  EXPECT_EQ(summary.shared_rate_pps, 200);
  EXPECT_NEAR(summary.excess_loss, 0.025, 0.005);
}

TEST(ReportPoolTest, OneFalseReporterCreatesNoSummary) {
  EXPECT_EQ(summarize_reports({{kPlan, 0.49, 1}}), CongestionSummary{});
}

TEST(ReportPoolTest, OneFalseReporterHardlyMovesASummary) {
  for (const uint32_t false_rate_pps : {1U, UINT32_MAX}) {
    std::vector<CongestionReport> reports(99, {kPlan, 0.0, 1000});
    reports.push_back({kPlan, 0.49, false_rate_pps});
    const CongestionSummary summary = summarize_reports(reports);
    EXPECT_EQ(summary.excess_loss, 0);
    EXPECT_NEAR(summary.shared_rate_pps, 1000, 20);
  }
}

TEST(ReportPoolTest, HalfOfTheFacesOnSharedLinksGiveNoRate) {
  std::vector<CongestionReport> reports(50, {kPlan, 0.0, 100});
  reports.resize(100, {kPlan});
  EXPECT_EQ(summarize_reports(reports).shared_rate_pps, 0);
}

TEST(ReportPoolTest, SummaryExpiresWithItsFaces) {
  ReportPool pool;
  std::array<ReportPool::Reporter, 3> reporters;
  pool.add_report(TimePoint{100s}, reporters[0], {kPlan, 0.3, 100});
  pool.add_report(TimePoint{100s}, reporters[1], {kPlan, 0.3, 100});
  ASSERT_GT(pool.get_summary().shared_rate_pps, 0);
  pool.add_report(TimePoint{110s}, reporters[2], {});
  EXPECT_EQ(pool.get_summary(), CongestionSummary{});
}

}  // namespace
}  // namespace rankcast
