#include "congestion/drain_meter.hpp"

#include <utility>

namespace rankcast {

std::optional<DrainResult> DrainMeter::add_sample(const PathSample& sample, const DrainPlan& plan) {
  if (sample.phase > DrainPhase::kMeasure) {
    std::optional<DrainResult> drain = std::exchange(drain_, std::nullopt);
    previous_delay_s_ = sample.last_delay_s;
    if (std::exchange(measured_burst_count_, 0) == 0 || !drain) return std::nullopt;
    return drain;
  }
  if (!drain_) {
    drain_ = {.pause_s = to_seconds(plan.pause),
              .delay_before_s = previous_delay_s_.value_or(sample.first_delay_s),
              .delay_after_s = sample.first_delay_s};
  }
  if (sample.phase == DrainPhase::kMeasure) {
    measured_burst_count_ += sample.burst_count;
    drain_->mean_delay_s +=
        (sample.mean_delay_s - drain_->mean_delay_s) * sample.burst_count / measured_burst_count_;
  }
  return std::nullopt;
}

}  // namespace rankcast
