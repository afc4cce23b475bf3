#include "congestion/report_pool.hpp"

#include <algorithm>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {
namespace {

/// A report expires after one to two epochs.
constexpr Duration kEpochDuration = 2 * kMaxFeedbackInterval;

/// In standard errors. From 1, the margin that one outlier adds cancels its effect on the mean.
constexpr double kPoolMargin = 1.2;

/// A face's goodput cannot rise above this multiple of the mean, which bounds the effect of a false report.
constexpr double kMaxGoodputRatio = 3;

/// Keeps the fair rate usable while all faces are new.
constexpr double kMinFairRatePps = 8;

double compute_excess_loss(const ReportSums& sums) {
  return std::max(0.0, sums.loss - (kPoolMargin * std::sqrt(std::max(sums.squared_loss, 0.0)))) /
         std::max(sums.loss_count, 1.0);
}

double compute_fair_rate_pps(const ReportSums& sums) {
  return std::max(kMinFairRatePps, sums.goodput_pps / sums.member_count);
}

}  // namespace

void ReportSums::add_sums(const ReportSums& sums, double factor) {
  for (const auto member :
       {&ReportSums::face_count, &ReportSums::shared_count, &ReportSums::agreement,
        &ReportSums::queue_delay_s, &ReportSums::member_count, &ReportSums::goodput_pps, &ReportSums::weight,
        &ReportSums::loss_count, &ReportSums::loss, &ReportSums::squared_loss})
    this->*member += factor * sums.*member;
}

ReportPool::Reporter::~Reporter() {
  if (remove_report()) pool_->released_rate_pps_ += sums_.goodput_pps;
}

bool ReportPool::Reporter::remove_report() {
  const auto age = static_cast<size_t>(pool_->epoch_ - epoch_);
  if (age >= pool_->epoch_sums_.size()) return false;
  pool_->epoch_sums_[age].add_sums(sums_, -1);
  return true;
}

void ReportPool::Reporter::submit_report(TimePoint now, const CongestionReport& report) {
  pool_->advance_time(now);
  const ReportSums total = pool_->compute_sums();

  ReportSums sums;
  if (report.link_use == LinkUse::kUnknown) {
    // A new face lowers the fair rate at once, with the probability that it joins the crowd.
    sums.member_count = total.agreement / std::max(total.face_count, 1.0);
  } else {
    sums.face_count = 1;
  }
  if (report.link_use == LinkUse::kShared) {
    sums.shared_count = 1;
    sums.agreement = report.agreement;
    sums.queue_delay_s = to_seconds(report.drain_plan.refill);
    sums.member_count = std::max(report.agreement, 0.1);
  }
  sums.weight = sums.member_count * report.weight;
  sums.goodput_pps = sums.member_count * report.goodput_pps;
  if (total.member_count > kMaxGoodputRatio) {
    // The first faces of a growing crowd are far above the mean, and their rates are its capacity.
    const double previous_pps = epoch_ == pool_->epoch_ ? sums_.goodput_pps : sums_.goodput_pps / 2;
    sums.goodput_pps =
        std::min(sums.goodput_pps,
                 std::max(previous_pps, sums.member_count * kMaxGoodputRatio * compute_fair_rate_pps(total)));
  }
  if (report.excess_loss) {
    sums.loss_count = sums.member_count;
    sums.loss = sums.loss_count * *report.excess_loss;
    sums.squared_loss = sums.loss * sums.loss;
  }
  remove_report();
  sums_ = sums;
  epoch_ = pool_->epoch_;
  pool_->epoch_sums_[0].add_sums(sums_, 1);
}

void ReportPool::advance_time(TimePoint now) {
  released_rate_pps_ *= std::exp(-to_seconds(now - update_time_) / to_seconds(kMaxFeedbackInterval));
  update_time_ = now;
  const int64_t epoch = now.time_since_epoch() / kEpochDuration;
  if (epoch != epoch_) epoch_sums_ = {ReportSums{}, epoch == epoch_ + 1 ? epoch_sums_[0] : ReportSums{}};
  epoch_ = epoch;
}

ReportSums ReportPool::compute_sums() const {
  ReportSums sums = epoch_sums_[0];
  sums.add_sums(epoch_sums_[1], 1);
  return sums;
}

CongestionSummary ReportPool::compute_summary() const {
  ReportSums sums = compute_sums();
  if (sums.shared_count < 2) return {};
  sums.goodput_pps += released_rate_pps_;
  return {.excess_loss = compute_excess_loss(sums),
          .fair_rate_pps = static_cast<uint32_t>(std::min<double>(compute_fair_rate_pps(sums), UINT32_MAX)),
          .mean_weight = sums.weight / sums.member_count,
          .agreement = sums.agreement / sums.shared_count,
          .shared_fraction = sums.shared_count / sums.face_count,
          .queue_delay = from_seconds(sums.queue_delay_s / sums.shared_count)};
}

}  // namespace rankcast
