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

/// A hint that changes by this factor may respond to this face: it falls when the limit ends, and rises when
/// the limit starts.
constexpr double kHintResponseRatio = 1.4;

/// Each new proof costs a face on a private link about one period.
constexpr int kProofLifetimePeriods = 60;

}  // namespace

StreamController::StreamController() {
  min_delays_s_.fill(INFINITY);
  base_delays_s_.fill(INFINITY);
}

void StreamController::handle_data(TimePoint now, Duration send_time) {
  const ProbePhase phase = get_probe_phase(send_time);
  if (std::exchange(phase_, phase).value_or(phase) != phase && phase == ProbePhase::kNormal) finish_period();
  double& min_delay_s = min_delays_s_[static_cast<size_t>(phase)];
  min_delay_s = std::min(min_delay_s, to_seconds(now.time_since_epoch() - send_time));
}

void StreamController::finish_period() {
  using enum ProbePhase;
  std::shift_right(base_delays_s_.begin(), base_delays_s_.end(), 1);
  base_delays_s_.front() =
      std::min({get_min_delay_s(kNormal), get_min_delay_s(kBaseline), get_min_delay_s(kReference)});
  const double base_delay_s = std::ranges::min(base_delays_s_);
  const double plateau_queue_s = get_min_delay_s(kPlateau) - base_delay_s;
  const double reference_queue_s = get_min_delay_s(kReference) - base_delay_s;
  min_delays_s_.fill(INFINITY);

  // A face that has matched no group asks for the mean of all groups.
  const bool has_hint = std::exchange(has_recent_hint_, false);
  if (std::exchange(signature_, kNoSignature) == kNoSignature && !has_hint) {
    hint_pps_ = 0;
    sharing_score_ = -1;
  }
  if (hint_pps_ == 0 || !std::isfinite(plateau_queue_s + reference_queue_s)) return;
  if (is_limited()) {
    update_sharing_score(plateau_queue_s);
    if (is_limited() && has_hint) signature_ = make_signature(plateau_queue_s, reference_queue_s);
  } else if (++unlimited_period_count_ > kProofLifetimePeriods ||
             kHintResponseRatio * hint_pps_ < previous_hint_pps_) {
    sharing_score_ = unlimited_period_count_ = 0;
    previous_hint_pps_ = hint_pps_;
  }
}

void StreamController::update_sharing_score(double plateau_queue_s) {
  const bool is_shared = hint_pps_ > kHintResponseRatio * std::exchange(previous_hint_pps_, hint_pps_) ||
                         std::abs(plateau_queue_s) > encode_rate_s(hint_pps_) / 4;
  sharing_score_ = is_shared ? std::min(sharing_score_ + 1, (2 * kUnsharedPeriodWeight) - 1)
                             : sharing_score_ - kUnsharedPeriodWeight;
}

void StreamController::handle_rate_hint(double goodput_pps) {
  if (goodput_pps == 0) return;
  hint_pps_ = goodput_pps;
  has_recent_hint_ = true;
  if (!phase_) sharing_score_ = 0;
}

SendAllowance StreamController::compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const {
  // A goodput of 0 would let the sender limit the rate.
  if (!is_limited())
    return {
        .pacing_rate_pps = INFINITY, .burst_packets = UINT8_MAX, .report = {.goodput_pps = phase_ ? 1U : 0U}};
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
