// Estimates how many TCP flows share a bottleneck, from the loss and the variation of the queue there.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Flows that react to loss reveal their window by the rate of loss events. Flows that ignore loss, such as
/// BBR, reveal little, and count as few. journal/tcp-competition.md has the measurements.
class TcpFlowCounter {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// `total_rate_pps` is the rate of all those flows together.
  [[nodiscard]] double estimate_flow_count(double total_rate_pps, const PathModel& model) const;

 private:
  void measure_growth(const PathSample& sample, const PathModel& model);

  /// Returns the mean window of a flow that reacts to loss.
  [[nodiscard]] double estimate_window_packets(double rtt_s) const;

  // Sums over the recent samples.
  PacketCounts counts_;
  double loss_event_count_ = 0;
  double duration_s_ = 0;
  double delay_sum_ = 0;
  double squared_delay_sum_ = 0;

  double time_since_loss_event_s_ = INFINITY;

  // The delay is averaged over intervals of one round trip.
  double interval_s_ = 0;
  double interval_delay_sum_ = 0;
  double previous_delay_s_ = NAN;

  // Sums over the recent intervals whose delay exceeds that of the previous one.
  double rise_s_ = 0;
  double rise_duration_s_ = 0;
};

}  // namespace rankcast
