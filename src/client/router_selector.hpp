// Decides which routers of one path get requests. At any time it runs a failover, one trial or neither. See
// journal/router-selection.md.
#pragma once

#include "client/router_failover.hpp"
#include "client/trial_planner.hpp"

namespace rankcast {

class RouterSelector {
 public:
  /// `routers` outlives the selector.
  RouterSelector(RouterSet& routers, uint64_t seed)
      : routers_(&routers), random_(seed), tcp_fallback_(routers, seed) {}
  RouterSelector(const RouterSelector&) = delete;
  RouterSelector& operator=(const RouterSelector&) = delete;

  /// Activates more routers, because the path has none or makes no progress.
  void fail_over(TimePoint now);

  /// Returns when a router was last activated without a trial.
  [[nodiscard]] TimePoint get_failover_time() const { return failover_.get_open_time(); }

  void handle_referral(TimePoint now, Candidate& sender, const Referral& referral);
  void handle_session_loss(TimePoint now);

  /// Call it while the path makes progress. `limit_pps` is the rate above which the path may not receive.
  void update_selection(TimePoint now, double limit_pps);

  /// Discards the current measurement, because the fetch has had no demand.
  void restart_window(TimePoint now) { meter_.restart_window(now); }

 private:
  void handle_window(TimePoint now, const GoodputWindow& window);
  bool close_unproductive_router(TimePoint now, const GoodputWindow& window);
  void cancel_trial();
  void finish_trial(TimePoint now, TrialResult result);

  RouterSet* routers_;
  Random random_;
  TcpFallback tcp_fallback_;
  GoodputMeter meter_{*routers_};
  RouterFailover failover_{*routers_, tcp_fallback_, random_};
  TrialPlanner planner_{{routers_, &meter_, &tcp_fallback_}, random_};
  std::unique_ptr<RouterTrial> trial_;
  TimePoint measurement_time_;  ///< No window starts before it.
};

}  // namespace rankcast
