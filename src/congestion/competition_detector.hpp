// Detects a flow that fills the queue regardless of delay, such as TCP CUBIC or BBR.
#pragma once

#include <limits>

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Delay-based control yields the whole link to such a flow. The evidence is a queue that overflows or does
/// not drain although this flow has a minor share, and the response is a minimum share of the bottleneck.
class CompetitionDetector {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);
  void handle_overflow(const PathModel& model);

  /// Returns the fraction of the bottleneck's rate to use whatever the delay is; 0 without a competitor.
  [[nodiscard]] double get_min_share() const { return competition_ ? competition_->share : 0; }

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
    double min_queue_delay_s = std::numeric_limits<double>::infinity();
    double max_queue_delay_s = 0;
  };

  struct Competition {
    double share = 0;
    double remaining_time_s = 0;
    double queue_delay_s = 0;
    LossWindow loss_window;

    bool is_responsive = false;  ///< The other traffic has reduced its rate at least once.
  };

  bool detect_competitor(const PathSample& sample, const PathModel& model);
  void start_competition(const PathModel& model);
  void continue_competition(const PathSample& sample, const PathModel& model);
  void adapt_share(const PathModel& model);

  Episode episode_;
  std::optional<Competition> competition_;
};

}  // namespace rankcast
