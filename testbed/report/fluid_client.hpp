// One fetch in a fluid model.
#pragma once

#include <set>
#include <span>

#include "testbed/report/capacity_model.hpp"

namespace rankcast::testbed {

enum class FluidScope : uint8_t {
  kHomeRegion,  ///< Without headers. Remote routers count only while the client's whole region is down.
  kAllPorts,    ///< With headers. Every router counts that the client reaches and that can get the content.
};

/// Returns the bits of the IP packets that carry an object to a client, without loss.
double count_wire_bits(uint64_t size_bytes);

/// Ascending indices in Scenario::shared_links.
using EgressSet = std::vector<size_t>;

/// What limits the goodput of one interface.
struct InterfaceDemand {
  size_t interface_index = 0;
  double max_rate_bps = 0;
  std::optional<size_t> shared_link_index;

  /// The interface may divide its traffic among these links. Equal sets must be one object. nullptr: none.
  const EgressSet* egress_set = nullptr;

  // The bits that must leave each link per bit of goodput.
  double shared_weight = 1;
  double egress_weight = 1;
};

class FluidClient {
 public:
  FluidClient(CapacityModel& capacities, FluidScope scope, size_t host_index, size_t result_index);

  [[nodiscard]] size_t get_result_index() const { return result_index_; }
  [[nodiscard]] Duration get_arrival_time() const { return arrival_time_; }

  /// Returns at least 1.
  [[nodiscard]] double get_size_bits() const { return std::max(size_bits_, 1.0); }
  [[nodiscard]] double get_remaining_bits() const { return remaining_bits_; }

  /// Returns infinity while the fetch is incomplete.
  [[nodiscard]] double get_completion_time_s() const { return completion_time_s_; }
  [[nodiscard]] bool is_cancelled() const {
    return capacities_->get_faults().get_host_state(host_index_).is_cancelled;
  }

  /// Call it after the capacity model has entered another interval.
  void invalidate_demand() { max_flow_.end_time = {}; }

  /// Recomputes the limits of the interfaces if they have expired at `time`. They refer to `egress_sets`.
  void update_demand(Duration time, std::set<EgressSet>& egress_sets) {
    if (time >= max_flow_.end_time) compute_demands(time, egress_sets);
  }

  /// Returns one element per interface. The interface that loses the least is first.
  [[nodiscard]] std::span<const InterfaceDemand> get_demands() const { return demands_; }

  /// Returns the limit of the sum over the interfaces.
  [[nodiscard]] double get_max_flow_bps() const { return max_flow_.rate_bps; }

  /// Returns the rate that the client has without other clients.
  [[nodiscard]] double get_solo_rate_bps() const { return solo_rate_bps_; }

  /// Calls `get_interface_rate_bps` with each element of get_demands(), in order.
  template <class Function>
  void assign_rates(const Function& get_interface_rate_bps) {
    rate_bps_ = 0;
    for (const InterfaceDemand& demand : demands_) {
      const double rate_bps = get_interface_rate_bps(demand);
      rate_bps_ += rate_bps;
      if (!budgets_.empty()) budgets_[demand.interface_index].rate_bps = rate_bps;
    }
  }
  [[nodiscard]] double get_rate_bps() const { return rate_bps_; }

  // In the other methods, the assigned rates apply from `start_time` or the arrival.

  /// Returns when the fetch completes, a budget is spent or a capacity changes, but at most `end_time`.
  [[nodiscard]] Duration find_next_event_time(Duration start_time, Duration end_time) const;
  void receive_bits(Duration start_time, Duration end_time);

 private:
  struct Budget {
    double remaining_bits = kInfinity;
    double rate_bps = 0;
  };

  /// The routers of one interface. The ratios are those of the add_loss faults, on the best path.
  struct UsableRouters {
    EgressSet egress_set;              ///< Empty if one of them has no egress link.
    double delivery_ratio = 0;         ///< 0 if there is none.
    double egress_delivery_ratio = 0;  ///< Without the loss that the egress link's capacity includes.
  };

  void compute_demands(Duration time, std::set<EgressSet>& egress_sets);
  InterfaceDemand compute_demand(size_t interface_index, Duration time,
                                 std::set<EgressSet>& egress_sets) const;

  [[nodiscard]] UsableRouters find_usable_routers(size_t link_index, Duration time) const;

  CapacityModel* capacities_;
  FluidScope scope_;
  size_t host_index_;
  size_t result_index_;
  const ScenarioHost* host_;
  Duration arrival_time_;
  double size_bits_;
  double remaining_bits_;
  double completion_time_s_ = kInfinity;
  Capacity max_flow_{.end_time = {}};
  double solo_rate_bps_ = 0;
  double rate_bps_ = 0;
  std::vector<InterfaceDemand> demands_;
  std::vector<Budget> budgets_;  ///< By interface. Empty if none has a budget.
};

}  // namespace rankcast::testbed
