// Chooses the next trial of a path: which router to add or to remove.
#pragma once

#include "client/router_trial.hpp"

namespace rankcast {

class TrialPlanner {
 public:
  /// `random` outlives the planner.
  TrialPlanner(const TrialContext& context, Random& random) : context_(context), random_(&random) {}

  /// Call it for each window outside a trial.
  void add_window(TimePoint now, const GoodputWindow& window, GoodputTrend trend);

  /// Returns nullptr if no trial is due.
  std::unique_ptr<RouterTrial> start_trial(TimePoint now, const GoodputWindow& window, GoodputTrend trend);
  void finish_trial(TimePoint now, TrialResult result) { schedule_.finish_trial(now, result, *random_); }
  void handle_failover_end(TimePoint now);

 private:
  [[nodiscard]] bool is_trial_due(TimePoint now, const GoodputWindow& window, GoodputTrend trend) const;
  [[nodiscard]] Candidate* select_addition(TimePoint now, const GoodputWindow& window);
  [[nodiscard]] Candidate* select_removal(TimePoint now, const GoodputWindow& window) const;

  TrialContext context_;
  Random* random_;
  TrialSchedule schedule_;
  TimePoint consolidation_time_;
  TimePoint collapse_end_time_;
  TimePoint fallback_trial_time_ = kNoDeadline;
};

}  // namespace rankcast
