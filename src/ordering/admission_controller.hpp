// Learns the capacity of a port, and decides how much demand to admit: the least that keeps the port full.
// That admission would keep any capacity true, so it regularly admits more (journal/idle-ports.md).
// It sees only the rates of all consoles together, so any limit that they share is a port.
#pragma once

#include <optional>

#include "ordering/rate_history.hpp"

namespace rankcast {

/// Rates are content bytes per second.
struct PortSample {
  double goodput = 0;
  double loss_rate = 0;
  double demand_rate = 0;  ///< What the links of all consoles could take, those of the waiting ones included.
  double backlog_bytes = 0;
  double cpu_load = 0;            ///< Of the worker of each face, on average. See BurstScaler::get_load().
  double core_wait_load = 0;      ///< The further part of that load in which the worker waits for its core.
  bool has_bypass_check = false;  ///< A console that may not cross the bottleneck is served in addition.

  // For PortStatus.
  double declared_backlog_bytes = 0;  ///< `backlog_bytes` without its limit for each console.
  double backlogged_rate = 0;         ///< `demand_rate` without its limits for each console.
  double link_rate = 0;               ///< Also counts the links of the faces whose queues run empty.
  size_t console_count = 0;
};

class AdmissionController {
 public:
  /// Call it once per kPortSampleInterval.
  void add_sample(TimePoint now, const PortSample& sample);

  /// Returns whether the port is the bottleneck, as far as the samples show.
  [[nodiscard]] bool is_port_full() const { return is_ordering_; }
  [[nodiscard]] bool is_rate_confirmed() const { return is_ordering_ && is_confirmed_; }
  [[nodiscard]] double get_goodput() const { return goodputs_.get_mean(); }
  [[nodiscard]] double get_capacity() const { return goodputs_.get_peak(); }

  /// Returns whether the served consoles leave a part of the capacity unused. It is false if the capacity
  /// varies.
  [[nodiscard]] bool has_room() const;

  /// Returns the sum of the link rates to admit. Requires is_port_full().
  [[nodiscard]] double get_admitted_rate() const;

 private:
  [[nodiscard]] bool is_cpu_saturated() const;
  [[nodiscard]] bool is_starved() const;
  [[nodiscard]] double get_excess_noise() const;
  [[nodiscard]] bool has_outgrown_capacity(TimePoint now) const;
  void update_equal_sharing(TimePoint now, const PortSample& sample);
  void update_noise(bool is_congested);
  void update_deficit();
  void update_cpu_headroom();
  void check_attempt(TimePoint now, const PortSample& sample);

  // The goodput varies with the random loss of the served consoles, and the send rate with the drops at the
  // port. The port is full if either is at its peak.
  RateHistory goodputs_;
  RateHistory send_rates_;
  RateHistory cpu_loads_;
  RateHistory core_wait_loads_;
  RateHistory console_counts_;

  double min_capacity_ = 0;     // During the latest attempt, or 0.
  double noise_ = 0;            // The relative variation of the goodput under equal sharing.
  size_t congested_count_ = 0;  // Consecutive samples of equal sharing with excess demand.
  double deficit_s_ = 0;        // The time of the port that this attempt has lost, beyond the tolerance.
  std::optional<double> cpu_headroom_;  // The doublings of the admitted rate, while the CPU is the port.
  bool is_ordering_ = false;
  bool is_probing_ = false;
  bool is_confirmed_ = false;  // This attempt has kept the port full at a low load.
  size_t sample_count_ = 0;    // Since the last attempt has ended or, during one, with a minor deficit.
  double failure_count_ = 0;   // Attempts that have ended with a deficit, less the successes.
  TimePoint start_time_;       // Of the latest attempt.
  TimePoint bypass_check_time_ = TimePoint::min();  // The latest sample with one.
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rankcast
