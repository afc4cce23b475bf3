// Finds what a mirror must hold: the names that `--trust` covers, and that the origins resolve for a console.
#pragma once

#include "studio_operations/mirror_selection.hpp"

namespace rankcast {

struct MirrorPlan {
  uint64_t listing_time = 0;  ///< The plan has every change before it. In microseconds since the Unix epoch.
  std::vector<MirroredVersion> versions;

  /// The records that have changed during each listing. They are neither removed nor renewed.
  std::vector<std::string> undecided_record_paths;
  std::vector<std::string> warnings;
};

bool have_equal_records(const MirrorPlan& left, const MirrorPlan& right);

class MirrorPlanner {
 public:
  /// The arguments outlive the planner.
  MirrorPlanner(const PublisherContext& context, const MirrorSyncOptions& options)
      : context_(&context), options_(&options) {}
  MirrorPlanner(const MirrorPlanner&) = delete;
  MirrorPlanner& operator=(const MirrorPlanner&) = delete;
  ~MirrorPlanner() { cancel_background_plan(); }

  /// Blocks, and throws CommandError.
  MirrorPlan make_plan();

  /// Repeats make_plan() on another thread from time to time, and returns each successful result once.
  std::optional<MirrorPlan> poll_plan();

 private:
  void cancel_background_plan();

  /// Call it at the end of the listings that have begun at `start_time_`.
  void schedule_next_plan();

  const PublisherContext* context_;
  const MirrorSyncOptions* options_;
  std::future<MirrorPlan> background_plan_;
  std::shared_ptr<std::atomic<bool>> is_background_plan_cancelled_;
  TimePoint start_time_;
  TimePoint next_start_time_;
};

}  // namespace rankcast
