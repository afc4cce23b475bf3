// Congestion control of a face whose kernel has a controller of its own, and delivers in order.
#pragma once

#include <array>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// The kernel finds the capacity, but fills the queue, and so takes many shares from faces that keep it
/// short. The face therefore follows the sender's hint until a plateau without a queue proves that it shares
/// no full link with the others. A lost segment delays the later ones too, so only the lowest delay of a
/// phase says anything. The proof expires, and ends early when the hint falls.
class StreamController {
 public:
  StreamController();

  /// `send_time` is on the sender's clock.
  void handle_data(TimePoint now, Duration send_time);
  void handle_rate_hint(double goodput_pps);

  /// `own_goodput_pps` is the rate at which slices arrive.
  [[nodiscard]] SendAllowance compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const;

 private:
  static constexpr size_t kBaseDelayPeriods = 4;

  void finish_period();
  void update_sharing_score(double plateau_queue_s);
  [[nodiscard]] bool is_limited() const { return sharing_score_ >= 0; }
  [[nodiscard]] double get_min_delay_s(ProbePhase phase) const {
    return min_delays_s_[static_cast<size_t>(phase)];
  }

  std::optional<ProbePhase> phase_;
  std::array<double, kProbePhaseCount> min_delays_s_{};
  std::array<double, kBaseDelayPeriods> base_delays_s_{};  ///< Newest first.
  BottleneckSignature signature_{};
  double hint_pps_ = 0;
  bool has_recent_hint_ = false;  ///< In this period.

  /// The hint at the end of the last period with a limit.
  double previous_hint_pps_ = INFINITY;
  int unlimited_period_count_ = 0;

  /// Rises with each period that shows a shared queue. Below 0, the kernel alone decides.
  int sharing_score_ = -1;
};

}  // namespace rankcast
