// Decides whether a router should pass consoles on to other routers. See journal/overflow.md.
#pragma once

#include "discovery/port_load.hpp"
#include "ordering/port_status.hpp"

namespace rankcast {

/// It reacts earlier than ordered service, and to less excess demand. The consoles verify its suspicion.
class OverloadDetector {
 public:
  /// Call it several times per second.
  void add_sample(TimePoint now, const PortStatus& port);

  /// Reports that a console tries another router.
  void add_trial() { has_trials_ = true; }

  [[nodiscard]] Overload get_overload() const { return overload_; }

  /// Returns what the router reports.
  [[nodiscard]] PortLoad get_port_load(const PortStatus& port) const;

 private:
  /// Returns whether the moves have lowered the send rate. A console that has moved still uses its
  /// aggregation link, whereas the other consoles take over its part of a port.
  bool is_overload_refuted(TimePoint now, const PortStatus& port);
  void update_refutation(TimePoint now, const PortStatus& port);

  Overload overload_ = Overload::kNone;
  double capacity_bps_ = 0;  ///< The rate of the port in a recent overload, or 0.
  bool invites_return_ = false;
  double plateau_bps_ = 0;      ///< The send rate at `plateau_time_`.
  TimePoint plateau_time_;      ///< Since then the links have had room, and the send rate has not risen.
  bool is_plateau_ = false;     ///< That has lasted for a probe period.
  TimePoint high_demand_time_;  ///< The latest time at which the demand exceeded the send rate.

  bool has_trials_ = false;  ///< Since the send rate was `reference_bps_`.
  TimePoint trial_start_time_;
  double reference_bps_ = 0;
  TimePoint held_time_;  ///< The latest time at which no fall of the send rate was due to moves.
  TimePoint retry_time_ = TimePoint::min();
  TimePoint refutation_time_;
  double refuted_bps_ = 0;  ///< `reference_bps_` at that time.
  int refutation_count_ = 0;
};

}  // namespace rankcast
