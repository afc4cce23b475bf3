// Collects the samples of the probe phases into one result per period.
#pragma once

#include <array>
#include <optional>

#include "congestion/path_sampler.hpp"

namespace rankcast {

/// The one-way delays of one phase.
struct PhaseDelay {
  double burst_count = 0;
  double mean_s = 0;  ///< Of the lowest delay of each sample.
  double min_s = INFINITY;
  double burst_mean_s = 0;  ///< Of all bursts, so it includes the mean jitter.
};

struct ProbeResult {
  ProbePlan plan;
  double delay_before_s = INFINITY;  ///< Of the last sample before the pause.
  std::array<PhaseDelay, kProbePhaseCount> phases;

  [[nodiscard]] const PhaseDelay& get_delay(ProbePhase phase) const {
    return phases[static_cast<size_t>(phase)];
  }
  /// A TCP flow refills the queue within a round trip, which can be before the baseline.
  [[nodiscard]] double get_delay_after_s() const {
    return std::min(get_delay(ProbePhase::kPause).min_s, get_delay(ProbePhase::kBaseline).min_s);
  }
  [[nodiscard]] bool has_baseline() const { return get_delay(ProbePhase::kBaseline).burst_count > 0; }
};

class ProbeMeter {
 public:
  /// Returns a result at the first sample after the probes of a period. The sender follows `plan`.
  std::optional<ProbeResult> add_sample(const PathSample& sample, const ProbePlan& plan);

 private:
  std::optional<ProbeResult> result_;
  double previous_delay_s_ = INFINITY;
};

}  // namespace rankcast
