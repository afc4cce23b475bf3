#include "congestion/queue_estimator.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

// The multiples of the jitter by which the mean of one sample, and the delay of one burst, can deviate.
constexpr double kSampleJitterMargin = 1.9;
constexpr double kBurstJitterMargin = 3.6;

constexpr double kMeanDelaySeconds = 1;
constexpr double kSkewHistorySeconds = 3;
constexpr double kFullBufferTimeFraction = 0.55;

}  // namespace

void QueueEstimator::add_sample(const PathSample& sample, const PathModel& model) {
  jitter_s_ = model.jitter_s;
  max_jitter_s_ = std::max(max_jitter_s_, model.get_link_jitter_s());
  if (std::isinf(get_base_delay_s())) min_sample_delay_s_ = sample.first_delay_s;
  if (sample.phase != ProbePhase::kPause)
    min_sample_delay_s_ = std::min(min_sample_delay_s_, sample.mean_delay_s);

  if (model.is_in_startup) mean_delay_s_ = sample.mean_delay_s;
  const double duration_s = std::min(sample.duration_s, kMeanDelaySeconds);
  mean_delay_s_ = std::lerp(mean_delay_s_, sample.mean_delay_s, duration_s / kMeanDelaySeconds);
  time_fraction_above_mean_ =
      std::lerp(time_fraction_above_mean_, sample.mean_delay_s > mean_delay_s_ ? 1.0 : 0.0,
                duration_s / kSkewHistorySeconds);
}

bool QueueEstimator::is_buffer_full(const PathModel& model) const {
  return model.has_queueing_noise() && time_fraction_above_mean_ > kFullBufferTimeFraction;
}

void QueueEstimator::add_probe(const ProbeResult& probe, const PathModel& model) {
  const double baseline_s = probe.get_delay(ProbePhase::kBaseline).burst_mean_s;
  const double decrease_s = std::ranges::min(baseline_delays_s_) - baseline_s - (2 * jitter_s_);
  was_base_decreasing_ = base_decrease_s_ > 0;
  base_decrease_s_ = std::isfinite(decrease_s) ? std::max(0.0, decrease_s) : 0;
  std::shift_right(baseline_delays_s_.begin(), baseline_delays_s_.end(), 1);
  baseline_delays_s_.front() = std::min(baseline_s, get_sample_bound_s()) + jitter_s_;
  min_sample_delay_s_ = INFINITY;
  max_jitter_s_ = jitter_s_;

  // The pause of this flow alone would have shortened a queue by twice as much, so none is left.
  const double min_decrease_s = model.get_link_share() * to_seconds(probe.plan.pause) / 2;
  const double noise_s = model.is_dispersion_regular() ? 0 : kBurstJitterMargin * jitter_s_;
  const bool is_delay_constant =
      std::abs(probe.delay_before_s - baseline_s) < min_decrease_s &&
      std::abs(probe.delay_before_s - probe.get_delay_after_s()) < (min_decrease_s / 2) + noise_s;
  // A full queue stays full, and a slow flow has no visible effect.
  const bool can_control_queue = model.get_link_share() > 0.25 && !model.is_loss_limited;
  if (is_delay_constant && can_control_queue && model.get_unexpected_loss() == 0)
    baseline_delays_s_.fill(baseline_s + jitter_s_);
}

std::optional<double> QueueEstimator::detect_route_change(const PathSample& sample, const PathModel& model) {
  const double target_delay_s = model.get_target_delay_s();
  const double noise_s = (kSampleJitterMargin * jitter_s_) + (target_delay_s / 4);
  const double queue_delay_s = get_queue_delay_s(sample.last_delay_s);
  if (step_ && (queue_delay_s < step_->size_s / 2 || queue_delay_s > step_->size_s + (4 * target_delay_s)))
    step_.reset();
  if (!step_) {
    if (sample.max_delay_step_s > 3 * noise_s)
      step_ = {sample.max_delay_step_s, model.rate_pps, sample.last_delay_s};
    return std::nullopt;
  }
  step_->duration_s += sample.duration_s;
  if (std::abs(sample.mean_delay_s - step_->delay_s) > noise_s) {
    step_->delay_s = sample.mean_delay_s;
    step_->duration_s = 0;
  }
  if (step_->duration_s < model.get_loop_delay_s() + sample.duration_s) return std::nullopt;

  const DelayStep step = *step_;
  step_.reset();
  const double increase_s = std::min(step.size_s, queue_delay_s);
  if (queue_delay_s < target_delay_s + noise_s) return std::nullopt;  // The rate was not lowered.
  min_sample_delay_s_ += increase_s;
  for (double& delay_s : baseline_delays_s_) delay_s += increase_s;
  return step.previous_rate_pps;
}

double QueueEstimator::get_sample_bound_s() const {
  // The first sample of a flow can be a single burst.
  const double margin = std::isfinite(baseline_delays_s_.front()) ? kSampleJitterMargin : kBurstJitterMargin;
  return min_sample_delay_s_ + (margin * max_jitter_s_);
}

double QueueEstimator::get_base_delay_s() const {
  return std::min(get_sample_bound_s(), std::ranges::min(baseline_delays_s_) - jitter_s_);
}

double QueueEstimator::get_queue_delay_s(double delay_s) const {
  return std::max(0.0, delay_s - get_base_delay_s());
}

}  // namespace rankcast
