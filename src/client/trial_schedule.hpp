// Decides when a path tries another selection of routers: after it has lost enough time against its capacity,
// and otherwise at growing intervals.
#pragma once

#include "base/random.hpp"
#include "base/time.hpp"

namespace rankcast {

enum class TrialResult : uint8_t {
  kKept,
  kUndone,          ///< Or kept without filling the link. The next trials are rarer.
  kInconclusive,    ///< It says nothing about the other routers, for example because the subject is down.
  kRaisedCapacity,  ///< The routers themselves are the slowest links, so another one may add more.
};

class TrialSchedule {
 public:
  /// Forgets earlier trials, because the conditions have changed.
  void restart_schedule(TimePoint now, Random& random);
  void finish_trial(TimePoint now, TrialResult result, Random& random);

  /// `utilization` is the goodput divided by the capacity.
  void add_window(Duration duration, double utilization);

  /// A selection is ideal if it has the most preferred router, and none of a higher tier.
  [[nodiscard]] bool is_trial_due(TimePoint now, bool is_selection_ideal) const;

 private:
  void start_interval(TimePoint now, Random& random);
  [[nodiscard]] bool has_lost_time() const { return lost_time_s_ >= jitter_factor_ * max_lost_time_s_; }

  TimePoint start_time_;
  double interval_s_ = 0;
  double lost_time_s_ = 0;
  double max_lost_time_s_ = 0;
  double jitter_factor_ = 1;  ///< Keeps the clients of one router from moving at the same time.
};

}  // namespace rankcast
