#include "testbed/report/ordered_rates.hpp"

#include <algorithm>

namespace rankcast::testbed {

OrderedRates::OrderedRates(const CapacityModel& capacities, const TcpShares& tcp_shares, Duration time)
    : capacities_(&capacities), tcp_shares_(&tcp_shares), time_(time) {
  network_.add_source(0);
}

void OrderedRates::serve_client(FluidClient& client) {
  double residual_bps = client.get_max_flow_bps();
  client.assign_rates([&](const InterfaceDemand& demand) {
    const double rate_bps = serve_interface(demand, std::min(demand.max_rate_bps, residual_bps));
    residual_bps -= rate_bps;
    return rate_bps;
  });
}

double OrderedRates::serve_interface(const InterfaceDemand& demand, double max_rate_bps) {
  // A smaller rate is a rounding error.
  constexpr double kMinRateBps = 1e-3;
  double* shared_residual_bps = nullptr;
  if (demand.shared_link_index) {
    const auto [entry, is_new] = shared_residuals_bps_.try_emplace(*demand.shared_link_index);
    if (is_new) entry->second = get_capacity_bps(*demand.shared_link_index);
    shared_residual_bps = &entry->second;
    max_rate_bps = std::min(max_rate_bps, *shared_residual_bps / demand.shared_weight);
  }
  if (max_rate_bps < kMinRateBps) return 0;
  double rate_bps = max_rate_bps;
  if (demand.egress_set != nullptr) {
    rate_bps = network_.push_flow(get_pool_vertex(*demand.egress_set), rate_bps * demand.egress_weight) /
               demand.egress_weight;
  }
  if (shared_residual_bps != nullptr) *shared_residual_bps -= rate_bps * demand.shared_weight;
  return rate_bps;
}

size_t OrderedRates::get_pool_vertex(const EgressSet& egress_set) {
  const auto [pool, is_new_pool] = pool_vertices_.try_emplace(&egress_set);
  if (!is_new_pool) return pool->second;
  pool->second = network_.add_vertex();
  for (const size_t link_index : egress_set) {
    const auto [egress, is_new] = egress_vertices_.try_emplace(link_index);
    if (is_new) {
      egress->second = network_.add_vertex();
      network_.add_arc(0, egress->second, get_capacity_bps(link_index));
    }
    network_.add_arc(egress->second, pool->second, kInfinity);
  }
  return pool->second;
}

double OrderedRates::get_capacity_bps(size_t shared_link_index) const {
  const double capacity_bps = capacities_->get_shared_capacity(shared_link_index, time_).rate_bps;
  const auto shares = tcp_shares_->find(shared_link_index);
  const SharedLink& link = capacities_->get_scenario().shared_links[shared_link_index];
  if (shares == tcp_shares_->end() || link.parameters.downlink.tcp_flows.get_active_count(time_) == 0)
    return capacity_bps;
  // A batch of events can start before the first entry.
  auto share = shares->second.upper_bound(time_);
  if (share != shares->second.begin()) --share;
  return capacity_bps * (1 - share->second);
}

}  // namespace rankcast::testbed
