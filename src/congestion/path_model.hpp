// What the congestion controller knows about its path, and the quantities that follow from it.
#pragma once

namespace rankcast {

/// Rates count the packets that are lost at random too.
struct PathModel {
  double base_rtt_s = 0;
  double capacity_pps = 0;   ///< The send rate that keeps the queue constant.
  double link_rate_pps = 0;  ///< Of the whole bottleneck, from the dispersion of bursts; 0 if unknown.
  double min_share = 0;      ///< The fraction of the link rate that the flow keeps against a competitor.
  double random_loss_rate = 0;

  double queue_delay_s = 0;
  double peak_queue_delay_s = 0;  ///< Since the last overflow. A lower bound on the size of the buffer.
  double jitter_s = 0;
  double sample_duration_s = 0;  ///< 0 before the first sample.

  bool is_in_startup = true;
  bool has_shallow_buffer = false;  ///< A recent overflow had little delay. A policer has this effect too.
  bool are_arrivals_batched = false;

  /// Returns the queueing delay that the controller maintains.
  [[nodiscard]] double get_target_delay_s() const;

  /// Returns the time from a change of the pacing rate to the sample that shows its effect.
  [[nodiscard]] double get_loop_delay_s() const;
  [[nodiscard]] double get_min_sample_interval_s() const;
  [[nodiscard]] double get_feedback_interval_s() const;

  /// Returns `capacity_pps` / `link_rate_pps`, at most 1.
  [[nodiscard]] double get_capacity_ratio() const;

  /// Returns the fraction of the bottleneck that this flow uses, or 1 if that cannot be measured.
  [[nodiscard]] double get_link_share() const { return are_arrivals_batched ? 1 : get_capacity_ratio(); }

  /// Returns `gain` times the capacity, or the minimum share if that is more.
  [[nodiscard]] double get_send_rate_pps(double gain = 1) const;

  [[nodiscard]] bool is_queue_empty() const { return queue_delay_s < get_target_delay_s() / 4; }
  [[nodiscard]] bool is_competing() const { return min_share > 0; }
  [[nodiscard]] bool is_lossy() const;
};

}  // namespace rankcast
