// The setup of `warm_groups` in a Simulation.
#include "testbed/simulator/simulation.hpp"
#include "testbed/workload/cache_warmer.hpp"

namespace rankcast::testbed {

Result<> Simulation::warm_caches() {
  const Scenario& scenario = *context_.scenario;
  const std::set<size_t> warm_indices = scenario.list_warm_routers();
  if (warm_indices.empty()) return {};
  Network& network = get_network();
  const HostId host = network.add_host();
  std::map<size_t, SocketAddress> addresses;
  for (const size_t index : warm_indices)
    addresses[index] =
        network.get_uplink_path(network.add_link(host, to_host_id(index), make_symmetric_link(10'000, 2ms)))
            .remote;
  size_t start_count = 0;
  CacheWarmer warmer(scenario, addresses, [&] {
    return make_simulated_face_options(context_, Role::kPublisher, host, ++start_count);
  });

  set_backbone_rate_factor(kUnlimitedRate);
  network.start_node(host, warmer);
  // A prefetch without progress ends by itself.
  while (!warmer.is_finished()) network.run_for(100ms);
  network.stop_node(host);
  set_backbone_rate_factor(1);
  RANKCAST_RETURN_IF_ERROR(warmer.get_result());

  // The other routers lose what they have cached in transit.
  for (size_t index = 0; index < daemons_.size(); ++index) {
    if (scenario.hosts[index].role != HostRole::kRouter || warm_indices.contains(index)) continue;
    daemons_[index].crash_process();
    daemons_[index].restart_process();
  }
  wait_for_routing();
  return {};
}

void Simulation::set_backbone_rate_factor(double rate_factor) {
  Network& network = get_network();
  for (size_t index = 0; index < context_.scenario->links.size(); ++index) {
    if (context_.scenario->links[index].downstream_host_index >= daemons_.size()) continue;
    for (const Direction direction : kDirections)
      network.get_link_model(to_link_id(index), direction).set_rate_factor(rate_factor);
    if (network.get_hop_plan().has_route(index))
      network.set_hop_rate_factor(network.get_hop_plan().routes[index].back(), rate_factor);
  }
}

}  // namespace rankcast::testbed
