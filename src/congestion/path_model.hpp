// What the congestion controller knows about its path, and the quantities that follow from it.
#pragma once

#include <algorithm>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// The random loss that must not slow a fetch.
inline constexpr double kSupportedLoss = 0.1;

/// Any loss above this is treated as congestion.
inline constexpr double kMaxRandomLoss = 0.35;

/// The delay of an idle path varies by less than this.
inline constexpr double kIdleNoiseSeconds = 0.0002;

/// A sample ends at the first burst after this time, however few packets it has.
inline constexpr double kMaxSampleSeconds = 0.03;

inline constexpr double kTargetDelayPerJitter = 1.5;

/// A queue below this fraction of the target delay counts as empty.
inline constexpr double kEmptyQueueFraction = 0.25;

/// The time constant of the arrival rate, in loop delays.
inline constexpr double kRateSmoothingLoops = 0.81;

/// How long peaks, overflows and the growth of a competitor are remembered.
inline constexpr double kMemorySeconds = 6.2;

/// The most queue that a varying link or a stalling sender adds to the target delay.
inline constexpr double kMaxReserveSeconds = 0.03;

/// Rates count lost packets too.
struct PathModel {
  bool is_in_startup = true;
  bool has_baseline = false;
  bool is_background = false;
  double base_rtt_s = 0;
  double sample_duration_s = 0;  ///< 0 before the first sample.
  double packet_count = 0;       ///< Of the samples outside the probes.

  double rate_pps = 0;       ///< The arrival rate, which is the send rate that keeps the queue constant.
  double peak_rate_pps = 0;  ///< Follows `rate_pps` downwards only slowly.
  double link_rate_pps = 0;  ///< See LinkRateEstimator.
  double max_link_rate_pps = 0;
  double mean_link_rate_pps = INFINITY;

  double queue_delay_s = 0;
  double mean_queue_delay_s = 0;  ///< Over about one loop delay.
  double peak_queue_delay_s = 0;  ///< Includes the pulses, and follows them downwards only slowly.
  double base_decrease_s = 0;     ///< See QueueEstimator::get_repeated_decrease_s().
  double jitter_s = 0;
  double reserve_delay_s = 0;   ///< See RateVariationMeter. It is at least `stall_reserve_s`.
  double stall_reserve_s = 0;   ///< See SenderStallMeter.
  bool is_buffer_full = false;  ///< See QueueEstimator::is_buffer_full().

  double random_loss = 0;              ///< At most kSupportedLoss.
  bool has_heavy_random_loss = false;  ///< Loss above kSupportedLoss does not fall with the rate.
  double recent_loss = 0;
  double excess_loss = 0;        ///< The recent loss minus that of the baselines. It is unbiased, but noisy.
  double loss_noise = 0;         ///< The standard error of `excess_loss`.
  double congestion_loss = 0;    ///< The excess loss that is significant, plus ECN marks.
  bool is_loss_limited = false;  ///< Congestion loss has occurred recently.
  double time_since_overflow_s = INFINITY;    ///< Since the congestion loss last exceeded its target.
  double time_since_deep_queue_s = INFINITY;  ///< Since the queueing delay was far above its target.

  /// Of the receiver's other faces on the same link. It counts as this flow's own, so that all of them
  /// together get the share of one flow, and take it from the least congested routers.
  double coupled_goodput_pps = 0;

  double hint_pps = 0;  ///< See RatePool.

  [[nodiscard]] double get_own_goodput_pps() const { return rate_pps * (1 - random_loss); }
  [[nodiscard]] double get_goodput_pps() const { return get_own_goodput_pps() + coupled_goodput_pps; }

  /// Excludes the packets that an overload drops.
  [[nodiscard]] double get_reported_goodput_pps() const {
    return get_goodput_pps() * (1 - get_unexpected_loss());
  }

  /// Returns the logarithm of the hint over the reported goodput, from -1 to 1, or 0 without a hint.
  [[nodiscard]] double compute_hint_error() const;

  /// Returns whether the buffer gives the delay law a signal long before it overflows.
  [[nodiscard]] bool is_buffer_deep() const { return time_since_deep_queue_s < 2 * get_loss_window_s(); }

  /// The equilibrium: the rate is constant when the queueing delay or the congestion loss is at its target.
  [[nodiscard]] double get_target_delay_s() const;
  [[nodiscard]] double get_target_loss() const;

  /// A link's jitter spreads the packets of a burst, and waiting behind the bursts of other flows does not.
  [[nodiscard]] bool is_dispersion_regular() const;

  /// Returns whether the packets wait behind other traffic.
  [[nodiscard]] bool has_queueing_noise() const {
    return is_dispersion_regular() && jitter_s > kIdleNoiseSeconds / 2;
  }

  /// Returns the part of the jitter that can occur without a queue.
  [[nodiscard]] double get_link_jitter_s() const;

  [[nodiscard]] double get_unexpected_loss() const { return std::max(0.0, recent_loss - kSupportedLoss); }

  /// Returns the time from a change of the pacing rate to the sample that shows its effect.
  [[nodiscard]] double get_loop_delay_s() const;

  /// Returns the time over which loss is averaged.
  [[nodiscard]] double get_loss_window_s() const;
  [[nodiscard]] double get_min_sample_interval_s() const;
  [[nodiscard]] double get_feedback_interval_s() const;

  /// Returns the fraction of the slowest link that this flow uses.
  [[nodiscard]] double get_link_share() const;
  [[nodiscard]] bool is_link_shared() const;

  /// Returns whether this flow has recently had its slowest link for itself.
  [[nodiscard]] bool has_private_link() const;
  [[nodiscard]] bool is_queue_empty() const;

  /// Returns whether loss limits the rate before the queue reaches its target.
  [[nodiscard]] bool is_buffer_short() const {
    return is_loss_limited && mean_queue_delay_s < get_target_delay_s();
  }
};

}  // namespace rankcast
