#include "congestion/probe_meter.hpp"

#include <utility>

namespace rankcast {

std::optional<ProbeResult> ProbeMeter::add_sample(const PathSample& sample, const ProbePlan& plan) {
  if (sample.phase == ProbePhase::kNormal) {
    previous_delay_s_ = sample.min_delay_s;
    return std::exchange(result_, std::nullopt);
  }
  if (!result_) result_ = {.plan = plan, .delay_before_s = previous_delay_s_};
  PhaseDelay& delay = result_->phases[static_cast<size_t>(sample.phase)];
  delay.burst_count += sample.burst_count;
  delay.mean_s += (sample.min_delay_s - delay.mean_s) * sample.burst_count / delay.burst_count;
  delay.burst_mean_s += (sample.mean_delay_s - delay.burst_mean_s) * sample.burst_count / delay.burst_count;
  delay.min_s = std::min(delay.min_s, sample.min_delay_s);
  return std::nullopt;
}

}  // namespace rankcast
