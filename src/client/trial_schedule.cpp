#include "client/trial_schedule.hpp"

namespace rankcast {
namespace {

// The lost time that starts a trial. It doubles with each such trial that is undone.
constexpr double kMinLostSeconds = 0.04;
constexpr double kMaxLostSeconds = 2.5;

/// The congestion controller leaves about this much of a link unused.
constexpr double kNormalIdleFraction = 0.03;

// On a full link, only a slow router that serves nobody else can be improved on, and the first trial finds
// that.
constexpr double kFirstIntervalSeconds = 0.4;
constexpr double kIntervalGrowth = 16;
constexpr double kMaxIntervalSeconds = 60;

/// With the jitter, clients return to a recovered router within 10 s.
constexpr double kMaxNonIdealIntervalSeconds = 4;

}  // namespace

void TrialSchedule::restart_schedule(TimePoint now, Random& random) {
  interval_s_ = kFirstIntervalSeconds;
  max_lost_time_s_ = kMinLostSeconds;
  start_interval(now, random);
}

void TrialSchedule::finish_trial(TimePoint now, TrialResult result, Random& random) {
  if (result == TrialResult::kInconclusive) return;
  if (result == TrialResult::kRaisedCapacity) {
    restart_schedule(now, random);
    return;
  }
  interval_s_ = std::min(kIntervalGrowth * interval_s_,
                         has_lost_time() ? kMaxNonIdealIntervalSeconds : kMaxIntervalSeconds);
  if (result == TrialResult::kKept) {
    max_lost_time_s_ = kMinLostSeconds;
  } else if (has_lost_time()) {
    max_lost_time_s_ = std::min(2 * max_lost_time_s_, kMaxLostSeconds);
  }
  start_interval(now, random);
}

void TrialSchedule::start_interval(TimePoint now, Random& random) {
  start_time_ = now;
  lost_time_s_ = 0;
  jitter_factor_ = 0.5 + random.sample_uniform();
}

void TrialSchedule::add_window(Duration duration, double utilization) {
  lost_time_s_ =
      std::max(0.0, lost_time_s_ + (to_seconds(duration) * (1 - kNormalIdleFraction - utilization)));
}

bool TrialSchedule::is_trial_due(TimePoint now, bool is_selection_ideal) const {
  const double interval_s =
      is_selection_ideal ? interval_s_ : std::min(interval_s_, kMaxNonIdealIntervalSeconds);
  return has_lost_time() || to_seconds(now - start_time_) >= jitter_factor_ * interval_s;
}

}  // namespace rankcast
