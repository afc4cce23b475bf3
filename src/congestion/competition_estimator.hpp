// Keeps the share of one flow beside traffic that fills the queue until it loses packets, such as TCP.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/probe_meter.hpp"

namespace rankcast {

/// A queue that outlasts the pauses shows a competitor. The flow then keeps the rate of one TCP flow, which
/// follows from how fast the queue grows between losses. All probing flows together leave a part of
/// the link, so that they can tell when the competitor has stopped.
class CompetitionEstimator {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// `residual_delay_s` is the queueing delay that the pause has left.
  void add_probe(const ProbeResult& probe, double residual_delay_s, const PathModel& model);

  /// Is 0 without a competitor.
  [[nodiscard]] double get_min_rate_pps() const { return has_competitor_ ? rate_pps_ : 0; }

 private:
  [[nodiscard]] double estimate_tcp_rate_pps(const PathModel& model) const;

  /// `share` is the fraction of the link that all probing flows use.
  [[nodiscard]] double compute_max_rate_pps(double share, const PathModel& model) const;

  bool has_competitor_ = false;
  double evidence_ = 0;  ///< The fraction of the recent probes that showed a competitor.
  double rate_pps_ = 0;

  // The delay is averaged over intervals of one round trip.
  double interval_s_ = 0;
  double interval_delay_sum_ = 0;
  double previous_delay_s_ = NAN;

  // Sums over the recent intervals whose delay exceeds that of the previous one.
  double rise_s_ = 0;
  double rise_duration_s_ = 0;
};

}  // namespace rankcast
