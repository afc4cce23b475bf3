#include "ordering/admission_controller.hpp"

#include <cmath>
#include <numeric>
#include <span>

namespace rankcast {
namespace {

/// Served consoles then get nearly their link rates, and can replace one that finishes at once.
constexpr double kMinLoad = 1.15;

/// With less demand over the send rate, ordering gains nothing.
constexpr double kMinCongestedLoad = 1.5;

/// If a higher load does not restore the send rate, the capacity has fallen or is not that of one link.
constexpr double kMaxLoad = 3;

constexpr double kTargetUtilization = 0.97;

// The relative change of the load per second: per unit of the utilization's error, and at most.
constexpr double kLoadGain = 20;
constexpr double kMaxLoadGrowth = 1.5;
constexpr double kRecentSampleCount = 3;

/// A shorter backlog ends before the load has fallen.
constexpr double kMinBacklogSeconds = 5;

}  // namespace

double AdmissionController::get_mean_rate(size_t count, size_t skipped_count) const {
  const auto rates = std::span(send_rates_).subspan(skipped_count, count);
  return std::accumulate(rates.begin(), rates.end(), 0.0) / static_cast<double>(count);
}

void AdmissionController::add_sample(TimePoint now, const PortSample& sample) {
  std::shift_right(send_rates_.begin(), send_rates_.end(), 1);
  send_rates_.front() = sample.send_rate;
  if (is_ordering_) {
    update_ordering(now, sample);
  } else {
    update_equal_sharing(now, sample);
  }
}

void AdmissionController::update_equal_sharing(TimePoint now, const PortSample& sample) {
  capacity_ = get_mean_rate(kSamplesPerPeriod);
  const bool is_congested = capacity_ > 0 && sample.demand_rate > kMinCongestedLoad * capacity_ &&
                            sample.backlog_bytes > kMinBacklogSeconds * capacity_;
  congested_count_ = is_congested ? congested_count_ + 1 : 0;
  const bool is_steady = std::abs(get_mean_rate(kSamplesPerPeriod / 2) - capacity_) < 0.03 * capacity_;
  if (congested_count_ < kSamplesPerPeriod || !is_steady || now < retry_time_) return;
  is_ordering_ = true;
  load_ = sample.demand_rate / capacity_;
  shortfall_count_ = 0;
  ++failure_count_;
}

void AdmissionController::update_ordering(TimePoint now, const PortSample& sample) {
  const double interval_s = to_seconds(kPortSampleInterval);
  const double period_rate = get_mean_rate(kSamplesPerPeriod);
  capacity_ =
      std::max(period_rate, std::lerp(capacity_, period_rate, load_ <= kMinLoad ? interval_s / 10 : 0));
  const double error =
      kTargetUtilization - (get_mean_rate(static_cast<size_t>(kRecentSampleCount)) / capacity_);
  load_ = std::max(kMinLoad, load_ * std::exp(interval_s * std::min(kLoadGain * error, kMaxLoadGrowth)));
  if (load_ <= kMinCongestedLoad) failure_count_ = 0;
  shortfall_count_ = load_ < kMaxLoad ? 0 : shortfall_count_ + (error > 0 ? 1 : 0);
  const bool is_all_admitted = get_admitted_rate() > 1.2 * sample.demand_rate;
  if (!is_all_admitted && shortfall_count_ < kSamplesPerPeriod) return;
  is_ordering_ = false;
  congested_count_ = 0;
  retry_time_ = failure_count_ == 0 ? now : now + apply_doublings(4s, failure_count_ - 1, 4);
}

}  // namespace rankcast
