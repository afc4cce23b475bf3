// Keeps a share beside flows that fill the queue regardless of delay, such as TCP CUBIC or BBR.
#pragma once

#include "congestion/drain_meter.hpp"
#include "congestion/path_model.hpp"

namespace rankcast {

/// Delay-based control yields the whole link to such a flow. The evidence is a queue that outlasts drains. A
/// pause shortens that queue by the pause times the share of all draining flows, so each of them can steer
/// their total to one share, without knowing their number.
class CompetitionDetector {
 public:
  /// `residual_delay_s` is the queueing delay that remained during `drain`.
  void add_drain(const DrainResult& drain, double residual_delay_s, const PathModel& model);

  [[nodiscard]] bool has_competitor() const { return has_competitor_; }

  /// Returns the rate to keep whatever the delay is. Requires has_competitor().
  [[nodiscard]] double get_min_rate_pps(const PathModel& model) const;

 private:
  double min_rate_pps_ = 0;  ///< Without a competitor, it follows the recent peak of the rate.
  bool has_competitor_ = false;
  bool was_queue_foreign_ = false;  ///< At the previous drain.
};

}  // namespace rankcast
