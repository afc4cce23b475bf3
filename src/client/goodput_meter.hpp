// Measures the goodput of one path in windows, and compares it with what the path could receive.
#pragma once

#include "client/router_set.hpp"

namespace rankcast {

struct GoodputWindow {
  std::vector<Candidate*> active_routers;  ///< By tier, then in the order of preference.
  Duration duration{};
  double goodput_pps = 0;

  [[nodiscard]] double get_router_pps(const Candidate& router) const {
    return static_cast<double>(router.window_slice_count) / to_seconds(duration);
  }
};

enum class GoodputTrend : uint8_t {
  kRising,
  kStable,
  kFalling,
  kCollapsed,  ///< It has fallen faster and further than the share of a link that other flows join.
};

class GoodputMeter {
 public:
  /// `routers` outlives the meter.
  explicit GoodputMeter(RouterSet& routers) : routers_(&routers) {}

  void restart_window(TimePoint now);

  /// Returns the window once it is long enough. `limit_pps` is the rate above which the path may not receive.
  std::optional<GoodputWindow> finish_window(TimePoint now, double limit_pps);

  /// Call it for each window outside a trial.
  GoodputTrend update_baseline(const GoodputWindow& window);

  /// Makes the next update_baseline() forget the earlier windows, because the routers have changed.
  void expire_baseline() { is_baseline_expired_ = true; }

  [[nodiscard]] Duration get_window_duration() const;
  [[nodiscard]] double get_baseline_pps() const { return baseline_pps_; }
  [[nodiscard]] double get_capacity_pps() const { return capacity_pps_; }
  [[nodiscard]] double get_peak_pps() const { return peak_pps_; }
  [[nodiscard]] bool is_link_full() const;
  [[nodiscard]] bool is_near_capacity(double goodput_pps) const;

  // Whether the goodput is far below the peak, and whether it is clearly below the baseline.
  [[nodiscard]] bool is_starved(const GoodputWindow& window) const;
  [[nodiscard]] bool has_slowed(const GoodputWindow& window) const;

 private:
  RouterSet* routers_;
  TimePoint window_start_time_;
  double baseline_pps_ = 0;  ///< The smoothed goodput outside trials.
  double capacity_pps_ = 0;  ///< The most that the path is known to be able to receive.
  double peak_pps_ = 0;      ///< Follows `baseline_pps_` downwards only slowly.
  bool is_baseline_expired_ = true;
};

}  // namespace rankcast
