#include "testbed/simulator/simulated_links.hpp"

#include "testbed/faults/fault_state.hpp"
#include "testbed/scenario/hop_planning.hpp"

namespace rankcast::testbed {

SimulatedLinks::SimulatedLinks(const Scenario& scenario, Network& network)
    : scenario_(&scenario), network_(&network) {
  for (size_t index = 0; index < scenario.hosts.size(); ++index) network.add_host();
  std::map<size_t, std::vector<LinkId>> nat_links;  // By shared link.
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    const bool is_client = scenario.hosts[link.downstream_host_index].role == HostRole::kClient;
    const size_t socket_index = is_client ? get_interface_index(scenario, index) : 0;
    network.add_link(to_host_id(link.downstream_host_index), to_host_id(link.upstream_host_index),
                     link.parameters, static_cast<uint16_t>(socket_index));
    if (link.service_area_index) {
      network.set_address_block(to_link_id(index), get_address_block(*link.service_area_index));
      network.rebind_nat(to_link_id(index));
    }
    if (scenario.has_shared_address(link)) nat_links[*link.shared_link_index].push_back(to_link_id(index));
  }
  for (const auto& [shared_link_index, links] : nat_links) network.share_public_address(links);
  network.set_hop_plan(plan_hops(scenario));
  if (!scenario.implicit_primary_indices.empty())
    network.set_link_factory(std::bind_front(&SimulatedLinks::add_implicit_link, this));
}

std::vector<SimulatedLinks::Link> SimulatedLinks::list_upstream_links(size_t host_index) const {
  std::vector<Link> links;
  for (const size_t index : scenario_->list_host_links(host_index)) {
    if (scenario_->links[index].downstream_host_index != host_index) break;
    links.push_back({index, to_link_id(index)});
  }
  for (auto [entry, end] = implicit_links_.equal_range(host_index); entry != end; ++entry)
    links.push_back(entry->second);
  return links;
}

void SimulatedLinks::apply_fault(const Fault& fault, bool is_active) {
  if (!active_faults_.apply_fault(fault, is_active)) return;
  for (const auto& [link_index, direction] : fault.link_directions)
    apply_link_fault(fault, {link_index, to_link_id(link_index)}, direction, is_active);
  for (const auto& [host_index, link] : implicit_links_) apply_implicit_link_fault(fault, link, is_active);
}

void SimulatedLinks::add_implicit_link(HostId source, uint16_t socket_index, HostId destination) {
  const auto host_index = static_cast<size_t>(source);
  const auto router_index = static_cast<size_t>(destination);
  if (std::max(host_index, router_index) >= scenario_->hosts.size()) return;
  const ScenarioHost& host = scenario_->hosts[host_index];
  if (host.role != HostRole::kClient || socket_index >= host.link_indices.size()) return;
  const size_t primary_index = host.link_indices[socket_index];
  const std::optional<size_t> link_index = scenario_->find_link(primary_index, router_index);
  if (!link_index) return;
  const ScenarioLink scenario_link = scenario_->make_link(*link_index);
  const Link link{*link_index, network_->add_alternate_link(
                                   to_link_id(primary_index), destination, scenario_link.parameters,
                                   make_alternate_route(network_->get_hop_plan(), scenario_link),
                                   get_route_delay(scenario_link))};
  implicit_links_.emplace(host_index, link);
  for (const Fault* fault : active_faults_.get_faults()) apply_implicit_link_fault(*fault, link, true);
}

void SimulatedLinks::apply_implicit_link_fault(const Fault& fault, const Link& link, bool is_active) {
  for (const Direction direction : kDirections) {
    if (scenario_->is_link_affected(fault, {link.link_index, direction}))
      apply_link_fault(fault, link, direction, is_active);
  }
}

void SimulatedLinks::apply_link_fault(const Fault& fault, const Link& link, Direction direction,
                                      bool is_active) {
  if (fault.action == FaultAction::kNatRebind) {
    network_->rebind_nat(link.id);
  } else {
    const LinkParameters& parameters =
        scenario_->links[scenario_->get_primary_index(link.link_index)].parameters;
    apply_fault_to_model(fault, is_active, parameters.get_direction(direction),
                         network_->get_link_model(link.id, direction));
  }
}

}  // namespace rankcast::testbed
