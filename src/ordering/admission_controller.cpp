#include "ordering/admission_controller.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr double kSampleSeconds = to_seconds(kPortSampleInterval);

/// The excess covers errors of the declared rates. It slows the served consoles by as much.
constexpr double kMinLoad = 1.05;

/// With less demand over the goodput, ordering gains nothing.
constexpr double kMinCongestedLoad = 1.5;

/// A shorter backlog ends before the order gains anything.
constexpr double kMinBacklogSeconds = 5;

/// The rate of a full port varies by less than this. A lower one adds to the deficit.
constexpr double kRateTolerance = 0.03;

/// The most time of the port that an attempt may lose. The load has then doubled without filling the port.
constexpr double kMaxDeficitSeconds = 0.5;

/// The dip after one console has finished costs less.
constexpr double kMinorDeficitSeconds = 0.1;

// Each such time with a minor deficit offsets one failed attempt, because ports change and upstreams stall.
constexpr double kSuccessSeconds = 6;
constexpr double kMaxSuccessCount = 2;

// Above this deficit, 1.4 times the load has not filled the port, so the capacity follows the lower rate with
// this delay. At a lower load, the shortfall may be due to overstated link rates. Following it would admit
// still less, without end.
constexpr double kSlowPortDeficitSeconds = 0.25;
constexpr double kCapacityMemorySeconds = 10;

/// Only equal sharing can show a larger fall.
constexpr double kMinCapacityFraction = 0.9;

/// A higher capacity means that the port has recovered, or that a new console does not cross the bottleneck.
constexpr double kMaxCapacityGrowth = 1.2;

/// Even consoles that all share a few links use more of the capacity, so the port has slowed.
constexpr double kMinUtilization = 1.0 / 3;

/// Above this, the CPU is the port. Its rate varies by a fifth, with the bursts and with other processes, so
/// only the load shows that it is full (journal/saturation.md).
constexpr double kSaturatedCpuLoad = 0.85;
constexpr double kTargetCpuLoad = 0.95;

// A host that stalls varies the goodput under equal sharing too. That noise widens all tolerances, and the
// load rises instead, because the goodput no longer shows whether the port is full. An attempt cannot measure
// the noise, so it forgets it slowly.
constexpr double kNoiseMemorySeconds = 8;
constexpr double kOrderedNoiseMemorySeconds = 120;
constexpr double kMaxNoise = 0.5;
constexpr double kLoadPerNoise = 3;

constexpr Duration kInitialRetryDelay = 8s;
constexpr int kMaxRetryDoublings = 4;

}  // namespace

double AdmissionController::get_admitted_rate() const {
  // The peak needs two periods to follow a port that has grown.
  const double capacity = std::max(get_capacity(), goodputs_.get_mean(kSamplesPerPeriod / 2));
  return kMinLoad * std::exp2((deficit_s_ / kMaxDeficitSeconds) + cpu_headroom_.value_or(0)) *
         (1 + (kLoadPerNoise * get_excess_noise())) * capacity;
}

void AdmissionController::add_sample(TimePoint now, const PortSample& sample) {
  cpu_loads_.add_sample(sample.cpu_load, 1);
  const double decay = get_peak_decay();
  goodputs_.add_sample(sample.goodput, decay);
  send_rates_.add_sample(sample.goodput + sample.loss_rate, decay);
  // Equal sharing would overload the slowed port for seconds.
  if (constexpr size_t kCount = kSamplesPerPeriod / 4;
      is_rate_confirmed() && get_excess_noise() == 0 &&
      goodputs_.get_mean(kCount) < kMinUtilization * get_capacity()) {
    goodputs_.discard_samples(kCount);
    send_rates_ = goodputs_;
    max_capacity_ = 0;
    deficit_s_ = 0;
  }
  if (is_ordering_ && get_capacity() > 0) {
    noise_ *= 1 - (kSampleSeconds / kOrderedNoiseMemorySeconds);
    update_deficit();
    update_cpu_headroom();
    check_attempt(now, sample);
  } else {
    update_equal_sharing(now, sample);
  }
}

bool AdmissionController::is_cpu_saturated() const { return cpu_loads_.get_mean() > kSaturatedCpuLoad; }

double AdmissionController::get_excess_noise() const {
  return std::clamp(noise_ - kRateTolerance, 0.0, kMaxNoise);
}

