// Compares the rate of a flow with the rates of the other flows at its bottleneck.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/probe_meter.hpp"

namespace rankcast {

/// Returns the pulse that stands for `goodput_pps`.
double encode_rate_s(double goodput_pps);

/// The arguments are the delays of two phases, minus that of the baseline.
BottleneckSignature make_signature(double plateau_s, double reference_s);

/// The length of a flow's pulse encodes the logarithm of its rate. The delay that all pulses add at a full
/// link is their mean, which every flow there observes, whatever its sender and its base delay are. That
/// estimate is noisy, but the noise is the same for the whole bottleneck. The observed delays therefore also
/// serve as a signature, by which the sender finds the flows of one bottleneck and returns their exact mean
/// rate.
class ShareEstimator {
 public:
  void add_probe(const ProbeResult& probe, const PathModel& model);

  /// Returns the relative change of the rate per second that leads to the fair share.
  [[nodiscard]] double compute_drift(const PathModel& model) const;

  /// Returns 0 if the flow has no share to find.
  [[nodiscard]] double compute_pulse_s(const PathModel& model) const;
  [[nodiscard]] BottleneckSignature compute_signature(const PathModel& model) const;

  /// Returns the delay that the pulses of the last period added.
  [[nodiscard]] double get_response_s() const { return response_s_; }

 private:
  BottleneckSignature signature_{};
  double response_s_ = 0;
  double mean_error_ = 0;  ///< The logarithm of the mean rate at the bottleneck over this flow's rate.

  /// Makes up for traffic at the bottleneck whose pulses are missing, or are those of a lower rate.
  double pulse_correction_s_ = 0;
};

}  // namespace rankcast
