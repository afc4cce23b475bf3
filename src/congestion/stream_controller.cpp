#include "congestion/stream_controller.hpp"

#include <utility>

#include "congestion/send_allowance.hpp"
#include "congestion/share_estimator.hpp"

namespace rankcast {
namespace {

/// Lets a group of such faces grow until their kernels limit them.
constexpr double kRateMargin = 0.03;

// A period adds 1 to the sharing score if it shows a shared queue, and otherwise subtracts one of these.
constexpr double kEmptyPlateauWeight = 1.5;
constexpr double kUnknownPlateauWeight = 0.06;

// The first test follows the start of the face, when its link may not be full yet.
constexpr double kMaxScore = 4.75;
constexpr double kFirstScore = kMaxScore / 2;
constexpr double kRetestScore = kEmptyPlateauWeight - kUnknownPlateauWeight;

/// The plateau of a shared link differs from the pulse of its rate by less than this factor.
constexpr double kPlateauTolerance = 4;

/// In this many periods, the other faces take the capacity that a new limit releases.
constexpr int kRefillPeriods = 2;

// Each test costs a face on a private link about one period, so each proof lasts longer than the last.
constexpr double kFirstProofPeriods = 20;
constexpr double kMaxProofPeriods = 60;
constexpr double kProofGrowth = 2;

/// A long pulse would wait for the kernel's pacing, and look like a shared queue.
constexpr double kPulseFraction = 0.3;

}  // namespace

StreamController::StreamController() {
  min_delays_s_.fill(INFINITY);
  base_delays_s_.fill(INFINITY);
}

void StreamController::handle_data(TimePoint now, Duration send_time) {
  const ProbePhase phase = get_probe_phase(send_time);
  if (std::exchange(phase_, phase).value_or(phase) != phase && phase == ProbePhase::kNormal) finish_period();

  // A packet that arrives together with an earlier one may have waited for its retransmission.
  const Duration send_spacing = send_time - std::exchange(previous_send_time_, send_time);
  const Duration arrival_spacing = now - std::exchange(previous_arrival_time_, now);
  if (send_spacing == 0ns || arrival_spacing < send_spacing / 6) return;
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
  ++period_count_;
  if (is_limited()) {
    update_sharing_score(plateau_queue_s);
  } else {
    expire_proof();
  }
  has_queue_drained_ = false;
  if (is_limited() && has_hint && period_count_ >= kRefillPeriods &&
      std::abs(plateau_queue_s + reference_queue_s) / 2 < kPlateauTolerance * encode_rate_s(hint_pps_))
    signature_ = make_signature(plateau_queue_s, reference_queue_s);
}

void StreamController::update_sharing_score(double plateau_queue_s) {
  const double pulse_ratio = plateau_queue_s / encode_rate_s(hint_pps_);
  const bool has_pulses = kPlateauTolerance * pulse_ratio > 1 && pulse_ratio < kPlateauTolerance;
  if (has_pulses || (has_queue_drained_ && period_count_ < kRefillPeriods)) {
    sharing_score_ = std::min(sharing_score_ + 1, kMaxScore);
    // After a shared link, a proof is more likely false.
    if (sharing_score_ == kMaxScore) early_test_count_ = std::min(early_test_count_, 1);
    return;
  }
  sharing_score_ -=
      kPlateauTolerance * std::abs(pulse_ratio) < 1 ? kEmptyPlateauWeight : kUnknownPlateauWeight;
  if (!is_limited()) period_count_ = 0;
}

void StreamController::expire_proof() {
  const auto has_expired = [this](double first_period_count, int test_count) {
    return period_count_ >
           std::min(kMaxProofPeriods, first_period_count * std::pow(kProofGrowth, test_count));
  };
  if (foreign_queue_goodput_pps_ > 0 && has_expired(kRefillPeriods, early_test_count_)) {
    ++early_test_count_;
    hint_pps_ = foreign_queue_goodput_pps_;
  } else if (hint_pps_ > 0 && has_expired(kFirstProofPeriods, periodic_test_count_)) {
    ++periodic_test_count_;
  } else {
    return;
  }
  sharing_score_ = kRetestScore;
  period_count_ = 0;
}

void StreamController::handle_rate_hint(double goodput_pps, const ForeignQueueRates& foreign_queue_rates) {
  foreign_queue_goodput_pps_ = foreign_queue_rates.present_pps;
  has_queue_drained_ = has_queue_drained_ || foreign_queue_rates.drained_pps > 0;

  // Until this face has a signature, the faces that it may have displaced are the best guess at its group.
  if (is_limited() && period_count_ < kRefillPeriods && early_test_count_ > 0) {
    if (foreign_queue_rates.present_pps > 0) goodput_pps = foreign_queue_rates.present_pps;
    if (foreign_queue_rates.drained_pps > 0) goodput_pps = foreign_queue_rates.drained_pps;
  }
  if (goodput_pps == 0) return;
  hint_pps_ = goodput_pps;
  has_recent_hint_ = true;
  if (!phase_) sharing_score_ = kFirstScore;
}

SendAllowance StreamController::compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const {
  // A goodput of 0 would let the sender limit the rate.
  if (!is_limited())
    return {
        .pacing_rate_pps = INFINITY, .burst_packets = UINT8_MAX, .report = {.goodput_pps = phase_ ? 1U : 0U}};
  const double share_pps = (1 + kRateMargin) * hint_pps_;
  const double rate_pps = std::max(share_pps - coupled_goodput_pps, hint_pps_ / 4);
  PathModel model{.is_in_startup = false,
                  .rate_pps = rate_pps,
                  .link_rate_pps = INFINITY,
                  .coupled_goodput_pps = coupled_goodput_pps};
  model.mean_queue_delay_s = model.get_target_delay_s();
  SendAllowance allowance = compute_send_allowance(model, rate_pps);
  allowance.report = {
      .probe_plan = compute_probe_plan(model, kPulseFraction * encode_rate_s(hint_pps_)),
      .link_use = signature_ == kNoSignature ? LinkUse::kUnknown : LinkUse::kShared,
      .signature = signature_,
      .goodput_pps = static_cast<uint32_t>(std::min(own_goodput_pps + coupled_goodput_pps, share_pps)) + 1};
  return allowance;
}

}  // namespace rankcast
