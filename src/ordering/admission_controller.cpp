#include "ordering/admission_controller.hpp"

#include <utility>

#include "congestion/path_model.hpp"

namespace rankcast {
namespace {

constexpr double kSampleSeconds = to_seconds(kPortSampleInterval);

/// The excess covers errors of the declared rates. It slows the served consoles by as much.
constexpr double kMinLoad = 1.05;

/// With less demand over the goodput, ordering gains less than the errors of the declared rates cost.
constexpr double kMinCongestedLoad = 2;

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

/// A higher capacity means that the port has recovered, or that it was not the bottleneck.
constexpr double kMaxCapacityGrowth = 1.2;

// Each interval of an attempt ends with a probe, whose load would exceed that growth.
constexpr Duration kProbeInterval = 8s;
constexpr Duration kProbeDuration = 1500ms;
constexpr double kProbeLoad = 1.25;

// One console that bypasses the bottleneck adds less. The median goodput shows it with a delay.
constexpr double kMaxBypassGrowth = 1.07;
constexpr Duration kBypassDelay = 3 * kPortSampleInterval;

/// Below this fraction of its capacity, the port limits no console.
constexpr double kMaxUtilizationWithRoom = 0.9;

/// Even consoles that all share a few links use more of the capacity, so the port has slowed.
constexpr double kMinUtilization = 1.0 / 3;

/// Above this, the CPU is the port. Its rate varies by a fifth, with the bursts and with other processes, so
/// only the load shows that it is full (journal/saturation.md).
constexpr double kSaturatedCpuLoad = 0.85;
constexpr double kTargetCpuLoad = 0.95;

/// A worker that mostly waits for its core sends one burst per face and wake-up, so each wait costs goodput.
constexpr double kStarvedCoreWaitLoad = 0.6;

// A host that stalls varies the goodput under equal sharing too. That noise widens all tolerances, and the
// load rises instead, because the goodput no longer shows whether the port is full. An attempt cannot measure
// the noise, so it forgets it slowly.
constexpr double kNoiseMemorySeconds = 8;
constexpr double kOrderedNoiseMemorySeconds = 120;
constexpr double kMaxNoise = 0.5;
constexpr double kLoadPerNoise = 3;

/// A goodput that varies with the number of consoles is no noise, but a sign that the port is not full.
constexpr double kMaxSteadyCountVariation = kRateTolerance / 2;

constexpr Duration kInitialRetryDelay = 8s;
constexpr int kMaxRetryDoublings = 4;

/// Returns the relative difference between the means of the last two periods.
double compute_variation(const RateHistory& history) {
  const double previous_mean = history.get_mean(kSamplesPerPeriod, kSamplesPerPeriod);
  return std::abs(history.get_mean() - previous_mean) / std::max({history.get_mean(), previous_mean, 1.0});
}

}  // namespace

bool AdmissionController::has_room() const {
  return goodputs_.get_mean(kSamplesPerPeriod / 2) < kMaxUtilizationWithRoom * get_capacity() &&
         get_excess_noise() == 0 && !is_cpu_saturated();
}

double AdmissionController::get_admitted_rate() const {
  // The peak needs two periods to follow a port that has grown.
  const double capacity = std::max(get_capacity(), goodputs_.get_mean(kSamplesPerPeriod / 2));
  return (is_probing_ ? kProbeLoad : 1) * kMinLoad *
         std::exp2((deficit_s_ / kMaxDeficitSeconds) + cpu_headroom_.value_or(0)) *
         (1 + (kLoadPerNoise * get_excess_noise())) * capacity;
}

void AdmissionController::add_sample(TimePoint now, const PortSample& sample) {
  cpu_loads_.add_sample(sample.cpu_load, 1);
  core_wait_loads_.add_sample(sample.core_wait_load, 1);
  console_counts_.add_sample(static_cast<double>(sample.console_count), 1);
  if (sample.has_bypass_check) bypass_check_time_ = now;
  // A goodput that the admission holds down must not lower the capacity.
  const double decay = is_ordering_ && !is_cpu_saturated() ? 0 : 1;
  goodputs_.add_sample(sample.goodput, decay);
  // More loss comes from an overloaded link behind the port, and does not fill the port.
  send_rates_.add_sample(
      sample.goodput + std::min(sample.loss_rate, kSupportedLoss / (1 - kSupportedLoss) * sample.goodput),
      decay);
  // Equal sharing would overload the slowed port for seconds.
  if (constexpr size_t kCount = kSamplesPerPeriod / 4;
      is_rate_confirmed() && get_excess_noise() == 0 &&
      goodputs_.get_mean(kCount) < kMinUtilization * get_capacity()) {
    goodputs_.discard_samples(kCount);
    send_rates_ = goodputs_;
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

bool AdmissionController::is_starved() const { return core_wait_loads_.get_mean() > kStarvedCoreWaitLoad; }

double AdmissionController::get_excess_noise() const {
  return std::clamp(noise_ - kRateTolerance, 0.0, kMaxNoise);
}

void AdmissionController::update_noise(bool is_congested) {
  congested_count_ = is_congested ? congested_count_ + 1 : 0;
  // The two periods must not include the start of the crowd or the end of an attempt.
  if (congested_count_ < 3 * kSamplesPerPeriod ||
      compute_variation(console_counts_) > kMaxSteadyCountVariation)
    return;
  // The tolerances must cover most differences, so the noise is twice their mean.
  noise_ = std::lerp(noise_, 2 * compute_variation(goodputs_), kSampleSeconds / kNoiseMemorySeconds);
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
  is_ordering_ =
      sample_count_ >= kSamplesPerPeriod && is_congested && is_steady && !is_starved() && now >= retry_time_;
  if (!is_ordering_) return;
  min_capacity_ = capacity;
  start_time_ = now;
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

bool AdmissionController::has_outgrown_capacity(TimePoint now) const {
  const double tolerance = kLoadPerNoise * get_excess_noise();
  const bool is_checked =
      now < bypass_check_time_ + kBypassDelay && now > start_time_ + kProbePeriod && !cpu_headroom_;
  return goodputs_.get_mean(kSamplesPerPeriod / 2) >= (kMaxCapacityGrowth + tolerance) * min_capacity_ ||
         (is_checked && goodputs_.get_median() > (kMaxBypassGrowth + tolerance) * get_capacity());
}

void AdmissionController::check_attempt(TimePoint now, const PortSample& sample) {
  min_capacity_ = cpu_headroom_ ? INFINITY : std::min(min_capacity_, get_capacity());
  const bool has_failed = deficit_s_ > kMaxDeficitSeconds || is_starved();
  is_probing_ = false;  // The load of a probe must not count as a lack of demand.
  if (!has_failed && get_admitted_rate() < kMinLoad * sample.demand_rate && !has_outgrown_capacity(now)) {
    is_probing_ = (now - start_time_) % kProbeInterval > kProbeInterval - kProbeDuration;
    return;
  }
  is_ordering_ = false;
  sample_count_ = 0;
  if (has_failed && ++failure_count_ > 0.5)
    retry_time_ =
        now + apply_doublings(kInitialRetryDelay, std::lround(failure_count_) - 1, kMaxRetryDoublings);
}

}  // namespace rankcast
