// Congestion control of a face whose kernel has a controller of its own, and delivers in order.
#pragma once

#include <array>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// The kernel finds the capacity, but fills the queue, and so takes many shares from faces that keep it
/// short. The face therefore follows the sender's hint until a plateau without a queue proves that it shares
/// no full link with the others. A lost segment delays the later ones too, so only the lowest delay of a
/// phase says anything. The proof expires, and does so early if other faces report a foreign queue.
class StreamController {
 public:
  StreamController();

  /// `send_time` is on the sender's clock.
  void handle_data(TimePoint now, Duration send_time);
  void handle_rate_hint(double goodput_pps, const ForeignQueueRates& foreign_queue_rates);

  /// `own_goodput_pps` is the rate at which slices arrive.
  [[nodiscard]] SendAllowance compute_allowance(double own_goodput_pps, double coupled_goodput_pps) const;

 private:
  static constexpr size_t kBaseDelayPeriods = 4;

  void finish_period();
  void update_sharing_score(double plateau_queue_s);
  void expire_proof();
  [[nodiscard]] bool is_limited() const { return sharing_score_ >= 0; }
  [[nodiscard]] double get_min_delay_s(ProbePhase phase) const {
    return min_delays_s_[static_cast<size_t>(phase)];
  }

  std::optional<ProbePhase> phase_;
  std::array<double, kProbePhaseCount> min_delays_s_{};
  std::array<double, kBaseDelayPeriods> base_delays_s_{};  ///< Newest first.
  Duration previous_send_time_{};
  TimePoint previous_arrival_time_;
  BottleneckSignature signature_{};
  double hint_pps_ = 0;
  double foreign_queue_goodput_pps_ = 0;

  // In this period.
  bool has_recent_hint_ = false;
  bool has_queue_drained_ = false;

  int period_count_ = 0;  ///< Since the limit started or ended.
  int periodic_test_count_ = 0;
  int early_test_count_ = 0;  ///< Of the tests that a foreign queue has caused.

  /// Rises with each period that shows a shared queue. Below 0, the kernel alone decides.
  double sharing_score_ = -1;
};

}  // namespace rankcast
