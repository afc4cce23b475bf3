// Congestion control of a face whose kernel has a controller of its own, and delivers in order.
#pragma once

#include <array>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// The kernel finds the capacity, but fills the queue, and so takes many shares from faces that keep it
/// short. The face therefore follows the sender's hint for as long as the pulses of other faces delay it. A
/// lost segment delays the later ones too, so only the lowest delay of a phase says anything.
class StreamController {
 public:
  /// `send_time` is on the sender's clock.
  void handle_data(TimePoint now, Duration send_time);
  void handle_rate_hint(double goodput_pps);

  /// `own_goodput_pps` is the rate at which slices arrive.
  [[nodiscard]] SendAllowance compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const;

 private:
  static constexpr std::array<double, kProbePhaseCount> make_empty_delays() {
    std::array<double, kProbePhaseCount> delays_s{};
    delays_s.fill(INFINITY);
    return delays_s;
  }
  void finish_probes();

  ProbePhase phase_ = ProbePhase::kNormal;
  std::array<double, kProbePhaseCount> min_delays_s_ = make_empty_delays();
  double base_delay_s_ = INFINITY;
  BottleneckSignature signature_{};
  double hint_pps_ = 0;
  bool has_recent_hint_ = false;  ///< Since the last probes.

  /// Rises with each period that shows a shared queue. Below 0, the kernel alone decides from then on.
  int sharing_score_ = 1;
};

}  // namespace rankcast
