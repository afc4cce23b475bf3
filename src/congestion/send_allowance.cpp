#include "congestion/send_allowance.hpp"

#include <algorithm>

namespace rankcast {
namespace {

// A burst costs the sender one system call, so it is as long as the limit on queueing delay permits.
constexpr double kMaxQueueDelaySeconds = 0.024;
constexpr double kMinBurstSeconds = 0.008;
constexpr double kMaxBurstSeconds = 0.014;
constexpr double kMaxBurstPackets = 48;
constexpr double kSafeBurstPackets = 4;  ///< Half of the smallest supported queue.
constexpr double kBurstBufferFraction = 0.3;
constexpr double kCompetingBurstBufferFraction = 0.1;

/// Below this rate, the second packet of a pair would exceed kMaxQueueDelaySeconds.
constexpr double kMinPairRatePps = 80;

// Pacing controls the queue. The window only stops a sender that has lost this many feedback packets in a
// row.
constexpr double kFeedbackLossTolerance = 16;
constexpr double kMaxToleranceSeconds = 1;
constexpr double kMaxLossyToleranceSeconds = 2;
constexpr double kWindowRoundTrips = 1.25;
constexpr double kMinWindowPackets = 8;
constexpr double kMaxWindowPackets = 1e7;

double compute_burst_packets(const PathModel& model) {
  const bool needs_dispersion = model.is_competing() || model.is_queue_empty();
  const double min_packets = needs_dispersion || model.capacity_pps > kMinPairRatePps ? 2 : 1;
  const double burst_s =
      std::clamp(kMaxQueueDelaySeconds - model.get_target_delay_s(), kMinBurstSeconds, kMaxBurstSeconds);
  const double burst_packets = std::clamp(burst_s * model.get_send_rate_pps(), min_packets, kMaxBurstPackets);
  if (!model.has_shallow_buffer && !model.is_in_startup) {
    return burst_packets;
  }
  const double buffer_packets = model.peak_queue_delay_s * model.get_send_rate_pps();
  const double fraction = model.is_competing() ? kCompetingBurstBufferFraction : kBurstBufferFraction;
  return std::min(burst_packets, std::max(kSafeBurstPackets, fraction * buffer_packets));
}

double compute_window_packets(const PathModel& model, double pacing_rate_pps) {
  const double tolerance_s = std::min(kFeedbackLossTolerance * model.get_feedback_interval_s(),
                                      model.is_lossy() ? kMaxLossyToleranceSeconds : kMaxToleranceSeconds);
  const double round_trip_s =
      (kWindowRoundTrips * model.base_rtt_s) + (model.is_competing() ? model.queue_delay_s : 0);
  const double window_s =
      round_trip_s + (model.is_in_startup
                          ? (2 * model.get_min_sample_interval_s()) +
                                (model.sample_duration_s == 0 ? 0 : model.get_target_delay_s())
                          : tolerance_s);
  const double min_packets = model.sample_duration_s == 0 ? kClientInitialWindowPackets : kMinWindowPackets;
  return std::clamp(pacing_rate_pps * window_s, min_packets, kMaxWindowPackets);
}

}  // namespace

SendAllowance compute_send_allowance(const PathModel& model, double pacing_rate_pps) {
  return {.pacing_rate_pps = pacing_rate_pps,
          .window_packets = static_cast<uint32_t>(compute_window_packets(model, pacing_rate_pps)),
          .burst_packets = static_cast<uint32_t>(compute_burst_packets(model)),
          .feedback_interval = from_seconds(model.get_feedback_interval_s())};
}

}  // namespace rankcast
