#include "testbed/report/fluid_client.hpp"

#include <algorithm>

#include "base/geometry.hpp"
#include "wire/data_packet.hpp"

namespace rankcast::testbed {
namespace {

double count_bits(uint64_t size_bytes, FluidScope scope) {
  return scope == FluidScope::kAllPorts ? count_wire_bits(size_bytes) : 8 * static_cast<double>(size_bytes);
}

}  // namespace

double count_wire_bits(uint64_t size_bytes) {
  // A Data packet to a client has a seed and a CRC.
  constexpr size_t kPacketBytes = kIpOverheadBytes + kDataHeaderBytes + (2 * sizeof(uint32_t)) + kSliceBytes;
  const uint64_t slice_count = (size_bytes / kGenerationBytes * kGenerationSize * kStripeCount) +
                               sum_counts(get_full_ranks(size_bytes % kGenerationBytes));
  return 8 * static_cast<double>(slice_count * kPacketBytes);
}

FluidClient::FluidClient(CapacityModel& capacities, FluidScope scope, size_t host_index, size_t result_index)
    : capacities_(&capacities),
      scope_(scope),
      host_index_(host_index),
      result_index_(result_index),
      host_(&capacities.get_scenario().hosts[host_index]),
      arrival_time_(host_->fetch.arrival_time),
      size_bits_(count_bits(capacities.get_scenario().objects[host_->fetch.object_index].size_bytes, scope)),
      remaining_bits_(size_bits_) {
  for (size_t index = 0; index < host_->link_indices.size(); ++index) {
    if (const auto budget_bytes = capacities.get_scenario().links[host_->link_indices[index]].budget_bytes) {
      budgets_.resize(host_->link_indices.size());
      budgets_[index].remaining_bits = 8 * static_cast<double>(*budget_bytes);
    }
  }
}

void FluidClient::compute_demands(Duration time, std::set<EgressSet>& egress_sets) {
  max_flow_ = capacities_->compute_client_flow(*host_, time);
  demands_.resize(host_->link_indices.size());
  double total_bps = 0;
  for (const bool is_backup : {false, true}) {
    if (total_bps > 0) break;
    for (size_t index = 0; index < demands_.size(); ++index) {
      const bool is_used =
          capacities_->get_scenario().links[host_->link_indices[index]].is_backup == is_backup &&
          (budgets_.empty() || budgets_[index].remaining_bits > 0);
      demands_[index] = is_used ? compute_demand(index, time, egress_sets) : InterfaceDemand{index};
      total_bps += demands_[index].max_rate_bps;
    }
  }
  solo_rate_bps_ = std::min(total_bps, max_flow_.rate_bps);
  std::ranges::stable_sort(demands_, {}, &InterfaceDemand::egress_weight);
}

Duration FluidClient::find_next_event_time(Duration start_time, Duration end_time) const {
  start_time = std::max(start_time, arrival_time_);
  end_time = std::min(end_time, max_flow_.end_time);
  const auto limit_end_time = [&](double bits, double rate_bps) {
    if (rate_bps > 0 && bits < rate_bps * to_seconds(end_time - start_time))
      end_time = std::min(end_time, start_time + from_seconds(bits / rate_bps) + 1ns);
  };
  limit_end_time(remaining_bits_, rate_bps_);
  for (const Budget& budget : budgets_) limit_end_time(budget.remaining_bits, budget.rate_bps);
  return end_time;
}

void FluidClient::receive_bits(Duration start_time, Duration end_time) {
  start_time = std::max(start_time, arrival_time_);
  if (rate_bps_ <= 0 || end_time <= start_time) return;
  const double duration_s = to_seconds(end_time - start_time);
  if (rate_bps_ * duration_s >= remaining_bits_)
    completion_time_s_ = to_seconds(start_time - arrival_time_) + (remaining_bits_ / rate_bps_);
  remaining_bits_ -= rate_bps_ * duration_s;
  for (Budget& budget : budgets_) {
    budget.remaining_bits -= budget.rate_bps * duration_s;
    if (budget.rate_bps > 0 && budget.remaining_bits <= 0) invalidate_demand();
  }
}

FluidClient::UsableRouters FluidClient::find_usable_routers(size_t link_index, Duration time) const {
  const Scenario& scenario = capacities_->get_scenario();
  const size_t content_index = scenario.objects[host_->fetch.object_index].content_index;
  const bool has_all_ports = scope_ == FluidScope::kAllPorts;
  bool has_unlimited_router = false;
  bool has_near_router = false;
  UsableRouters routers;
  for (const size_t index : scenario.list_interface_links(link_index)) {
    const ScenarioLink& link = scenario.links[index];
    // The links to remote routers come last.
    if (link.remote_rtt && has_near_router && !has_all_ports) break;
    const double delivery_ratio = capacities_->get_faults().get_downlink_delivery_ratio(index);
    if (!capacities_->get_faults().is_link_usable(index) || delivery_ratio <= 0 ||
        capacities_->get_shared_capacity(link.egress_link_index, time).rate_bps <= 0 ||
        (has_all_ports && capacities_->compute_node_flow_bps(content_index, link.upstream_host_index) <= 0)) {
      continue;
    }
    has_near_router = !link.remote_rtt;
    routers.delivery_ratio = std::max(routers.delivery_ratio, delivery_ratio);
    routers.egress_delivery_ratio =
        std::max(routers.egress_delivery_ratio,
                 delivery_ratio / capacities_->get_egress_delivery_ratio(link.egress_link_index));
    has_unlimited_router = has_unlimited_router || !link.egress_link_index;
    if (link.egress_link_index) routers.egress_set.push_back(*link.egress_link_index);
  }
  if (has_all_ports && has_unlimited_router) routers.egress_set.clear();
  std::ranges::sort(routers.egress_set);
  return routers;
}

InterfaceDemand FluidClient::compute_demand(size_t interface_index, Duration time,
                                            std::set<EgressSet>& egress_sets) const {
  const Scenario& scenario = capacities_->get_scenario();
  const size_t link_index = host_->link_indices[interface_index];
  const ScenarioLink& link = scenario.links[link_index];
  const UsableRouters routers = find_usable_routers(link_index, time);
  const double access_bps =
      capacities_->get_access_capacity(link_index, time).rate_bps * routers.delivery_ratio;
  if (access_bps <= 0 || capacities_->get_shared_capacity(link.shared_link_index, time).rate_bps <= 0)
    return {interface_index};

  const double shared_weight = 1 / (1 - link.parameters.downlink.loss_rate);
  const double shared_loss_rate =
      link.shared_link_index ? scenario.shared_links[*link.shared_link_index].parameters.downlink.loss_rate
                             : 0;
  return {.interface_index = interface_index,
          .max_rate_bps = access_bps,
          .shared_link_index = link.shared_link_index,
          .egress_set = routers.egress_set.empty() ? nullptr : &*egress_sets.insert(routers.egress_set).first,
          .shared_weight = shared_weight / routers.delivery_ratio,
          .egress_weight = shared_weight / (1 - shared_loss_rate) / routers.egress_delivery_ratio};
}

}  // namespace rankcast::testbed
