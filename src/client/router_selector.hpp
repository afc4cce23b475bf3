// Decides which routers of one path get requests. It adds or removes one router at a time, and keeps the
// change if the path's goodput justifies it. See journal/router-selection.md.
#pragma once

#include "base/random.hpp"
#include "client/router_set.hpp"
#include "client/tcp_fallback.hpp"
#include "client/trial_schedule.hpp"

namespace rankcast {

class RouterSelector {
 public:
  /// `routers` outlives the selector.
  RouterSelector(RouterSet& routers, uint64_t seed)
      : routers_(&routers), random_(seed), tcp_fallback_(routers, seed) {}

  /// Activates more routers, because the path has none or makes no progress.
  void fail_over(TimePoint now);

  /// Returns when a router was last activated without a trial.
  [[nodiscard]] TimePoint get_failover_time() const { return failover_time_; }

  void handle_referral(TimePoint now, Candidate& sender, const Referral& referral);
  void handle_session_loss(TimePoint now);

  /// Call it while the path makes progress. `limit_pps` is the rate above which the path may not receive.
  void update_selection(TimePoint now, double limit_pps);

  /// Discards the current measurement, because the fetch has had no demand.
  void restart_window(TimePoint now);

 private:
  enum class Phase : uint8_t {
    kFailover,  ///< No router has delivered since fail_over().
    kSteady,
    kAdding,      ///< The subject has a limited rate, and stays if the goodput rises.
    kRemoving,    ///< The rate of the subject falls in steps, unless the goodput falls too.
    kProbingTcp,  ///< The subject is a TCP endpoint, which stays if UDP proves to be throttled.
  };

  /// The measurements of one window, over the active routers.
  struct Window {
    std::vector<Candidate*> active_routers;  ///< By tier, then in the order of preference. Not empty.
    uint64_t slice_count = 0;
    double goodput_pps = 0;
  };

  [[nodiscard]] std::vector<Candidate*> list_candidates(
      const std::function<bool(const Candidate&)>& filter) const;
  [[nodiscard]] Duration get_window_duration() const;
  [[nodiscard]] bool is_link_full() const;
  void finish_failover(TimePoint now);
  void handle_steady_window(TimePoint now, const Window& window);
  void handle_adding_window(TimePoint now, const Window& window, Candidate& subject);
  void handle_removing_window(TimePoint now, const Window& window, Candidate& subject);
  [[nodiscard]] Candidate* select_addition(TimePoint now, const Window& window);
  [[nodiscard]] Candidate* select_removal(TimePoint now, const Window& window) const;
  [[nodiscard]] Candidate& find_least_preferred(const Window& window, const Candidate* newcomer) const;
  void set_phase(Phase phase);
  void start_trial(TimePoint now, Phase phase, Candidate& subject);
  void lower_trial_rate(TimePoint now, Candidate& subject);
  void close_router(TimePoint now, Candidate& candidate);

  void finish_trial(TimePoint now, TrialResult result);

  RouterSet* routers_;
  Random random_;
  TcpFallback tcp_fallback_;
  Phase phase_ = Phase::kFailover;
  TrialSchedule schedule_;
  NetworkPath subject_path_;
  int window_count_ = 0;  ///< In this phase.
  TimePoint window_start_time_;
  TimePoint measurement_time_;  ///< No window starts before it.
  TimePoint failover_time_;
  TimePoint consolidation_time_;
  TimePoint fallback_trial_time_ = kNoDeadline;
  double baseline_pps_ = 0;  ///< The smoothed goodput in Phase::kSteady.
  double capacity_pps_ = 0;  ///< The most that the path is known to be able to receive.
  double peak_pps_ = 0;      ///< Follows `baseline_pps_` downwards only slowly.
};

}  // namespace rankcast
