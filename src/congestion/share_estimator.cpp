#include "congestion/share_estimator.hpp"

namespace rankcast {
namespace {

/// Well below kMaxEncodedRatePps, the pulse is this much longer at 1/e of the rate. It has 10 ms at 10
/// Mbit/s.
constexpr double kPulseSlopeSeconds = 0.0019;
constexpr double kMaxEncodedRatePps = 33000;

/// In the logarithm of the rate. A larger error of one period is more likely a disturbance of the queue.
constexpr double kMaxProbeError = 1.6;

// The drift per second and unit of error. The error of a probe moves all flows of a bottleneck together, and
// a higher gain would make their queue oscillate. The errors of the hints add up to 0.
constexpr double kProbeGain = 0.14;
constexpr double kUngroupedProbeGain = 0.45;
constexpr double kHintGain = 1.25;

/// A face in the background gives up this part of its rate per second, beside other traffic.
constexpr double kBackgroundDrift = 0.5;

constexpr double kErrorMemory = 0.53;
constexpr double kCorrectionMemory = 0.91;
constexpr double kCorrectionGain = 0.21;

constexpr double kSignatureUnitSeconds = 0.0015;

uint8_t quantize_delay(double delay_s) {
  constexpr double kZeroValue = 64;
  // The lowest and the highest values stay apart from kNoSignature and kLossSignature.
  return static_cast<uint8_t>(
      std::clamp(kZeroValue + (delay_s / kSignatureUnitSeconds), 2.0, kLossSignature[0] - 2.0));
}

/// Returns the evidence of traffic that is not in the background, from 0 to 1.
double estimate_foreign_load(const PathModel& model) {
  if (!model.is_link_shared()) return 0;
  // A buffer that is always full hides its queue in the base delay.
  if (model.has_queueing_noise() && (model.is_loss_limited || model.is_buffer_full)) return 1;
  // On a link with jitter, faces in the background reach their target by themselves.
  const double own_fraction = model.is_dispersion_regular() ? 0.5 : 1;
  return std::clamp((model.mean_queue_delay_s / model.get_target_delay_s()) - own_fraction, 0.0, 1.0);
}

}  // namespace

double encode_rate_s(double goodput_pps) {
  return kPulseSlopeSeconds * std::log1p(kMaxEncodedRatePps / goodput_pps);
}

BottleneckSignature make_signature(double plateau_s, double reference_s) {
  return {quantize_delay(plateau_s), quantize_delay(reference_s)};
}

void ShareEstimator::add_probe(const ProbeResult& probe, const PathModel& model) {
  const PhaseDelay& baseline = probe.get_delay(ProbePhase::kBaseline);
  const PhaseDelay& plateau = probe.get_delay(ProbePhase::kPlateau);
  const PhaseDelay& reference = probe.get_delay(ProbePhase::kReference);
  const double burst_count = std::min({baseline.burst_count, plateau.burst_count, reference.burst_count});
  signature_ = kNoSignature;
  mean_error_ *= kErrorMemory;
  if (burst_count == 0) return;
  signature_ = make_signature(plateau.mean_s - baseline.mean_s, reference.mean_s - baseline.mean_s);

  // The steps up and down add to one and a half pulses, and a constant trend of the queue cancels.
  response_s_ = ((2 * plateau.mean_s) - baseline.mean_s - reference.mean_s) * 2 / 3;
  // A flow that sends no pulse learns only whether it is too fast.
  const double error = std::clamp((encode_rate_s(model.get_goodput_pps()) - response_s_) / kPulseSlopeSeconds,
                                  -kMaxProbeError, probe.plan.has_return_pause ? kMaxProbeError : 0);
  mean_error_ += (1 - kErrorMemory) * error;
  pulse_correction_s_ =
      (kCorrectionMemory * pulse_correction_s_) + (kCorrectionGain * kPulseSlopeSeconds * error);
}

double ShareEstimator::compute_drift(const PathModel& model) const {
  if (model.is_background) return -kBackgroundDrift * estimate_foreign_load(model);
  if (model.hint_pps == 0 || !model.is_link_shared() || model.is_buffer_short())
    return kUngroupedProbeGain * mean_error_;
  return (kProbeGain * mean_error_) + (kHintGain * model.compute_hint_error());
}

double ShareEstimator::compute_pulse_s(const PathModel& model) const {
  const bool is_policed = model.is_loss_limited && model.peak_queue_delay_s < model.get_target_delay_s() / 2;
  if (!model.is_link_shared() || is_policed || model.is_background) return 0;
  const double pulse_s = encode_rate_s(model.get_goodput_pps());
  return std::clamp(pulse_s + pulse_correction_s_, pulse_s / 4, 2 * pulse_s);
}

BottleneckSignature ShareEstimator::compute_signature(const PathModel& model) const {
  return model.is_buffer_short() ? kLossSignature : signature_;
}

}  // namespace rankcast
