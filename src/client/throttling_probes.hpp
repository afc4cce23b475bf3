// Detects that a path's UDP is throttled, and that this has ended. See journal/tcp-transport.md.
#pragma once

#include <cmath>

#include "client/router_set.hpp"
#include "client/trial_schedule.hpp"

namespace rankcast {

/// Decides when a path that uses UDP probes TCP.
class ThrottlingEvidence {
 public:
  /// One measurement window of the path's main face.
  struct Window {
    Duration duration{};
    double goodput_pps = 0;
    double capacity_pps = 0;  ///< From the dispersion of bursts, or 0 before the first one.
    double peak_goodput_pps = 0;
    bool is_policed = false;
    Duration queue_delay{};
    double remaining_time_s = 0;  ///< Of the fetch, at its current goodput.

    /// Returns whether UDP queues far below the capacity: on a shared link, or at a shaper that passes whole
    /// bursts.
    [[nodiscard]] bool has_unexplained_queue() const;
  };

  explicit ThrottlingEvidence(Random& random);

  /// Returns whether a probe starts now.
  bool add_window(const Window& window);

 private:
  [[nodiscard]] double weigh_window(const Window& window) const;

  double weak_evidence_scale_;
  double evidence_s_ = 0;
  Duration suspected_time_{};     ///< Of the consecutive windows with evidence.
  double suspected_pps_ = 0;      ///< The highest goodput in those windows.
  double probed_pps_ = INFINITY;  ///< The lowest goodput at which a probe has started.
  int64_t probe_count_ = 0;       ///< At about that goodput.
};

/// Raises the rate of a TCP face for as long as it adds to the path's goodput instead of displacing UDP.
class TcpProbe {
 public:
  TcpProbe(double baseline_pps, Duration window_duration);

  /// Returns nullopt while the probe continues. `goodput_pps` includes `tcp_pps`.
  std::optional<TrialResult> add_window(double goodput_pps, double tcp_pps);

  /// Call it before add_window(). The probe is undone if TCP has waited in UDP's queue in most windows.
  void compare_delays(const FaceInfo& tcp, const FaceInfo& udp);
  [[nodiscard]] double get_tcp_limit_pps() const { return tcp_limit_pps_; }
  [[nodiscard]] double get_baseline_pps() const { return baseline_pps_; }

 private:
  double baseline_pps_;
  double min_limit_pps_;
  double tcp_limit_pps_;
  double score_ = 0;  ///< The added goodput minus half of TCP's, in baselines, summed over the windows.
  int window_count_ = 0;
  int shared_queue_score_ = 0;  ///< The windows in which TCP has waited, minus the others.
};

/// Slows TCP by just enough for a UDP face to exceed the rate to which it was throttled.
class UdpProbe {
 public:
  UdpProbe(double baseline_pps, double throttled_pps);

  /// Returns nullopt while the probe continues.
  std::optional<TrialResult> add_window(Duration duration, double udp_pps);
  [[nodiscard]] double get_tcp_limit_pps() const { return baseline_pps_ - udp_share_pps_; }

  /// Returns the delay after which a repeat keeps the cost of these probes to a fixed part of the goodput.
  [[nodiscard]] Duration get_retry_delay() const;

 private:
  double baseline_pps_;
  double udp_share_pps_;
  Duration lost_time_{};
  int fast_window_count_ = 0;  ///< Consecutive ones in which UDP has used its share.
  int slow_window_count_ = 0;
};

}  // namespace rankcast
