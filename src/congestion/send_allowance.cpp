#include "congestion/send_allowance.hpp"

#include <algorithm>

namespace rankcast {
namespace {

// A burst costs the sender one system call, so it is as long as the path permits. On a shared link it delays
// the packets of other flows, and occupies the slowest link for a shorter time.
constexpr double kMaxBurstSeconds = 0.014;
constexpr double kSharedBurstSeconds = 0.001;
constexpr double kBurstJitterSeconds = 0.0003;
constexpr double kMaxBurstPackets = 48;
constexpr double kSafeBurstPackets = 4;  ///< Half of the smallest supported queue.
constexpr double kOverflowMemorySeconds = 10;

// Pacing controls the queue. The window only stops a sender that has lost this many feedback packets in a
// row.
constexpr double kFeedbackLossTolerance = 16;
constexpr double kMaxWindowMarginSeconds = 2;

/// The part of a pause that the refill does not make up for, in target delays. It is the cost of a drain.
constexpr double kPauseMargin = 0.25;

/// A flow that starts beside others takes their queue for base delay, and pauses this much longer to find it.
constexpr double kHiddenQueueSeconds = 0.008;

/// With congestion loss, the pause and the depth each withhold this many times the overload.
constexpr double kDrainPerLoss = 2;

/// While the delay is far below its target, this much of the loss may be overload that no drain has shown
/// yet.
constexpr double kMaxSuspectedLoss = 0.04;

double compute_burst_packets(const PathModel& model, ControlState state) {
  const double max_packets = std::min(kMaxBurstSeconds * model.rate_pps, kMaxBurstPackets);
  // A full buffer drops most from the flow with the longest bursts. Pairs measure the link rate.
  const bool is_buffer_full = model.congestion_loss > 0.02 && !model.is_buffer_deep();
  if (max_packets < 2 || is_buffer_full) return 2;

  // After an overflow, the present queue is the only evidence that the buffer holds a burst.
  const double buffer_packets = std::max(kSafeBurstPackets, 1.5 * model.mean_queue_delay_s * model.rate_pps);
  const bool may_fill_buffer = state != ControlState::kStartup &&
                               model.time_since_overflow_s > kOverflowMemorySeconds &&
                               model.mean_queue_delay_s > model.get_target_delay_s() / 2;
  if (model.peak_rate_pps < 0.9 * model.link_rate_pps) {
    const double short_packets =
        std::clamp(std::min(kSharedBurstSeconds * model.link_rate_pps, buffer_packets), 2.0, max_packets);
    // In a crowd, the slowest link is often not the shared one. The jitter shows how much bursts delay
    // others.
    const double headroom = std::clamp(2 - (model.jitter_s / kBurstJitterSeconds), 0.0, 1.0);
    return std::lerp(short_packets, max_packets,
                     may_fill_buffer && !model.is_loss_limited ? model.crowd_confidence * headroom : 0);
  }
  return may_fill_buffer ? max_packets : std::min(buffer_packets, max_packets);
}

double compute_window_packets(const PathModel& model, ControlState state, double pacing_rate_pps) {
  const bool has_sample = model.sample_duration_s > 0;
  // Only a rate that may be far too high needs a small window, which one loss burst can exhaust.
  const bool is_rate_untested =
      state == ControlState::kStartup && (!has_sample || pacing_rate_pps > 1.5 * model.rate_pps);
  const double margin_s =
      is_rate_untested
          ? (2 * model.get_min_sample_interval_s()) + (has_sample ? model.get_target_delay_s() : 0)
          : model.queue_delay_s + (kFeedbackLossTolerance * model.get_feedback_interval_s());
  const double window_s = (1.25 * model.base_rtt_s) + std::min(margin_s, kMaxWindowMarginSeconds);
  return std::max(pacing_rate_pps * window_s,
                  has_sample ? 2 * kSafeBurstPackets : kClientInitialWindowPackets);
}

}  // namespace

SendAllowance compute_send_allowance(const PathModel& model, ControlState state, double pacing_rate_pps) {
  return {.pacing_rate_pps = pacing_rate_pps,
          .window_packets = static_cast<uint32_t>(compute_window_packets(model, state, pacing_rate_pps)),
          .burst_packets = static_cast<uint32_t>(compute_burst_packets(model, state)),
          .feedback_interval = from_seconds(model.get_feedback_interval_s())};
}

DrainPlan compute_drain_plan(const PathModel& model, ControlState state) {
  // Overload that persists through a drain would be learned as random loss.
  const bool lacks_queue = model.mean_queue_delay_s < model.get_target_delay_s() / 2;
  double loss = std::max(model.congestion_loss,
                         lacks_queue || model.may_be_in_crowd() ? model.get_unexpected_loss() : 0);
  if (state != ControlState::kStartup && lacks_queue)
    loss = std::max(loss, std::min(model.recent_loss, kMaxSuspectedLoss));
  const double depth = std::min(kDrainPerLoss * loss, kMaxDrainDepth);
  if (state == ControlState::kStartup) return {.depth = depth};

  const auto limit_time = [](double time_s) {
    return from_seconds(std::min(time_s, to_seconds(kMaxDrainPause)));
  };
  const double hidden_queue_s = state == ControlState::kJoining ? kHiddenQueueSeconds : 0;
  const double margin_s = hidden_queue_s + (kPauseMargin * model.get_target_delay_s()) +
                          (depth * to_seconds(kDrainMeasureEnd - kMaxDrainPause));
  return {.pause = limit_time(model.mean_queue_delay_s + margin_s),
          .depth = depth,
          .refill = limit_time(model.mean_queue_delay_s)};
}

}  // namespace rankcast
