// Detects a flow that fills the queue regardless of delay, such as TCP CUBIC or BBR.
#pragma once

#include "congestion/queue_estimator.hpp"

namespace rankcast {

/// Delay-based control yields the whole link to such a flow. The evidence is a queue that does not drain
/// although this flow's rate has fallen, and the response is a minimum share of the bottleneck.
class CompetitionDetector {
 public:
  void add_sample(const PathSample& sample, const ControlState& state);

  /// A queue that overflows although this flow has a minor share of it is evidence too.
  void handle_overflow(const ControlState& state);

  /// Returns the fraction of the bottleneck's rate to use whatever the delay is; 0 without a competitor.
  [[nodiscard]] double get_min_share() const { return remaining_time_s_ > 0 ? share_ : 0; }

 private:
  /// A period in which the queue never fell clearly below the target.
  struct Episode {
    double loop_count = 0;  ///< Since the last checkpoint.

    double max_capacity_pps = 0;
    double checkpoint_queue_delay_s = std::numeric_limits<double>::infinity();
  };

  struct LossWindow {
    double duration_s = 0;
    double sent_count = 0;
    double received_count = 0;
  };

  void start_competing(const ControlState& state);
  bool detect_competitor(const PathSample& sample, const ControlState& state);
  void adapt_share(const PathSample& sample, const ControlState& state);

  Episode episode_;
  LossWindow loss_window_;
  double share_ = 0;
  double remaining_time_s_ = 0;
  double suppression_time_s_ = 0;
  int false_detection_count_ = 0;
};

}  // namespace rankcast
