#include "congestion/tcp_flow_counter.hpp"

#include <utility>

namespace rankcast {
namespace {

// The factors of the mean windows in RFC 9438, section 5, and a margin against starvation.
constexpr double kRenoFactor = 1.22;
constexpr double kCubicFactor = 1.054;
constexpr double kWindowMargin = 1.3;

// The growth of a window of W packets: this many packets per round trip, or, in CUBIC's own region, this
// factor times W^(2/3) per second, whichever is more. The losses of other flows hide up to half of the
// growth.
constexpr double kRenoGrowthPackets = 0.75;
constexpr double kCubicGrowthFactor = 0.6;
constexpr double kMaxHiddenGrowthRatio = 2;

// Flows that react to loss cause less of it than this, and several of them keep the round trip steady.
constexpr double kMaxReactiveLoss = 0.025;
constexpr double kMaxReactiveRttVariation = 0.12;

/// A larger count more probably results from random loss, which BBR ignores.
constexpr double kMaxPlausibleCount = 11;

/// Bounds the cost of a wrong estimate. It gives at most 2 shares beside 8 flows.
constexpr double kMaxReactiveCount = 4.5;

/// Gives over 0.8 shares beside one flow, and about 2 beside four.
constexpr double kDefaultFlowCount = 1.35;

/// One BBR flow causes less loss in any buffer. Above it, the count grows with the square of the loss.
constexpr double kMaxSingleFlowLoss = 0.11;

/// Gives 0.7 shares beside two flows. The members of a group have no limit, because those of unconnected
/// routers take each other for TCP.
constexpr double kMaxUngroupedCount = 3.2;

}  // namespace

void TcpFlowCounter::add_sample(const PathSample& sample, const PathModel& model) {
  const double decay = std::exp(-sample.duration_s / kMemorySeconds);
  counts_.scale_counts(decay);
  counts_.add_counts(sample.counts);
  time_since_loss_event_s_ += sample.duration_s;
  const bool is_loss_event = sample.counts.gaps + sample.counts.marked > 0 &&
                             time_since_loss_event_s_ > model.base_rtt_s + model.mean_queue_delay_s;
  if (is_loss_event) time_since_loss_event_s_ = 0;
  loss_event_count_ = (decay * loss_event_count_) + (is_loss_event ? 1 : 0);

  const double duration_s = sample.phase < ProbePhase::kReference ? 0 : sample.duration_s;
  duration_s_ = (decay * duration_s_) + duration_s;
  delay_sum_ = (decay * delay_sum_) + (duration_s * model.queue_delay_s);
  squared_delay_sum_ = (decay * squared_delay_sum_) + (duration_s * std::pow(model.queue_delay_s, 2));
  measure_growth(sample, model);
}

void TcpFlowCounter::measure_growth(const PathSample& sample, const PathModel& model) {
  if (sample.phase < ProbePhase::kReference) {
    interval_s_ = interval_delay_sum_ = 0;
    previous_delay_s_ = NAN;
    return;
  }
  interval_s_ += sample.duration_s;
  interval_delay_sum_ += sample.duration_s * sample.mean_delay_s;
  const double rtt_s = model.base_rtt_s + model.mean_queue_delay_s;
  if (interval_s_ < std::clamp(rtt_s, kMaxSampleSeconds, to_seconds(kMaxFeedbackInterval))) return;
  const double interval_s = std::exchange(interval_s_, 0);
  const double delay_s = std::exchange(interval_delay_sum_, 0) / interval_s;
  const double rise_s = delay_s - std::exchange(previous_delay_s_, delay_s);
  if (!(rise_s > 0)) return;
  const double decay = std::exp(-interval_s / kMemorySeconds);
  rise_s_ = (decay * rise_s_) + rise_s;
  rise_duration_s_ = (decay * rise_duration_s_) + interval_s;
}

double TcpFlowCounter::estimate_window_packets(double rtt_s) const {
  if (rise_s_ == 0) return INFINITY;
  // A single event, such as the end of start-up, gives no interval.
  const double packets_per_event = counts_.sent / std::max(0.0, loss_event_count_ - 1);
  const double loss_window_packets = std::max(kRenoFactor * std::sqrt(packets_per_event),
                                              kCubicFactor * std::pow(rtt_s * packets_per_event, 0.75));
  // A slow face sees too many loss events per packet. But the round trip grows at the same relative rate as
  // the windows of the flows that fill the queue.
  const double growth_per_s = rise_s_ / rise_duration_s_ / rtt_s;
  const double growth_window_packets =
      std::max(kRenoGrowthPackets / (growth_per_s * rtt_s), std::pow(kCubicGrowthFactor / growth_per_s, 3));
  return std::max(kWindowMargin * loss_window_packets, growth_window_packets / kMaxHiddenGrowthRatio);
}

double TcpFlowCounter::estimate_flow_count(double total_rate_pps, const PathModel& model) const {
  if (duration_s_ == 0 || counts_.sent < 1) return kDefaultFlowCount;
  const double loss = 1 - (counts_.received / counts_.sent);
  const double mean_delay_s = delay_sum_ / duration_s_;
  const double rtt_s = model.base_rtt_s + mean_delay_s;
  const double delay_variance = (squared_delay_sum_ / duration_s_) - std::pow(mean_delay_s, 2);
  const double reactive_count = total_rate_pps * rtt_s / estimate_window_packets(rtt_s);
  if (loss < kMaxReactiveLoss && delay_variance < std::pow(kMaxReactiveRttVariation * rtt_s, 2) &&
      reactive_count < kMaxPlausibleCount)
    return std::clamp(reactive_count, 1.0, kMaxReactiveCount);
  const double count = kDefaultFlowCount * std::pow(std::max(1.0, loss / kMaxSingleFlowLoss), 2);
  return model.hint_pps > 0 ? count : std::min(count, kMaxUngroupedCount);
}

}  // namespace rankcast
