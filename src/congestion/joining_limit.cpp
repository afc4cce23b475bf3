#include "congestion/joining_limit.hpp"

namespace rankcast {
namespace {

/// The hint is the share before the arrival of this flow, and of others at the same time.
constexpr double kJoiningFraction = 0.37;

/// A delay that stays constant for this long shows an idle path.
constexpr double kIdlePathSeconds = 0.24;

}  // namespace

void JoiningLimit::add_sample(const PathSample& sample, const PathModel& model) {
  age_s_ += sample.duration_s;
  burst_count_ += sample.burst_count;
  min_delay_s_ = std::min(min_delay_s_, sample.min_delay_s);
  max_delay_s_ = std::max(max_delay_s_, sample.min_delay_s);
  const bool is_path_idle =
      age_s_ > kIdlePathSeconds && burst_count_ >= kMinJitterBursts &&
      max_delay_s_ - min_delay_s_ < kIdleNoiseSeconds + (2 * model.get_link_jitter_s()) &&
      model.congestion_loss == 0;
  // The packets of a very slow flow can miss every baseline.
  if (is_path_idle || age_s_ > to_seconds(2 * kProbePeriod) || (model.hint_pps == 0 && !model.is_in_startup))
    is_joining_ = false;
}

double JoiningLimit::compute_limit_pps(const PathModel& model) const {
  if (!is_joining_ || model.hint_pps == 0) return INFINITY;
  // A face that replaces another must not wait until that one has released its rate.
  const double limit_pps = kJoiningFraction * model.hint_pps;
  return std::max(limit_pps - model.coupled_goodput_pps, limit_pps / 3);
}

}  // namespace rankcast
