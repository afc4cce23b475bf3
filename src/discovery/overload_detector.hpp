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
  void add_move() { ++move_count_; }

  /// Returns whether the moves have not lowered the send rate so far.
  [[nodiscard]] bool is_rate_held() const { return is_rate_held_; }
  [[nodiscard]] Overload get_overload() const { return overload_; }

  /// Returns the rate of the port in the latest overload, or 0.
  [[nodiscard]] double get_capacity_bps() const { return capacity_bps_; }

 private:
  /// Returns whether the moves have lowered the send rate. A console that has moved still uses its
  /// aggregation link, whereas the other consoles take over its part of a port.
  bool is_overload_refuted(TimePoint now, const PortStatus& port);

  Overload overload_ = Overload::kNone;
  double capacity_bps_ = 0;
  double plateau_bps_ = 0;      ///< The send rate at `plateau_time_`.
  TimePoint plateau_time_;      ///< Since then the demand has been high, and the send rate has not risen.
  TimePoint high_demand_time_;  ///< The latest time at which the demand exceeded the send rate.

  size_t move_count_ = 0;  ///< Since the send rate was `reference_bps_`.
  double reference_bps_ = 0;
  bool is_rate_held_ = true;
  TimePoint held_time_;  ///< The latest time at which no fall of the send rate was due to moves.
  TimePoint retry_time_ = TimePoint::min();
  int refutation_count_ = 0;
};

}  // namespace rankcast
