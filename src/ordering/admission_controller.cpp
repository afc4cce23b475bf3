#include "ordering/admission_controller.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr double kSampleSeconds = to_seconds(kPortSampleInterval);

/// Served consoles then get nearly their link rates, and can replace one that finishes at once.
constexpr double kMinLoad = 1.15;

/// With less demand over the goodput, ordering gains nothing.
constexpr double kMinCongestedLoad = 1.5;

/// A shorter backlog ends before the load has fallen.
constexpr double kMinBacklogSeconds = 5;

/// The rate of a full port varies by less than this. A lower one raises the load.
constexpr double kRateTolerance = 0.03;

// The relative change of the load per second: per unit of the shortfall, and at most.
constexpr double kLoadGain = 20;
constexpr double kMaxLoadGrowth = 1.5;

// The served consoles take up what others release only this fast. Each shortfall slows the descent, so that
// the load stays longer above a value that has proved too low.
constexpr double kMaxDescent = 0.6;
constexpr double kMinDescent = 0.05;
constexpr double kDescentFactor = 0.5;
constexpr double kDescentRecoverySeconds = 6;

/// How much the dips count once the first descent is over.
constexpr double kDipWeight = 0.3;

// A shortfall that lasts at this load shows that the capacity has fallen, or is not that of one link.
constexpr double kMaxLoad = 2;
constexpr double kMaxShortfallSeconds = 0.7;

// Each such time at a low load offsets one failed attempt, because ports change and dips occur by chance.
constexpr double kSuccessSeconds = 6;
constexpr double kMaxSuccessCount = 2;

/// At the lowest load, the capacity follows a lower rate with this delay.
constexpr double kCapacityMemorySeconds = 10;

/// A higher capacity means that the port has recovered, or that a new console does not cross the bottleneck.
constexpr double kMaxCapacityGrowth = 1.2;

/// More loss shows that the port is full, although its rate has fallen.
constexpr double kMaxLossRatio = 0.3;

constexpr Duration kInitialRetryDelay = 8s;
constexpr int kMaxRetryDoublings = 4;

}  // namespace

void AdmissionController::add_sample(TimePoint now, const PortSample& sample) {
  const double decay = get_peak_decay();
  goodputs_.add_sample(sample.goodput, decay);
  send_rates_.add_sample(sample.goodput + sample.loss_rate, decay);
  if (is_ordering_ && get_capacity() > 0) {
    update_load();
    check_attempt(now, sample);
  } else {
    update_equal_sharing(now, sample);
  }
}

double AdmissionController::get_peak_decay() const {
  if (!is_ordering_ || goodputs_.get_mean() < (1 - kMaxLossRatio) * send_rates_.get_mean()) return 1;
  return load_ <= kMinLoad ? kSampleSeconds / kCapacityMemorySeconds : 0;
}

void AdmissionController::update_equal_sharing(TimePoint now, const PortSample& sample) {
  const double capacity = get_capacity();
  const bool is_congested = capacity > 0 && sample.demand_rate > kMinCongestedLoad * capacity &&
                            sample.backlog_bytes > kMinBacklogSeconds * capacity;
  congested_count_ = is_congested ? congested_count_ + 1 : 0;
  // After an attempt, the consoles that have waited need longer to reach their shares.
  const double other_rate = load_ == 0 ? goodputs_.get_mean(kSamplesPerPeriod / 2)
                                       : goodputs_.get_mean(kSamplesPerPeriod, kSamplesPerPeriod);
  const bool is_steady = std::abs(other_rate - capacity) < kRateTolerance * capacity;
  is_ordering_ = congested_count_ >= kSamplesPerPeriod && is_steady && now >= retry_time_;
  if (!is_ordering_) return;
  min_capacity_ = capacity;
  is_confirmed_ = false;
  confirming_count_ = 0;
  load_ = sample.demand_rate / capacity;
  descent_ = kMaxDescent;
  shortfall_ = shortfall_time_s_ = 0;
}

void AdmissionController::update_load() {
  const double utilization =
      std::lerp(std::max(goodputs_.get_recovered_utilization(), send_rates_.get_recovered_utilization()),
                std::max(goodputs_.get_mean_utilization(), send_rates_.get_mean_utilization()),
                is_confirmed_ ? kDipWeight : 0);
  const bool had_shortfall = std::exchange(shortfall_, 1 - kRateTolerance - utilization) > 0;
  if (shortfall_ > 0 && !had_shortfall) descent_ *= kDescentFactor;
  descent_ =
      std::clamp(descent_ * std::exp(kSampleSeconds / kDescentRecoverySeconds), kMinDescent, kMaxDescent);
  const double growth = shortfall_ > 0 ? std::min(kLoadGain * shortfall_, kMaxLoadGrowth)
                                       : descent_ * shortfall_ / kRateTolerance;
  load_ = std::max(kMinLoad, load_ * std::exp(kSampleSeconds * growth));
}

void AdmissionController::check_attempt(TimePoint now, const PortSample& sample) {
  // The window of the utilization must have passed at the low load.
  const bool is_load_low = load_ <= std::max(kMinCongestedLoad, sample.demand_rate / get_capacity() / 3);
  confirming_count_ = is_load_low && shortfall_ < 0 ? confirming_count_ + 1 : 0;
  is_confirmed_ |= confirming_count_ > kSamplesPerPeriod;
  if (load_ <= kMinCongestedLoad && shortfall_ < 0)
    failure_count_ = std::max(-kMaxSuccessCount, failure_count_ - (kSampleSeconds / kSuccessSeconds));
  if (load_ > kMaxLoad && shortfall_ > 0) shortfall_time_s_ += kSampleSeconds;
  if (load_ <= kMinLoad) shortfall_time_s_ = 0;
  min_capacity_ = std::min(min_capacity_, get_capacity());
  if (get_admitted_rate() < kMinLoad * sample.demand_rate && shortfall_time_s_ < kMaxShortfallSeconds &&
      goodputs_.get_mean(kSamplesPerPeriod / 2) < kMaxCapacityGrowth * min_capacity_)
    return;
  is_ordering_ = false;
  congested_count_ = 0;
  const bool has_demand_remained = sample.demand_rate > kMinCongestedLoad * get_goodput();
  if (shortfall_ <= 0 || !has_demand_remained) return;
  if (++failure_count_ > 0.5)
    retry_time_ =
        now + apply_doublings(kInitialRetryDelay, std::lround(failure_count_) - 1, kMaxRetryDoublings);
}

}  // namespace rankcast
