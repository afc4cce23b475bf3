#include "testbed/routing_network/routing_network.hpp"

#include "testbed/import/in_memory_manifest.hpp"

namespace rankcast::testbed {

double RoutingNode::get_metric(std::string_view name) const {
  MetricList list;
  agent.collect_metrics(list);
  double sum = 0;
  for (const Metric& metric : list.metrics) sum += metric.name == name ? metric.value : 0;
  return sum;
}

TrustStore RoutingNetwork::make_trust_store() {
  TrustStore trust_store;
  trust_store.add_key(derive_public_key(kPublisherKey));
  return trust_store;
}

RecordPointer RoutingNetwork::make_publication(const std::string& name, std::string_view content,
                                               uint64_t sequence_number, const PrivateKey& private_key) {
  return std::make_shared<const NameRecord>(
      sign_name_record(sequence_number, make_manifest(name, 1, as_byte_span(content), private_key),
                       RecordStage::kCommitted, private_key));
}

RecordPointer RoutingNetwork::make_withdrawal(const std::string& name, uint64_t sequence_number,
                                              const PrivateKey& private_key) {
  return std::make_shared<const NameRecord>(sign_name_record(
      sequence_number, make_tombstone({name}, 1, private_key), RecordStage::kCommitted, private_key));
}

void RoutingNetwork::announce_record(HostId origin, const RecordPointer& record) {
  get_agent(origin).add_local_record(
      record, record->get_manifest() != nullptr ? HoldingState::kHeld : HoldingState::kAbsent);
}

FaceTableOptions RoutingNetwork::make_face_options(Role role, std::string_view name) {
  FaceTableOptions options{.role = role,
                           .node_id = NodeId{random_()},
                           .identity = make_simulated_identity(kNetworkKey, role, name)};
  store_big_endian(options.random_seed.data(), random_(), sizeof(uint64_t));
  return options;
}

HostId RoutingNetwork::add_router() { return add_node(std::nullopt); }

HostId RoutingNetwork::add_origin(uint16_t origin_count) {
  const std::string label = fmt::format("origin-{}", hosts_.size());
  return add_node(OriginDescription{.store_id = make_store_id(compute_sha256(as_byte_span(label))),
                                    .origin_count = origin_count,
                                    .label = label});
}

LinkId RoutingNetwork::connect_nodes(HostId downstream, HostId upstream, const LinkParameters& parameters) {
  Host& host = hosts_.at(downstream);
  host.peers.push_back(get_address(upstream));
  host.node->agent.set_peers(host.peers);
  return add_link(downstream, upstream, parameters);
}

void RoutingNetwork::restart_node(HostId host) {
  Host& state = hosts_.at(host);
  if (state.node) stop_node(host);
  state.node = std::make_unique<RoutingNode>(
      make_face_options(state.origin ? Role::kOrigin : Role::kRouter, get_node_name(host)),
      make_trust_store());
  state.node->agent.set_peers(state.peers);
  if (state.origin) {
    state.node->agent.start_origin(*state.origin);
    state.node->agent.set_voter_status({.state = VoterState::kCurrent,
                                        .is_discovering = false,
                                        .origin_count = state.origin->origin_count,
                                        .replicated_version = UINT32_MAX});
  }
  start_node(host, *state.node);
}

std::vector<HostId> RoutingNetwork::list_next_hops(HostId host, const ContentId& content_id) {
  RoutingNode& node = get_node(host);
  std::vector<HostId> next_hops;
  for (const FaceId face_id : node.agent.get_route(content_id).next_hops) {
    next_hops.push_back(hosts_by_address_.at(node.faces.find_face(face_id)->path.remote));
  }
  std::ranges::sort(next_hops);
  return next_hops;
}

HostId RoutingNetwork::add_node(std::optional<OriginDescription> origin) {
  const HostId host = add_host();
  hosts_[host].origin = std::move(origin);
  hosts_by_address_[get_address(host)] = host;
  restart_node(host);
  return host;
}

}  // namespace rankcast::testbed
