// The max-min fair goodputs of the active clients at one instant.
#pragma once

#include <set>
#include <unordered_map>

#include "testbed/report/fluid_client.hpp"
#include "testbed/report/max_min_solver.hpp"

namespace rankcast::testbed {

/// What gets an equal share. A client fills its interfaces one after the other.
enum class FairnessUnit : uint8_t { kInterface, kClient };

class FairRates {
 public:
  /// Assigns the rates of `clients`. `saturated_sets` is a guess of the sets of egress links that are
  /// saturated, and is replaced by the result. A good guess only saves time.
  FairRates(const CapacityModel& capacities, Duration time, FairnessUnit unit, std::span<FluidClient> clients,
            std::set<EgressSet>& saturated_sets);

  /// Returns the part of each egress or shared link's capacity that its TCP flows use.
  [[nodiscard]] std::map<size_t, double> list_tcp_shares() const;

  /// Returns indices in Scenario::shared_links.
  [[nodiscard]] std::set<size_t> list_saturated_links() const;

 private:
  /// The flows that have one EgressSet.
  struct Pool {
    const EgressSet* egress_set = nullptr;
    std::vector<std::pair<size_t, double>> flows_and_weights;
  };

  /// Adds the interfaces of one client, and returns the flow index of the first. The others follow.
  size_t add_client(const FluidClient& client, FairnessUnit unit);
  void compute_rates(std::set<EgressSet>& saturated_sets);

  /// Returns the constraint of a shared link. The first call adds it, with the link's TCP flows.
  size_t get_shared_constraint(size_t shared_link_index);

  /// Adds one pool for the TCP flows of each egress link that the clients use.
  void add_egress_tcp_flows();

  /// Adds the TCP flows of a shared or egress link as one flow, and returns its index and its weight.
  std::optional<std::pair<size_t, double>> add_tcp_flows(size_t shared_link_index);

  /// Limits the flows that can use no other links to the total capacity of `egress_set`. Returns false if
  /// that constraint exists.
  bool add_egress_constraint(const EgressSet& egress_set);
  [[nodiscard]] std::set<EgressSet> find_overloaded_sets() const;
  [[nodiscard]] double get_capacity_bps(size_t shared_link_index) const {
    return capacities_->get_shared_capacity(shared_link_index, time_).rate_bps;
  }

  const CapacityModel* capacities_;
  Duration time_;
  MaxMinSolver solver_;
  std::unordered_map<size_t, size_t> shared_constraint_indices_;
  std::map<EgressSet, size_t> egress_constraint_indices_;
  std::unordered_map<const EgressSet*, size_t> pool_indices_;
  std::vector<Pool> pools_;
  std::set<EgressSet> tcp_egress_sets_;
  std::map<size_t, std::pair<size_t, double>> tcp_flows_;  ///< By link: the flow's index and its weight.
};

}  // namespace rankcast::testbed
