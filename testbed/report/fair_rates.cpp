// Rates fit the egress links if no set of those links is overloaded by the flows that can use no others.
// There are too many sets to list, so a maximum flow finds the overloaded ones, and they become constraints.
#include "testbed/report/fair_rates.hpp"

#include <algorithm>

#include "testbed/report/flow_network.hpp"

namespace rankcast::testbed {

FairRates::FairRates(const CapacityModel& capacities, Duration time, FairnessUnit unit,
                     std::span<FluidClient> clients, std::set<EgressSet>& saturated_sets)
    : capacities_(&capacities), time_(time) {
  std::vector<size_t> first_flow_indices;
  first_flow_indices.reserve(clients.size());
  for (const FluidClient& client : clients) first_flow_indices.push_back(add_client(client, unit));
  compute_rates(saturated_sets);
  for (size_t index = 0; index < clients.size(); ++index) {
    size_t flow_index = first_flow_indices[index];
    clients[index].assign_rates([&](const InterfaceDemand&) { return solver_.get_rate(flow_index++); });
  }
}

size_t FairRates::add_client(const FluidClient& client, FairnessUnit unit) {
  const std::span<const InterfaceDemand> interfaces = client.get_demands();
  const double max_total_bps = client.get_max_flow_bps();
  double total_bps = 0;
  for (const InterfaceDemand& interface : interfaces)
    total_bps += std::min(interface.max_rate_bps, max_total_bps);
  std::optional<size_t> total_index;
  if (total_bps > max_total_bps) total_index = solver_.add_constraint(max_total_bps);

  // The TCP flows come first, so that the flows of the interfaces are consecutive.
  for (const InterfaceDemand& interface : interfaces) {
    if (interface.shared_link_index) get_shared_constraint(*interface.shared_link_index);
  }
  size_t flow_index = 0;
  for (const InterfaceDemand& interface : interfaces) {
    const bool is_continuation = unit == FairnessUnit::kClient && &interface != interfaces.data();
    flow_index = solver_.add_flow(
        std::min(interface.max_rate_bps, max_total_bps),
        is_continuation ? MaxMinSolver::Start::kAfterPrevious : MaxMinSolver::Start::kAtOnce);
    if (interface.max_rate_bps <= 0) continue;
    if (total_index) solver_.add_term(*total_index, flow_index, 1);
    if (interface.shared_link_index)
      solver_.add_term(get_shared_constraint(*interface.shared_link_index), flow_index,
                       interface.shared_weight);
    if (interface.egress_set != nullptr) {
      const auto [entry, is_new] = pool_indices_.try_emplace(interface.egress_set, pools_.size());
      if (is_new) pools_.push_back({.egress_set = interface.egress_set});
      pools_[entry->second].flows_and_weights.emplace_back(flow_index, interface.egress_weight);
    }
  }
  return flow_index + 1 - interfaces.size();
}

void FairRates::compute_rates(std::set<EgressSet>& saturated_sets) {
  add_egress_tcp_flows();
  for (const EgressSet& egress_set : saturated_sets) add_egress_constraint(egress_set);
  for (bool has_new_constraint = true; has_new_constraint;) {
    solver_.compute_rates();
    has_new_constraint = false;
    for (const EgressSet& egress_set : find_overloaded_sets())
      has_new_constraint = add_egress_constraint(egress_set) || has_new_constraint;
  }
  saturated_sets.clear();
  for (const auto& [egress_set, index] : egress_constraint_indices_) {
    if (solver_.is_saturated(index)) saturated_sets.insert(egress_set);
  }
}

std::map<size_t, double> FairRates::list_tcp_shares() const {
  std::map<size_t, double> shares;
  for (const auto& [link_index, flow] : tcp_flows_)
    shares[link_index] =
        solver_.get_rate(flow.first) * flow.second / std::max(get_capacity_bps(link_index), 1.0);
  return shares;
}

std::set<size_t> FairRates::list_saturated_links() const {
  std::set<size_t> link_indices;
  for (const auto& [link_index, index] : shared_constraint_indices_) {
    if (solver_.is_saturated(index)) link_indices.insert(link_index);
  }
  for (const auto& [egress_set, index] : egress_constraint_indices_) {
    if (solver_.is_saturated(index)) link_indices.insert(egress_set.begin(), egress_set.end());
  }
  return link_indices;
}

size_t FairRates::get_shared_constraint(size_t shared_link_index) {
  const auto [entry, is_new] = shared_constraint_indices_.try_emplace(shared_link_index);
  if (!is_new) return entry->second;
  entry->second = solver_.add_constraint(get_capacity_bps(shared_link_index));
  if (const auto flow = add_tcp_flows(shared_link_index))
    solver_.add_term(entry->second, flow->first, flow->second);
  return entry->second;
}

void FairRates::add_egress_tcp_flows() {
  std::set<size_t> link_indices;
  for (const Pool& pool : pools_) link_indices.insert(pool.egress_set->begin(), pool.egress_set->end());
  for (const size_t link_index : link_indices) {
    if (const auto flow = add_tcp_flows(link_index))
      pools_.push_back({&*tcp_egress_sets_.insert(EgressSet{link_index}).first, {*flow}});
  }
}

std::optional<std::pair<size_t, double>> FairRates::add_tcp_flows(size_t shared_link_index) {
  const size_t count = capacities_->get_scenario()
                           .shared_links[shared_link_index]
                           .parameters.downlink.tcp_flows.get_active_count(time_);
  if (count == 0) return std::nullopt;
  return tcp_flows_[shared_link_index] = {solver_.add_flow(get_capacity_bps(shared_link_index)),
                                          static_cast<double>(count)};
}

bool FairRates::add_egress_constraint(const EgressSet& egress_set) {
  const auto [entry, is_new] = egress_constraint_indices_.try_emplace(egress_set);
  if (!is_new) return false;
  double capacity_bps = 0;
  for (const size_t link_index : egress_set) capacity_bps += get_capacity_bps(link_index);
  entry->second = solver_.add_constraint(capacity_bps);
  const auto is_member = [&](size_t link_index) {
    return std::ranges::binary_search(egress_set, link_index);
  };
  for (const Pool& pool : pools_) {
    if (!std::ranges::all_of(*pool.egress_set, is_member)) continue;
    for (const auto& [flow_index, weight] : pool.flows_and_weights)
      solver_.add_term(entry->second, flow_index, weight);
  }
  return true;
}

std::set<EgressSet> FairRates::find_overloaded_sets() const {
  // Without it, rounding errors would overload saturated sets.
  constexpr double kLoadFactor = 1 - 1e-9;
  FlowNetwork network(1);
  network.add_source(0);
  std::map<size_t, size_t> vertex_indices;  // By link.
  std::map<size_t, size_t> link_indices;    // By vertex.
  std::vector<SinkArc> loads;
  for (const Pool& pool : pools_) {
    SinkArc& load = loads.emplace_back(SinkArc{.vertex_index = network.add_vertex()});
    for (const auto& [flow_index, weight] : pool.flows_and_weights)
      load.capacity += kLoadFactor * weight * solver_.get_rate(flow_index);
    for (const size_t link_index : *pool.egress_set) {
      const auto [entry, is_new] = vertex_indices.try_emplace(link_index);
      if (is_new) {
        entry->second = network.add_vertex();
        link_indices[entry->second] = link_index;
        network.add_arc(0, entry->second, get_capacity_bps(link_index));
      }
      network.add_arc(entry->second, load.vertex_index, kInfinity);
    }
  }
  std::set<EgressSet> overloaded_sets;
  network.compute_max_flow(loads, [&](std::span<const size_t> sink_side_vertices) {
    EgressSet egress_set;
    for (const size_t vertex_index : sink_side_vertices) {
      if (const auto link = link_indices.find(vertex_index); link != link_indices.end())
        egress_set.push_back(link->second);
    }
    std::ranges::sort(egress_set);
    overloaded_sets.insert(std::move(egress_set));
  });
  return overloaded_sets;
}

}  // namespace rankcast::testbed
