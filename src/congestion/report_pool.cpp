#include "congestion/report_pool.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/congestion_controller.hpp"

namespace rankcast {
namespace {

/// In standard errors. From 1, the margin that one outlier adds cancels its effect on the mean.
constexpr double kPoolMargin = 1.2;

/// Fewer faces on shared links say little about the path of a new face. Timing noise makes many private links
/// look shared.
constexpr double kMinSharedFraction = 0.75;

/// A policer adds no delay, so the summary is a new face's only evidence of it, also between two losses.
constexpr Duration kLossMemory = 3s;

/// A new face takes its share for about this many intervals before it reports a rate.
constexpr double kNewFaceIntervals = 2;

}  // namespace

double ReportPool::Interval::get_excess_loss() const {
  return std::max(0.0, loss_sum - (kPoolMargin * std::sqrt(squared_loss_sum))) / std::max(loss_count, 1.0);
}

uint32_t ReportPool::Interval::get_shared_rate_pps() const {
  if (rate_count < std::max(2.0, kMinSharedFraction * face_count)) return 0;
  // The highest rate counts as at most three times the mean of the others.
  const double other_sum_pps = rate_sum_pps - max_rate_pps;
  return static_cast<uint32_t>(
      (other_sum_pps + std::min(max_rate_pps, 3 * other_sum_pps / (rate_count - 1))) /
      (rate_count + std::min(kNewFaceIntervals * new_face_count, rate_count)));
}

void ReportPool::add_report(TimePoint now, Reporter& reporter, const CongestionReport& report) {
  if (now >= interval_end_time_) start_interval(now);
  const auto claim_interval = [&](uint32_t& number) {
    return std::exchange(number, interval_number_) != interval_number_;
  };
  if (std::exchange(reporter.is_new, false)) ++interval_.new_face_count;
  if (report.drain_plan.pause > 0ns && claim_interval(reporter.face_interval)) ++interval_.face_count;
  if (report.excess_loss && claim_interval(reporter.loss_interval)) {
    ++interval_.loss_count;
    interval_.loss_sum += *report.excess_loss;
    interval_.squared_loss_sum += *report.excess_loss * *report.excess_loss;
  }
  if (report.shared_rate_pps > 0 && claim_interval(reporter.rate_interval)) {
    ++interval_.rate_count;
    interval_.rate_sum_pps += report.shared_rate_pps;
    interval_.max_rate_pps = std::max<double>(interval_.max_rate_pps, report.shared_rate_pps);
    // A crowd can double within one interval.
    if (interval_.rate_count > previous_rate_count_)
      summary_.shared_rate_pps = interval_.get_shared_rate_pps();
  }
}

void ReportPool::start_interval(TimePoint now) {
  const bool is_stale = now - kMaxFeedbackInterval >= interval_end_time_;
  if (is_stale) interval_ = {};
  const double excess_loss = interval_.get_excess_loss();
  if (excess_loss > 2 * kNegligibleLossRate) loss_expiry_time_ = now + kLossMemory;
  summary_ = {std::max(excess_loss, now < loss_expiry_time_ ? kSummaryLossUnit : 0),
              interval_.get_shared_rate_pps()};
  previous_rate_count_ = std::exchange(interval_, {}).rate_count;
  interval_end_time_ = now + kMaxFeedbackInterval;
  ++interval_number_;
}

}  // namespace rankcast
