// One fetch in the fluid model that defines the fair time.
#pragma once

#include "testbed/report/fair_rates.hpp"

namespace rankcast::testbed {

class FluidClient {
 public:
  FluidClient(CapacityModel& capacities, size_t host_index, size_t result_index);

  [[nodiscard]] size_t get_result_index() const { return result_index_; }
  [[nodiscard]] Duration get_arrival_time() const { return arrival_time_; }

  /// Returns at least 1.
  [[nodiscard]] double get_size_bits() const { return std::max(size_bits_, 1.0); }
  [[nodiscard]] double get_max_rate_bps() const { return max_flow_.rate_bps; }

  /// Returns infinity while the fetch is incomplete.
  [[nodiscard]] double get_fair_time_s() const { return fair_time_s_; }
  [[nodiscard]] bool is_cancelled() const {
    return capacities_->get_faults().get_host_state(host_index_).is_cancelled;
  }

  /// Call it after the capacity model has entered another interval.
  void invalidate_demand() { max_flow_.end_time = {}; }

  /// Recomputes the limits of the interfaces if they have expired at `time`. They refer to `egress_sets`.
  void update_demand(Duration time, std::set<EgressSet>& egress_sets);
  void add_demand(FairRates& rates) { first_flow_index_ = rates.add_client(demands_, max_flow_.rate_bps); }

  // The other methods take the `rates` of the last add_demand(), which apply from `start_time` or the
  // arrival.

  [[nodiscard]] double sum_rates_bps(const FairRates& rates) const;

  /// Returns when the fetch completes, a budget is spent or a capacity changes, but at most `end_time`.
  [[nodiscard]] Duration find_next_event_time(const FairRates& rates, Duration start_time,
                                              Duration end_time) const;
  void receive_bits(const FairRates& rates, Duration start_time, Duration end_time);

 private:
  InterfaceDemand compute_demand(size_t link_index, Duration time, std::set<EgressSet>& egress_sets) const;

  CapacityModel* capacities_;
  size_t host_index_;
  size_t result_index_;
  const ScenarioHost* host_;
  Duration arrival_time_;
  double size_bits_;
  double remaining_bits_;
  double fair_time_s_ = kInfinity;
  Capacity max_flow_{.end_time = {}};
  std::vector<InterfaceDemand> demands_;
  std::vector<double> budgets_bits_;  ///< What remains, by interface.
  size_t first_flow_index_ = 0;
};

}  // namespace rankcast::testbed
