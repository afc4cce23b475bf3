#include "congestion/tcp_flow_counter.hpp"

namespace rankcast {
namespace {

/// The mean window of Reno is 1.22 / sqrt(loss event rate). The larger factor is a margin against starvation.
constexpr double kWindowFactor = 1.6;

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
}

double TcpFlowCounter::estimate_flow_count(double total_rate_pps, const PathModel& model) const {
  if (duration_s_ == 0 || counts_.sent < 1) return kDefaultFlowCount;
  const double loss = 1 - (counts_.received / counts_.sent);
  const double mean_delay_s = delay_sum_ / duration_s_;
  const double rtt_s = model.base_rtt_s + mean_delay_s;
  const double delay_variance = (squared_delay_sum_ / duration_s_) - std::pow(mean_delay_s, 2);
  const double reactive_count =
      total_rate_pps * rtt_s * std::sqrt(loss_event_count_ / counts_.sent) / kWindowFactor;
  if (loss < kMaxReactiveLoss && delay_variance < std::pow(kMaxReactiveRttVariation * rtt_s, 2) &&
      reactive_count < kMaxPlausibleCount)
    return std::clamp(reactive_count, 1.0, kMaxReactiveCount);
  const double count = kDefaultFlowCount * std::pow(std::max(1.0, loss / kMaxSingleFlowLoss), 2);
  return model.hint_pps > 0 ? count : std::min(count, kMaxUngroupedCount);
}

}  // namespace rankcast