void AdmissionController::update_noise(bool is_congested) {
  congested_count_ = is_congested ? congested_count_ + 1 : 0;
  // The two periods must not include the start of the crowd or the end of an attempt.
  if (congested_count_ < 3 * kSamplesPerPeriod) return;
  const double previous_rate = goodputs_.get_mean(kSamplesPerPeriod, kSamplesPerPeriod);
  // The tolerances must cover most differences, so the noise is twice their mean.
  const double variation =
      std::abs(goodputs_.get_mean() - previous_rate) / std::max(goodputs_.get_mean(), previous_rate);
  noise_ = std::lerp(noise_, 2 * variation, kSampleSeconds / kNoiseMemorySeconds);
}

double AdmissionController::get_peak_decay() const {
  if (!is_ordering_ || is_cpu_saturated()) return 1;
  return deficit_s_ > kSlowPortDeficitSeconds && get_capacity() > kMinCapacityFraction * max_capacity_
             ? kSampleSeconds / kCapacityMemorySeconds
             : 0;
}

void AdmissionController::update_equal_sharing(TimePoint now, const PortSample& sample) {
  const double capacity = get_capacity();
  const bool is_congested = capacity > 0 && sample.demand_rate > kMinCongestedLoad * capacity &&
                            sample.backlog_bytes > kMinBacklogSeconds * capacity;
  ++sample_count_;
  update_noise(is_congested);
  // After an attempt, consoles over TCP and those with paths of their own need longer to reach their rates.
  const double other_rate = min_capacity_ == 0 ? goodputs_.get_mean(kSamplesPerPeriod / 2)
                                               : goodputs_.get_mean(kSamplesPerPeriod, kSamplesPerPeriod);
  const bool is_steady = is_cpu_saturated() ||
                         std::abs(other_rate - capacity) < (kRateTolerance + get_excess_noise()) * capacity;
  is_ordering_ = sample_count_ >= kSamplesPerPeriod && is_congested && is_steady && now >= retry_time_;
  if (!is_ordering_) return;
  min_capacity_ = max_capacity_ = capacity;
  is_confirmed_ = false;
  sample_count_ = congested_count_ = 0;
  deficit_s_ = 0;
  cpu_headroom_.reset();
}

// The capacity follows a saturated CPU downwards. Only the load shows that it could rise again.
void AdmissionController::update_cpu_headroom() {
  if (!cpu_headroom_ && !is_cpu_saturated()) return;
  const double idle_fraction = kTargetCpuLoad - cpu_loads_.get_mean();
  cpu_headroom_ = std::max(0.0, cpu_headroom_.value_or(0) + (kSampleSeconds * idle_fraction));
  // Twice the demand has not saturated the CPU, so there is another bottleneck.
  if (*cpu_headroom_ > 1) cpu_headroom_.reset();
}

void AdmissionController::update_deficit() {
  const double utilization = std::max({goodputs_.get_utilization(), send_rates_.get_utilization(),
                                       cpu_loads_.get_mean(1) / kSaturatedCpuLoad});
  deficit_s_ =
      std::max(0.0, deficit_s_ + (kSampleSeconds * (1 - kRateTolerance - get_excess_noise() - utilization)));
  const bool is_minor = deficit_s_ < kMinorDeficitSeconds;
  sample_count_ = is_minor ? sample_count_ + 1 : 0;
  is_confirmed_ |= sample_count_ > 2 * kSamplesPerPeriod;
  if (is_minor)
    failure_count_ = std::max(-kMaxSuccessCount, failure_count_ - (kSampleSeconds / kSuccessSeconds));
}

void AdmissionController::check_attempt(TimePoint now, const PortSample& sample) {
  min_capacity_ = cpu_headroom_ ? INFINITY : std::min(min_capacity_, get_capacity());
  max_capacity_ = std::max(max_capacity_, get_capacity());
  const bool has_failed = deficit_s_ > kMaxDeficitSeconds;
  if (!has_failed && get_admitted_rate() < kMinLoad * sample.demand_rate &&
      goodputs_.get_mean(kSamplesPerPeriod / 2) <
          (kMaxCapacityGrowth + (kLoadPerNoise * get_excess_noise())) * min_capacity_)
    return;
  is_ordering_ = false;
  sample_count_ = 0;
  if (has_failed && ++failure_count_ > 0.5)
    retry_time_ =
        now + apply_doublings(kInitialRetryDelay, std::lround(failure_count_) - 1, kMaxRetryDoublings);
}

}  // namespace rankcast
