#include "congestion/send_allowance.hpp"

#include <algorithm>

namespace rankcast {
namespace {

// A burst costs the sender one system call, so it is as long as the path permits. On a shared link it delays
// the packets of other flows, and occupies the slowest link for a shorter time.
constexpr double kMaxBurstSeconds = 0.014;
constexpr double kSharedBurstSeconds = 0.0011;
constexpr double kBurstJitterSeconds = 0.00027;
constexpr double kMaxBurstPackets = 48;
constexpr double kMinBufferSeconds = 0.005;

/// Below this rate, pairs would leave phases of the probes without a packet.
constexpr double kMinPairRatePps = 70;

constexpr double kSafeBurstPackets = 4;  ///< Half of the smallest supported queue.

// A slow flow's cost is per burst, but each packet of a burst adds its transmission time to the queue
// (journal/contended-router-cost.md). With this interval, each measured phase of the probes has a burst.
constexpr double kSlowBurstPackets = 3;
constexpr double kMaxSlowBurstIntervalSeconds = 0.04;

// The same for a member of a group whose buffer holds a standing queue without loss.
constexpr double kGroupBurstPackets = 5;
constexpr double kMaxGroupBurstIntervalSeconds = 0.05;
constexpr double kGroupJitterSeconds = 0.0006;

constexpr double kFullBufferLoss = 0.02;

// Pacing controls the queue. The window only stops a sender that has lost this many feedback packets in a
// row.
constexpr double kFeedbackLossTolerance = 16;
constexpr double kMaxWindowMarginSeconds = 2;

/// The part of a pause that the pulse does not make up for, in target delays. It is the cost of the probes.
constexpr double kPauseMargin = 0.25;

/// Pauses that keep lowering the base delay have left a queue, which a slow clock hides. The next one is
/// longer by this multiple of the decrease.
constexpr double kBaseDecreaseGain = 2.5;

/// With congestion loss, the pause and the depth each withhold this many times the overload.
constexpr double kDepthPerLoss = 2;

/// This much of the loss of a loss-limited flow may be overload that the baselines have not shown.
constexpr double kSuspectedLossFraction = 0.5;

double compute_burst_packets(const PathModel& model) {
  const double max_packets = std::min(kMaxBurstSeconds * model.rate_pps, kMaxBurstPackets);
  // A full buffer drops most from the flow with the longest bursts. Pairs measure the link rate.
  const bool is_buffer_full = model.congestion_loss > kFullBufferLoss && !model.is_buffer_deep();
  if (model.rate_pps < kMinPairRatePps && model.is_link_shared()) return 1;
  if (max_packets < 2 || is_buffer_full) return 2;

  // After an overflow, the present queue is the only evidence that the buffer holds a burst.
  const double buffer_packets = std::max(kSafeBurstPackets, 1.5 * model.mean_queue_delay_s * model.rate_pps);
  const bool may_fill_buffer = !model.is_in_startup && model.time_since_overflow_s > 2 * kMemorySeconds &&
                               model.mean_queue_delay_s > model.get_target_delay_s() / 2;
  if (!model.has_private_link()) {
    const double short_packets =
        std::clamp(std::min(kSharedBurstSeconds * model.link_rate_pps, buffer_packets), 2.0, max_packets);
    // In a crowd, the slowest link is often not the shared one. The jitter shows how much bursts delay
    // others.
    const double headroom = std::clamp(2 - (model.jitter_s / kBurstJitterSeconds), 0.0, 1.0);
    return std::lerp(short_packets, max_packets, may_fill_buffer && !model.is_loss_limited ? headroom : 0);
  }
  return may_fill_buffer ? max_packets : std::min(buffer_packets, max_packets);
}

double compute_min_burst_packets(const PathModel& model) {
  if (model.is_in_startup || model.congestion_loss > kFullBufferLoss) return 1;
  if (model.has_private_link())
    return std::min(kSlowBurstPackets, kMaxSlowBurstIntervalSeconds * model.rate_pps);
  const bool has_group_queue = model.hint_pps > 0 && !model.is_loss_limited &&
                               model.mean_queue_delay_s > model.get_target_delay_s() / 2;
  if (!has_group_queue) return 1;
  // On a slow link, the jitter of long bursts would hide the base delay.
  return std::min(kGroupBurstPackets * std::clamp(2 - (model.jitter_s / kGroupJitterSeconds), 0.0, 1.0),
                  kMaxGroupBurstIntervalSeconds * model.rate_pps);
}

// Only BurstScaler uses it. The burst must fit the buffer of the slowest link, and only a queue shows that
// a buffer exceeds the minimum.
double compute_max_burst_packets(const PathModel& model) {
  if (model.congestion_loss > kFullBufferLoss || model.get_unexpected_loss() > kFullBufferLoss) return 0;
  const double buffer_s = std::clamp(model.mean_queue_delay_s, kMinBufferSeconds, kMaxBurstSeconds);
  return std::min(buffer_s * model.link_rate_pps, double{UINT8_MAX});
}

double compute_window_packets(const PathModel& model, double pacing_rate_pps) {
  const bool has_sample = model.sample_duration_s > 0;
  // Only a rate that may be far too high needs a small window, which one loss burst can exhaust.
  const bool is_rate_untested =
      model.is_in_startup && (!has_sample || pacing_rate_pps > 1.5 * model.rate_pps);
  const double margin_s =
      is_rate_untested
          ? (2 * model.get_min_sample_interval_s()) + (has_sample ? model.get_target_delay_s() : 0)
          : model.queue_delay_s + (kFeedbackLossTolerance * model.get_feedback_interval_s());
  const double window_s = (1.25 * model.base_rtt_s) + std::min(margin_s, kMaxWindowMarginSeconds);
  return std::max(pacing_rate_pps * window_s,
                  has_sample ? 2 * kSafeBurstPackets : kClientInitialWindowPackets);
}

}  // namespace

SendAllowance compute_send_allowance(const PathModel& model, double pacing_rate_pps) {
  return {.pacing_rate_pps = pacing_rate_pps,
          .window_packets = static_cast<uint32_t>(compute_window_packets(model, pacing_rate_pps)),
          .burst_packets =
              static_cast<uint32_t>(std::max(compute_burst_packets(model), compute_min_burst_packets(model))),
          .feedback_interval = from_seconds(model.get_feedback_interval_s()),
          .max_burst_packets = static_cast<uint32_t>(compute_max_burst_packets(model))};
}

ProbePlan compute_probe_plan(const PathModel& model, double pulse_s) {
  // Overload that persists through the baseline would be learned as random loss.
  const bool may_be_overloaded =
      model.is_link_shared() || model.mean_queue_delay_s < model.get_target_delay_s() / 2;
  const double loss = std::max({model.congestion_loss, may_be_overloaded ? model.get_unexpected_loss() : 0,
                                model.is_loss_limited ? kSuspectedLossFraction * model.recent_loss : 0});
  const double depth = std::min(kDepthPerLoss * loss, kMaxProbeDepth);
  const double margin_s = (kPauseMargin * model.get_target_delay_s()) +
                          (depth * to_seconds(get_phase_duration(ProbePhase::kBaseline)));
  const auto limit_time = [](double time_s) {
    return from_seconds(std::min(time_s, to_seconds(kMaxProbePause)));
  };
  // Without a share to find, the pulse only restores the queue.
  const bool restores_stalls = model.stall_reserve_s > 0 && pulse_s == 0;
  const double queue_s =
      std::max(model.mean_queue_delay_s, model.is_loss_limited ? 0 : model.stall_reserve_s);
  return {
      .pause = limit_time(model.mean_queue_delay_s + margin_s + (kBaseDecreaseGain * model.base_decrease_s)),
      .depth = depth,
      .pulse = limit_time(pulse_s > 0 ? pulse_s : queue_s),
      .has_return_pause = pulse_s > 0,
      .restores_stalls = restores_stalls};
}

}  // namespace rankcast
