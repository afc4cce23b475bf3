// Keeps the share of one flow beside traffic that keeps a queue, such as TCP.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/probe_meter.hpp"
#include "congestion/tcp_flow_counter.hpp"

namespace rankcast {

/// A queue that outlasts the pauses shows a competitor. The flow then keeps the rate of one of its flows. All
/// probing flows together leave a part of the link, so that they can tell when the competitor has stopped.
class CompetitionEstimator {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// `residual_delay_s` is the queueing delay that the pause has left.
  void add_probe(const ProbeResult& probe, double residual_delay_s, const PathModel& model);

  /// Is 0 without a competitor.
  [[nodiscard]] double get_min_rate_pps() const { return has_competitor_ ? rate_pps_ : 0; }

  /// Keeps the flow from taking what a competitor releases after each loss. Is infinite unless the last probe
  /// has shown one.
  [[nodiscard]] double get_max_rate_pps(const PathModel& model) const;

  /// Returns the rate that TCP leaves to this flow on a link without other probing flows, or infinity. The
  /// sender cannot raise it by serving fewer faces.
  [[nodiscard]] double get_private_share_pps() const { return private_share_pps_; }

 private:
  /// Returns whether no other probing flow seems to share the bottleneck.
  [[nodiscard]] bool is_alone(const PathModel& model) const;

  /// Is infinite if the link rate is unknown.
  [[nodiscard]] double compute_fair_rate_pps(const PathModel& model) const;

  TcpFlowCounter flow_counter_;
  bool has_competitor_ = false;
  bool has_residual_queue_ = false;  ///< In the last probe.
  double evidence_ = 0;              ///< The fraction of the recent probes that showed a competitor.
  double mean_share_ = 0;            ///< The fraction of the link that all probing flows use.
  double rate_pps_ = 0;
  double private_share_pps_ = INFINITY;
};

}  // namespace rankcast
