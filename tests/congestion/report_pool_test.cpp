#include "congestion/report_pool.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace rankcast {
namespace {

CongestionReport make_shared_report(double excess_loss, uint32_t goodput_pps) {
  return {
      .excess_loss = excess_loss, .link_use = LinkUse::kShared, .agreement = 1, .goodput_pps = goodput_pps};
}

class ReportPoolTest : public testing::Test {
 protected:
  /// Adds one face for each report, which it repeats every 10 ms for one second.
  CongestionSummary add_faces(const std::vector<CongestionReport>& reports) {
    while (reporters_.size() < reports.size()) reporters_.emplace_back(pool_);
    for (const TimePoint end_time = now_ + 1s; now_ < end_time; now_ += 10ms) {
      for (size_t index = 0; index < reports.size(); ++index)
        reporters_[index].submit_report(now_, reports[index]);
    }
    return get_summary();
  }

  [[nodiscard]] CongestionSummary get_summary() const { return reporters_.front().get_summary(); }

  TimePoint now_{100s};
  ReportPool pool_;
  std::deque<ReportPool::Reporter> reporters_;
};

TEST_F(ReportPoolTest, AveragesTheFacesOnSharedLinks) {
  std::vector<CongestionReport> reports(50, make_shared_report(0.07, 100));
  reports.resize(100, make_shared_report(-0.01, 300));
  reports.resize(125, {.link_use = LinkUse::kPrivate, .goodput_pps = 9000});
  const CongestionSummary summary = add_faces(reports);
  EXPECT_NEAR(summary.fair_rate_pps, 200, 1);
  EXPECT_NEAR(summary.excess_loss, 0.025, 0.005);
  EXPECT_DOUBLE_EQ(summary.shared_fraction, 0.8);
}

TEST_F(ReportPoolTest, ArrivalLowersTheFairRateAtOnce) {
  add_faces(std::vector(3, make_shared_report(0, 400)));
  reporters_.emplace_back(pool_).submit_report(now_, {});
  EXPECT_EQ(get_summary().fair_rate_pps, 300);
}

TEST_F(ReportPoolTest, DepartureRaisesTheFairRateAtOnce) {
  add_faces(std::vector(3, make_shared_report(0, 400)));
  reporters_.pop_back();
  EXPECT_EQ(get_summary().fair_rate_pps, 600);
}

TEST_F(ReportPoolTest, OneFalseReporterCreatesNoSummary) {
  EXPECT_EQ(add_faces({make_shared_report(0.49, 1)}), CongestionSummary{});
}

TEST_F(ReportPoolTest, OneFalseReporterHardlyMovesASummary) {
  for (const uint32_t false_rate_pps : {1U, UINT32_MAX}) {
    std::vector<CongestionReport> reports(99, make_shared_report(0, 1000));
    reports.push_back(make_shared_report(0.49, false_rate_pps));
    const CongestionSummary summary = add_faces(reports);
    EXPECT_EQ(summary.excess_loss, 0);
    EXPECT_NEAR(summary.fair_rate_pps, 1000, 20);
  }
}

TEST_F(ReportPoolTest, SummaryExpiresWithItsReports) {
  ASSERT_GT(add_faces(std::vector(2, make_shared_report(0.3, 100))).fair_rate_pps, 0);
  reporters_.emplace_back(pool_).submit_report(now_ + 1s, {});
  EXPECT_EQ(get_summary(), CongestionSummary{});
}

}  // namespace
}  // namespace rankcast
