#include "congestion/stream_controller.hpp"

#include <utility>

#include "congestion/send_allowance.hpp"
#include "congestion/share_estimator.hpp"

namespace rankcast {
namespace {

/// Lets a group of such faces grow until their kernels limit them.
constexpr double kStreamHintGain = 1.05;

/// One period without a shared queue undoes this many with one, and two in a row undo all.
constexpr int kUnsharedPeriodWeight = 2;

}  // namespace

void StreamController::handle_data(TimePoint now, Duration send_time) {
  const ProbePhase phase = get_probe_phase(send_time);
  if (std::exchange(phase_, phase) != phase && phase == ProbePhase::kNormal) finish_probes();
  const double delay_s = to_seconds(now.time_since_epoch() - send_time);
  double& min_delay_s = min_delays_s_[static_cast<size_t>(phase)];
  min_delay_s = std::min(min_delay_s, delay_s);
  base_delay_s_ = std::min(base_delay_s_, delay_s);
}

void StreamController::finish_probes() {
  const auto delays_s = std::exchange(min_delays_s_, make_empty_delays());
  const auto get_queue_delay_s = [&](ProbePhase phase) {
    return delays_s[static_cast<size_t>(phase)] - base_delay_s_;
  };
  const double baseline_s = get_queue_delay_s(ProbePhase::kBaseline);
  const double plateau_s = get_queue_delay_s(ProbePhase::kPlateau);
  const double reference_s = get_queue_delay_s(ProbePhase::kReference);
  if (sharing_score_ < 0 || !std::isfinite(baseline_s + plateau_s + reference_s)) return;
  // The baseline bounds the base delay from above, which follows the drift between the clocks.
  base_delay_s_ += std::min(baseline_s, kIdleNoiseSeconds);

  const bool is_shared = hint_pps_ > 0 && plateau_s > encode_rate_s(hint_pps_) / 4;
  sharing_score_ = is_shared ? std::min(sharing_score_ + 1, (2 * kUnsharedPeriodWeight) - 1)
                             : sharing_score_ - kUnsharedPeriodWeight;
  // A face that has matched no group asks for the mean of all groups.
  const bool has_matched = std::exchange(has_recent_hint_, false);
  signature_ = has_matched ? make_signature(plateau_s - baseline_s, reference_s - baseline_s) : kNoSignature;
}

void StreamController::handle_rate_hint(double goodput_pps) {
  if (goodput_pps == 0) return;
  hint_pps_ = goodput_pps;
  has_recent_hint_ = true;
}

SendAllowance StreamController::compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const {
  if (sharing_score_ < 0 || hint_pps_ == 0) {
    return {.pacing_rate_pps = INFINITY,
            .burst_packets = UINT8_MAX,
            .report = {.link_use = sharing_score_ < 0 ? LinkUse::kPrivate : LinkUse::kUnknown}};
  }
  const double rate_pps = std::max((kStreamHintGain * hint_pps_) - coupled_goodput_pps, hint_pps_ / 4);
  PathModel model{.is_in_startup = false,
                  .rate_pps = rate_pps,
                  .link_rate_pps = INFINITY,
                  .coupled_goodput_pps = coupled_goodput_pps};
  model.mean_queue_delay_s = model.get_target_delay_s();
  SendAllowance allowance = compute_send_allowance(model, rate_pps);
  allowance.report = {.probe_plan = compute_probe_plan(model, encode_rate_s(hint_pps_)),
                      .link_use = signature_ == kNoSignature ? LinkUse::kUnknown : LinkUse::kShared,
                      .signature = signature_,
                      .goodput_pps = static_cast<uint32_t>(std::min(own_goodput_pps + coupled_goodput_pps,
                                                                    kStreamHintGain * hint_pps_)) +
                                     1};
  return allowance;
}

}  // namespace rankcast
