// The rate limit for a bottleneck that drops packets before it delays them: a policer or a short buffer.
#pragma once

#include "congestion/hint_follower.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// More loss than any supported path has at random lowers the limit at once. A smaller overload needs many
/// packets to show, so the limit otherwise changes once per probe period. The flow then sends less during all
/// probe phases, and the additional loss of the rest of the period is the overload.
class LossLaw {
 public:
  /// The sender follows `plan`.
  void add_sample(const PathSample& sample, const ProbePlan& plan, const PathModel& model);

  /// Is infinite if there was no overload for some time.
  [[nodiscard]] double get_limit_pps() const { return limit_pps_; }

  [[nodiscard]] const HintFollower& get_follower() const { return follower_; }

  /// Returns the relative rate reduction during the probe phases.
  [[nodiscard]] double compute_depth(const PathModel& model) const;

 private:
  struct Interval {
    PacketCounts counts;
    double duration_s = 0;

    void add_sample(const PathSample& sample);
    [[nodiscard]] double get_delivery_rate_pps() const { return counts.received / duration_s; }
  };

  void detect_heavy_loss(const PathSample& sample, const PathModel& model);
  void finish_period(const PathModel& model);

  /// Returns the logarithm of a factor for the limit.
  double update_growth(double overload, double noise, const PathModel& model);

  double limit_pps_ = INFINITY;
  double uncoupled_limit_pps_ = 0;

  // A cumulative sum test, and the packets since the sum was 0.
  double excess_lost_packets_ = 0;
  Interval heavy_loss_;

  // The two parts of this period.
  Interval reduced_;
  Interval normal_;
  bool was_cut_ = false;

  double overload_ = 0;  ///< Of the last period.
  double growth_doublings_ = 0;

  HintFollower follower_;
};

}  // namespace rankcast
