// Derives the queueing delay from one-way delays.
#pragma once

#include <array>
#include <cmath>

#include "congestion/path_model.hpp"
#include "congestion/probe_meter.hpp"

namespace rankcast {

/// Tracks the base delay, which is the delay with empty queues: the lowest delay of the recent baselines.
class QueueEstimator {
 public:
  QueueEstimator() { baseline_delays_s_.fill(INFINITY); }

  void add_sample(const PathSample& sample, const PathModel& model);

  /// Requires a baseline.
  void add_probe(const ProbeResult& probe, const PathModel& model);

  /// A longer route shows as a step of the delay that a lower rate does not undo. In that case, adopts the
  /// new base delay and returns the rate from before the step.
  std::optional<double> detect_route_change(const PathSample& sample, const PathModel& model);

  [[nodiscard]] double get_queue_delay_s(double delay_s) const;

  /// Returns by how much the last baseline has lowered the base delay, if the one before it did so too.
  [[nodiscard]] double get_repeated_decrease_s() const { return was_base_decreasing_ ? base_decrease_s_ : 0; }

  /// Returns whether the delay stays near an upper limit, with rare drops. The delay of a buffer that has
  /// room stays near a lower limit instead. This needs no base delay, which a permanent overload hides.
  [[nodiscard]] bool is_buffer_full(const PathModel& model) const;

 private:
  static constexpr size_t kBaselineCount = 8;

  struct DelayStep {
    double size_s = 0;
    double previous_rate_pps = 0;
    double delay_s = 0;
    double duration_s = 0;  ///< For which the delay has stayed at `delay_s`.
  };

  /// Returns the upper bound on the base delay that the samples since the last baseline give.
  [[nodiscard]] double get_sample_bound_s() const;
  [[nodiscard]] double get_base_delay_s() const;

  /// Newest first. Each includes the jitter of its time: jitter that preserves the order falls with the rate,
  /// and the mean delay rises by about as much.
  std::array<double, kBaselineCount> baseline_delays_s_{};
  double min_sample_delay_s_ = INFINITY;  ///< Since the last baseline.
  double max_jitter_s_ = 0;               ///< Since the last baseline.
  double jitter_s_ = 0;
  std::optional<DelayStep> step_;
  double base_decrease_s_ = 0;
  bool was_base_decreasing_ = false;

  double mean_delay_s_ = 0;
  double time_fraction_above_mean_ = 0.5;
};

}  // namespace rankcast
