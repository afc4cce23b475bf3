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

/// A crowd with a shorter queue than this is limited by policers, if at all.
inline constexpr Duration kMinCrowdQueueDelay = 1500us;

/// While a crowd has no congestion, a new flow assumes this multiple of the fair rate.
inline constexpr double kUncongestedFairRateGain = 1.65;

/// A sample ends at the first burst after this time, however few packets it has.
inline constexpr double kMaxSampleSeconds = 0.03;

enum class ControlState : uint8_t {
  kStartup,  ///< No congestion yet. The rate rises to the link rate, or on a busy link towards the fair rate.
  kJoining,  ///< The base delay can include a queue until a drain, so the rate stays below the fair rate.
  kSteady,   ///< The rate laws decide.
  kCompeting,  ///< Other traffic keeps the queue above the target, so the rate has a lower bound.
};

/// Rates count lost packets too.
struct PathModel {
  double base_rtt_s = 0;
  double sample_duration_s = 0;  ///< 0 before the first sample.

  double rate_pps = 0;       ///< The arrival rate, which is the send rate that keeps the queue constant.
  double peak_rate_pps = 0;  ///< Follows `rate_pps` downwards only slowly.
  double link_rate_pps = 0;  ///< See LinkRateEstimator.
  double max_link_rate_pps = 0;

  /// Behind fair queueing, `link_rate_pps` is the share of this flow except while the queue is empty.
  double peak_link_rate_pps = 0;

  double queue_delay_s = 0;
  double mean_queue_delay_s = 0;  ///< Over about one loop delay.
  double jitter_s = 0;

  double congestion_loss = 0;  ///< The loss that drains remove, plus ECN marks.
  double own_loss = 0;         ///< See LossEstimator::get_own_loss().
  double random_loss = 0;      ///< At most kSupportedLoss.
  double recent_loss = 0;
  bool is_loss_limited = false;               ///< Congestion loss has occurred recently.
  double time_since_overflow_s = INFINITY;    ///< Since the congestion loss last exceeded its target.
  double time_since_deep_queue_s = INFINITY;  ///< Since the queueing delay was far above its target.

  /// Of the receiver's other faces on the same link. It counts as this flow's own, so that all of them
  /// together get the share of one flow, and take it from the least congested routers.
  double coupled_goodput_pps = 0;

  CongestionSummary summary;  ///< From the sender.

  /// From 0 to 1: how certain it is that this flow shares one bottleneck with the faces of `summary`.
  double crowd_confidence = 0;
  double relative_weight = 1;  ///< The weight of this flow divided by their mean weight.

  [[nodiscard]] double get_goodput_pps() const {
    return (rate_pps * (1 - random_loss)) + coupled_goodput_pps;
  }

  /// Returns this face's part of get_goodput_pps().
  [[nodiscard]] double get_own_fraction() const { return rate_pps * (1 - random_loss) / get_goodput_pps(); }

  /// Returns whether the buffer gives the delay law a signal long before it overflows.
  [[nodiscard]] bool is_buffer_deep() const { return time_since_deep_queue_s < 3 * get_loss_window_s(); }

  /// The equilibrium: the rate is constant when the queueing delay or the congestion loss is at its target.
  /// Both targets fall with the goodput, so the flows of one bottleneck converge to the same goodput.
  [[nodiscard]] double get_target_delay_s() const;
  [[nodiscard]] double get_target_loss() const;

  /// Returns the weighted fair rate divided by this flow's goodput. Without a fair rate, a flow that has most
  /// of a shared link compares itself with the other traffic.
  [[nodiscard]] double get_fair_rate_ratio() const;
  [[nodiscard]] double get_fair_rate_pps() const { return rate_pps * get_fair_rate_ratio(); }

  /// Returns from 0 to 1 how far this flow's own delay and loss support multiplying its rate by `ratio`. An
  /// increase needs signals near those of the crowd, and a decrease needs some congestion.
  [[nodiscard]] double get_signal_support(double ratio) const;

  [[nodiscard]] bool has_crowd_queue() const { return summary.queue_delay >= kMinCrowdQueueDelay; }

  /// Without congestion, the fair rate is only a lower bound.
  [[nodiscard]] bool is_crowd_congested() const {
    return summary.excess_loss > kSummaryLossUnit ||
           to_seconds(summary.queue_delay) > get_target_delay_s() / 4;
  }

  /// A link's jitter spreads the packets of a burst, and waiting behind the bursts of other flows does not.
  [[nodiscard]] bool is_dispersion_regular() const { return max_link_rate_pps < 1.15 * link_rate_pps; }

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
  [[nodiscard]] bool is_link_shared() const { return get_link_share() < 0.95; }
  [[nodiscard]] double get_peak_link_share() const;
  [[nodiscard]] bool may_be_in_crowd() const { return get_peak_link_share() < 0.95; }
  [[nodiscard]] bool is_queue_empty() const { return queue_delay_s < get_target_delay_s() / 4; }
};

}  // namespace rankcast
