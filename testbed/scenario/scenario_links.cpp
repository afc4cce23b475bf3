// The links of a Scenario. The implicit ones are computed when they are used, because 80,000 consoles can
// reach 540 routers. See journal/release-scenario.md.
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {
namespace {

size_t count_nodes(const Scenario& scenario) {
  const auto is_node = [](const ScenarioHost& host) { return host.role != HostRole::kClient; };
  return static_cast<size_t>(std::ranges::partition_point(scenario.hosts, is_node) - scenario.hosts.begin());
}

size_t get_upstream_index(const Scenario& scenario, size_t link_index) {
  return link_index < scenario.links.size() ? scenario.links[link_index].upstream_host_index
                                            : (link_index - scenario.links.size()) % count_nodes(scenario);
}

}  // namespace

std::pair<size_t, size_t> Scenario::get_link_ends(LinkDirection link_direction) const {
  const size_t downstream_index = links[get_primary_index(link_direction.link_index)].downstream_host_index;
  const size_t upstream_index = get_upstream_index(*this, link_direction.link_index);
  if (link_direction.direction == Direction::kUplink) return {downstream_index, upstream_index};
  return {upstream_index, downstream_index};
}

std::vector<size_t> Scenario::list_host_links(size_t host_index) const {
  if (hosts[host_index].role != HostRole::kClient) return hosts[host_index].link_indices;
  std::vector<size_t> link_indices;
  for (const size_t link_index : hosts[host_index].link_indices)
    std::ranges::copy(list_interface_links(link_index), std::back_inserter(link_indices));
  return link_indices;
}

std::optional<Duration> Scenario::find_region_rtt(size_t host_index, size_t other_host_index) const {
  const std::optional<size_t> region = hosts[host_index].region_index;
  const std::optional<size_t> other_region = hosts[other_host_index].region_index;
  if (!region || !other_region) return std::nullopt;
  const auto entry = region_rtts.find(std::minmax(*region, *other_region));
  return entry == region_rtts.end() ? std::nullopt : std::optional(entry->second);
}

ScenarioLink Scenario::make_alternate_link(size_t primary_index, size_t router_index) const {
  const ScenarioLink& primary = links[primary_index];
  const ScenarioHost& router = hosts[router_index];
  ScenarioLink link = primary;
  link.upstream_host_index = router_index;
  link.egress_link_index = router.egress_link_index;
  link.alternate_count = 0;
  link.primary_link_index = primary_index;
  link.bootstrap_index = std::nullopt;
  if (primary.service_area_index && router.service_area_index != primary.service_area_index) {
    link.remote_rtt =
        find_region_rtt(primary.upstream_host_index, router_index).value_or(primary.default_remote_rtt);
  }
  return link;
}

size_t Scenario::count_links() const {
  return links.size() + (implicit_primary_indices.size() * count_nodes(*this));
}

std::optional<size_t> Scenario::find_link(size_t primary_index, size_t router_index) const {
  for (const size_t index : list_interface_links(primary_index)) {
    if (links[index].upstream_host_index == router_index) return index;
  }
  const auto entries = std::ranges::equal_range(implicit_primary_indices, primary_index);
  if (entries.empty() || !hosts[router_index].service_area_index) return std::nullopt;
  const auto interface_index = static_cast<size_t>(entries.begin() - implicit_primary_indices.begin());
  return links.size() + (interface_index * count_nodes(*this)) + router_index;
}

ScenarioLink Scenario::make_link(size_t link_index) const {
  if (link_index < links.size()) return links[link_index];
  ScenarioLink link =
      make_alternate_link(get_primary_index(link_index), get_upstream_index(*this, link_index));
  link.parameters.is_udp_blocked |=
      link.egress_link_index && shared_links[*link.egress_link_index].parameters.is_udp_blocked;
  return link;
}

size_t Scenario::get_primary_index(size_t link_index) const {
  return link_index < links.size()
             ? links[link_index].primary_link_index.value_or(link_index)
             : implicit_primary_indices[(link_index - links.size()) / count_nodes(*this)];
}

bool Scenario::is_link_affected(const Fault& fault, LinkDirection link_direction) const {
  const auto& [link_index, direction] = link_direction;
  const auto is_listed = [&](size_t index) {
    return std::binary_search(fault.link_directions.begin(), fault.link_directions.end(),
                              LinkDirection{index, link_direction.direction});
  };
  const auto is_member = [&](size_t index) {
    return std::ranges::binary_search(fault.member_indices, index);
  };
  if (link_index < links.size()) return is_listed(link_index);
  if (fault.action == FaultAction::kPartition) {
    const auto [sender_index, receiver_index] = get_link_ends(link_direction);
    if (is_member(sender_index) == is_member(receiver_index)) return false;
    return is_member(sender_index) ? fault.blocks_outbound : fault.blocks_inbound;
  }
  if (hosts[fault.host_indices.front()].role == HostRole::kClient)
    return is_listed(get_primary_index(link_index));
  return fault.has_direction[static_cast<size_t>(direction)] &&
         is_member(get_upstream_index(*this, link_index));
}

}  // namespace rankcast::testbed
