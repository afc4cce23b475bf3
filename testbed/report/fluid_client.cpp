#include "testbed/report/fluid_client.hpp"

#include <algorithm>

namespace rankcast::testbed {

FluidClient::FluidClient(CapacityModel& capacities, size_t host_index, size_t result_index)
    : capacities_(&capacities),
      host_index_(host_index),
      result_index_(result_index),
      host_(&capacities.get_scenario().hosts[host_index]),
      arrival_time_(host_->fetch.arrival_time),
      size_bits_(
          8 * static_cast<double>(capacities.get_scenario().objects[host_->fetch.object_index].size_bytes)),
      remaining_bits_(size_bits_) {
  for (const size_t link_index : host_->link_indices) {
    const std::optional<uint64_t> budget_bytes = capacities.get_scenario().links[link_index].budget_bytes;
    budgets_bits_.push_back(budget_bytes ? 8 * static_cast<double>(*budget_bytes) : kInfinity);
  }
}

void FluidClient::update_demand(Duration time, std::set<EgressSet>& egress_sets) {
  if (time < max_flow_.end_time) return;
  max_flow_ = capacities_->compute_client_flow(*host_, time);
  demands_.assign(budgets_bits_.size(), {});
  for (const bool is_backup : {false, true}) {
    for (size_t index = 0; index < demands_.size(); ++index) {
      const size_t link_index = host_->link_indices[index];
      if (capacities_->get_scenario().links[link_index].is_backup == is_backup && budgets_bits_[index] > 0)
        demands_[index] = compute_demand(link_index, time, egress_sets);
    }
    if (std::ranges::max(demands_, {}, &InterfaceDemand::max_rate_bps).max_rate_bps > 0) return;
  }
}

double FluidClient::sum_rates_bps(const FairRates& rates) const {
  double rate_bps = 0;
  for (size_t index = 0; index < demands_.size(); ++index)
    rate_bps += rates.get_rate_bps(first_flow_index_ + index);
  return rate_bps;
}

Duration FluidClient::find_next_event_time(const FairRates& rates, Duration start_time,
                                           Duration end_time) const {
  start_time = std::max(start_time, arrival_time_);
  end_time = std::min(end_time, max_flow_.end_time);
  const auto limit_end_time = [&](double bits, double rate_bps) {
    if (rate_bps > 0 && bits < rate_bps * to_seconds(end_time - start_time))
      end_time = std::min(end_time, start_time + from_seconds(bits / rate_bps) + 1ns);
  };
  limit_end_time(remaining_bits_, sum_rates_bps(rates));
  for (size_t index = 0; index < demands_.size(); ++index)
    limit_end_time(budgets_bits_[index], rates.get_rate_bps(first_flow_index_ + index));
  return end_time;
}

void FluidClient::receive_bits(const FairRates& rates, Duration start_time, Duration end_time) {
  start_time = std::max(start_time, arrival_time_);
  const double duration_s = to_seconds(end_time - start_time);
  const double rate_bps = sum_rates_bps(rates);
  if (duration_s <= 0 || rate_bps <= 0) return;
  if (rate_bps * duration_s >= remaining_bits_)
    fair_time_s_ = to_seconds(start_time - arrival_time_) + (remaining_bits_ / rate_bps);
  remaining_bits_ -= rate_bps * duration_s;
  for (size_t index = 0; index < demands_.size(); ++index) {
    const double bits = rates.get_rate_bps(first_flow_index_ + index) * duration_s;
    budgets_bits_[index] -= bits;
    if (bits > 0 && budgets_bits_[index] <= 0) invalidate_demand();
  }
}

InterfaceDemand FluidClient::compute_demand(size_t link_index, Duration time,
                                            std::set<EgressSet>& egress_sets) const {
  const Scenario& scenario = capacities_->get_scenario();
  bool has_router = false;
  bool has_near_router = false;
  EgressSet egress_set;
  for (const size_t index : scenario.list_interface_links(link_index)) {
    const std::optional<size_t> egress_index = scenario.links[index].egress_link_index;
    // The links to remote routers come last, and count only while the whole region is down.
    if (scenario.links[index].remote_rtt && has_near_router) break;
    if (!capacities_->get_faults().is_link_usable(index) ||
        capacities_->get_shared_capacity(egress_index, time).rate_bps <= 0) {
      continue;
    }
    has_router = true;
    has_near_router = !scenario.links[index].remote_rtt;
    if (egress_index) egress_set.push_back(*egress_index);
  }
  const ScenarioLink& link = scenario.links[link_index];
  const double access_bps = capacities_->get_access_capacity(link_index, time).rate_bps;
  if (!has_router || access_bps <= 0 ||
      capacities_->get_shared_capacity(link.shared_link_index, time).rate_bps <= 0)
    return {};

  std::ranges::sort(egress_set);
  const double shared_weight = 1 / (1 - link.parameters.downlink.loss_rate);
  const double shared_loss_rate =
      link.shared_link_index ? scenario.shared_links[*link.shared_link_index].parameters.downlink.loss_rate
                             : 0;
  return {.max_rate_bps = access_bps,
          .shared_link_index = link.shared_link_index,
          .egress_set = egress_set.empty() ? nullptr : &*egress_sets.insert(egress_set).first,
          .shared_weight = shared_weight,
          .egress_weight = shared_weight / (1 - shared_loss_rate)};
}

}  // namespace rankcast::testbed
