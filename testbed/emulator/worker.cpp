#include "testbed/emulator/worker.hpp"

namespace rankcast::testbed {
namespace {

/// A finished client keeps its sockets for this long, so that its closing packets arrive.
constexpr Duration kCloseDelay = 3s;

/// Limits the descriptors of a shard with a bootstrap router. It exceeds the keepalive interval of a fetch.
constexpr Duration kRemoteRouterIdleTimeout = 1500ms;

constexpr Duration kSampleInterval = from_seconds(kSeriesIntervalS);

/// Counters are sampled shortly before each interval ends, so that their increase is attributed to it.
constexpr Duration kSampleLeadTime = 20ms;

std::unique_ptr<Tunnel> open_tunnel(Reactor& reactor, TunnelOptions options, size_t thread_index) {
  if (options.shard_addresses.empty()) return nullptr;
  for (SocketAddress& address : options.shard_addresses) address.port += thread_index;
  return std::make_unique<Tunnel>(reactor, std::move(options));
}

}  // namespace

Worker::Worker(const EmulatorOptions& options, size_t thread_index, std::deque<Worker>& workers)
    : options_(&options),
      scenario_(options.scenario),
      tunnel_(open_tunnel(context_.reactor, options.tunnel, thread_index)),
      hops_(context_.reactor, {.plan = &options.hop_plan,
                               .placement = &options.placement,
                               .location = {options.tunnel.shard_index, thread_index},
                               .tunnel = tunnel_.get(),
                               .post_packets =
                                   [&workers](size_t index, std::vector<LinkPacket> packets) {
                                     workers[index].post_packets(std::move(packets));
                                   },
                               .deliver_packet =
                                   [this](LinkPacket&& packet) {
                                     EmulatedLink& link = *links_.at(packet.flow_id / 2);
                                     link.receive_routed_packet(std::move(packet));
                                   }}) {
  if (tunnel_ && thread_index == 0)
    completion_.emplace(context_.reactor, *tunnel_, options.tunnel,
                        scenario_->links.size() + 1 + scenario_->hosts.size());
}

void Worker::post_packets(std::vector<LinkPacket> packets) {
  context_.reactor.post_task([this, packets = std::move(packets)](TimePoint /*now*/) mutable {
    for (LinkPacket& packet : packets) hops_.forward_packet(std::move(packet));
  });
}

void Worker::register_link(size_t link_index, EmulatedLink& link) {
  links_[link_index] = &link;
  if (options_->hop_plan.has_route(link_index))
    link.set_route(link_index, std::bind_front(&HopForwarder::forward_packet, &hops_));
}

SocketAddress Worker::add_process_link(size_t link_index) {
  const ScenarioLink& scenario_link = scenario_->links[link_index];
  ProcessLink& link = process_links_.emplace_back(context_, scenario_link, get_port_factory(link_index),
                                                  scenario_->hosts[scenario_link.downstream_host_index].role);
  link.get_link().open_link();
  register_link(link_index, link.get_link());
  return link.get_address();
}

void Worker::add_remote_link(size_t link_index) {
  const ScenarioLink& scenario_link = scenario_->links[link_index];
  const size_t host_index = scenario_link.downstream_host_index;
  remote_links_.try_emplace(
      link_index, context_.reactor,
      std::bind_front(&Tunnel::open_port, tunnel_.get(), options_->placement.host_shard_indices[host_index],
                      link_index),
      get_node_port_factory(scenario_link),
      scenario_link.remote_rtt ? std::optional(kRemoteRouterIdleTimeout) : std::nullopt);
}

Port& Worker::add_gateway_port(size_t host_index) {
  const size_t tunnel_index = scenario_->links.size() + 1 + host_index;
  const auto discard_datagram = [](TimePoint /*now*/, ByteSpan /*datagram*/, EcnCodepoint /*ecn*/) {};
  if (!options_->is_local_host(host_index)) {
    return *gateway_ports_.emplace_back(tunnel_->open_port(options_->placement.host_shard_indices[host_index],
                                                           tunnel_index, discard_datagram));
  }
  Port& port = *gateway_ports_.emplace_back(
      get_node_port_factory({.upstream_host_index = host_index})(discard_datagram));
  if (tunnel_) {
    tunnel_->set_receiver(tunnel_index, [&port](TimePoint /*now*/, ByteSpan datagram, EcnCodepoint ecn) {
      port.send_datagram(datagram, ecn);
    });
  }
  return port;
}

SocketAddress Worker::add_publisher_link(size_t origin_index) {
  static const ScenarioLink kUnimpairedLink;
  ProcessLink& link = process_links_.emplace_back(
      context_, kUnimpairedLink, get_node_port_factory({.upstream_host_index = origin_index}));
  link.get_link().open_link();
  publisher_links_.emplace_back(origin_index, &link.get_link());
  return link.get_address();
}

void Worker::add_client(size_t host_index) {
  const ScenarioHost& host = scenario_->hosts[host_index];
  Client& client = clients_.try_emplace(host_index, context_.series).first->second;
  client.meter.plan_fetch(*scenario_, host_index);
  client.record.shard_index = options_->tunnel.shard_index;
  if (host.fetch.output == OutputKind::kHashSink) {
    client.sink = std::make_unique<SinkClient>(
        context_,
        SinkClientOptions{.scenario = scenario_,
                          .record = &client.record,
                          .meter = &client.meter,
                          .trust_store = options_->trust_store,
                          .get_port_factory = std::bind_front(&Worker::get_port_factory, this),
                          .get_node_address = options_->get_node_address,
                          .handle_outcome = std::bind_front(&Worker::finish_fetch, this, host_index)});
  } else {
    // Unlike a hash_sink client, a process sees the lag in its packets' arrival times.
    context_.reactor.limit_tick(kMinTick);
  }
  const std::vector<size_t> link_indices = scenario_->list_host_links(host_index);
  for (size_t index = 0; index < link_indices.size(); ++index) {
    if (client.sink) register_link(link_indices[index], client.sink->get_link(index));
    links_.at(link_indices[index])
        ->set_meter(client.meter, get_interface_index(*scenario_, link_indices[index]));
  }
  client.close_timer.callback = [this, link_indices](TimePoint /*now*/) {
    for (const size_t link_index : link_indices) links_.at(link_index)->close_link();
  };
}

void Worker::set_backbone_rate_factor(TimePoint now, double rate_factor) {
  for (const auto& [link_index, link] : links_) {
    if (scenario_->hosts[scenario_->links[link_index].downstream_host_index].role == HostRole::kClient)
      continue;
    link->set_rate_factor(rate_factor);
    if (options_->hop_plan.has_route(link_index))
      hops_.set_rate_factor(now, options_->hop_plan.routes[link_index].back(), rate_factor);
  }
}

void Worker::start_measurement(TimePoint time_zero) {
  context_.time_zero = time_zero;
  context_.reactor.take_counters();
  if (tunnel_) tunnel_->take_lost_count();
  for (const auto& [link_index, link] : links_) link->start_measurement();
  hops_.start_measurement(time_zero);
  for (const auto& [host_index, client] : clients_) {
    if (client.sink) client.sink->schedule_arrival();
  }
  sample_timer_.callback = [this, sample_time = time_zero - kSampleLeadTime](TimePoint now) mutable {
    if (is_stopped_) return;
    sample_counters(now);
    sample_time += kSampleInterval;
    context_.reactor.schedule_timer(sample_timer_, sample_time);
  };
  context_.reactor.schedule_timer(sample_timer_, time_zero);
}

void Worker::stop_measurement(TimePoint now) {
  sample_counters(now);
  for (const auto& [host_index, client] : clients_) {
    if (client.record.outcome == Outcome::kUnfinished)
      finish_fetch(host_index, now, Outcome::kUnfinished, {});
  }
  is_stopped_ = true;
  shared_links_ = hops_.list_records(scenario_->shared_links.size());
  fidelity_ = context_.reactor.take_counters();
  if (tunnel_) fidelity_.tunnel_drop_count = tunnel_->take_lost_count();
  fidelity_.unintended_drop_count += fidelity_.tunnel_drop_count;
}

void Worker::apply_event(TimePoint now, const FaultEvent& event,
                         std::span<const size_t> restored_link_indices) {
  const Fault& fault = scenario_->faults[event.fault_index];
  apply_link_faults(fault, event.is_revert);
  for (const size_t host_index : fault.host_indices) {
    const auto client = clients_.find(host_index);
    if (client != clients_.end() && client->second.sink)
      client->second.sink->apply_fault(now, fault, !event.is_revert);
  }
  for (const size_t link_index : restored_link_indices) {
    const auto client = clients_.find(scenario_->links[link_index].downstream_host_index);
    if (client == clients_.end() || client->second.record.outcome != Outcome::kUnfinished) continue;
    if (event.time < scenario_->hosts[client->first].fetch.arrival_time) continue;
    client->second.meter.start_recovery(to_seconds(event.time), get_interface_index(*scenario_, link_index));
  }
}

void Worker::finish_process_fetch(size_t host_index, TimePoint end_time, Outcome outcome,
                                  std::string error_message, const FetchCounters& counters) {
  // The series get the totals evenly spread over the fetch.
  const double arrival_s = to_seconds(scenario_->hosts[host_index].fetch.arrival_time);
  const auto step_count =
      static_cast<uint64_t>((context_.get_time_s(end_time) - arrival_s) / kSeriesIntervalS) + 1;
  for (uint64_t step = 1; step <= step_count; ++step) {
    clients_.at(host_index)
        .meter.update_counters(arrival_s + (static_cast<double>(step - 1) * kSeriesIntervalS),
                               {.verified_bytes = counters.verified_bytes * step / step_count,
                                .slices_received = counters.slices_received * step / step_count,
                                .slices_non_innovative = counters.slices_non_innovative * step / step_count});
  }
  finish_fetch(host_index, end_time, outcome, std::move(error_message));
}

RunRecord Worker::take_record() {
  RunRecord record{.shared_links = std::move(shared_links_),
                   .series = std::move(context_.series),
                   .emulators = {fidelity_}};
  for (auto& [host_index, client] : clients_) record.clients.push_back(std::move(client.record));
  for (const auto& [host_index, node] : nodes_) record.nodes.emplace_back(node).node_index = host_index;
  return record;
}

PortFactory Worker::get_port_factory(size_t link_index) {
  const size_t upstream_index = scenario_->links[link_index].upstream_host_index;
  if (options_->is_local_host(upstream_index)) return get_node_port_factory(scenario_->links[link_index]);
  return std::bind_front(&Tunnel::open_port, tunnel_.get(),
                         options_->placement.host_shard_indices[upstream_index], link_index);
}

PortFactory Worker::get_node_port_factory(const ScenarioLink& link) {
  std::optional<IpAddress> shared_ip;
  if (scenario_->has_shared_address(link)) shared_ip = get_public_address(*link.shared_link_index);
  if (link.service_area_index)
    shared_ip = get_service_area_address(*link.service_area_index, link.address_index);
  return [this, host_index = link.upstream_host_index, shared_ip](PortReceiver receiver) {
    return std::make_unique<SocketPort>(context_.reactor, &context_.tcp_proxy,
                                        options_->get_node_address(host_index), std::move(receiver),
                                        shared_ip);
  };
}

void Worker::finish_fetch(size_t host_index, TimePoint end_time, Outcome outcome, std::string error_message) {
  if (is_stopped_) return;
  Client& client = clients_.at(host_index);
  client.meter.finish_fetch(context_.get_time_s(end_time), outcome, std::move(error_message));
  for (const size_t link_index : scenario_->list_host_links(host_index)) links_.at(link_index)->clear_meter();
  context_.reactor.schedule_timer(client.close_timer, end_time + kCloseDelay);
  if (client.sink) client.sink->stop_client();
  ++progress_.finished_count;
}

void Worker::apply_link_faults(const Fault& fault, bool is_revert) {
  for (const auto& [link_index, direction] : fault.link_directions) {
    if (const auto link = links_.find(link_index); link != links_.end())
      link->second->apply_fault(fault, direction, is_revert);
    if (fault.action != FaultAction::kNatRebind || is_revert) continue;
    if (const auto link = remote_links_.find(link_index); link != remote_links_.end())
      link->second.rebind_address();
  }
  if (fault.action != FaultAction::kPartition) return;
  for (const auto& [origin_index, link] : publisher_links_) {
    if (std::ranges::count(fault.host_indices, origin_index) > 0)
      link->apply_fault(fault, Direction::kDownlink, is_revert);
  }
}

void Worker::sample_counters(TimePoint now) {
  const double time_s = context_.get_time_s(now);
  uint64_t received_bytes = 0;
  for (const auto& [host_index, client] : clients_) {
    if (client.sink) client.sink->report_counters(now);
    for (const InterfaceRecord& interface : client.record.interfaces)
      received_bytes += interface.bytes_received;
  }
  progress_.received_bytes = received_bytes;
  for (const auto& [link_index, link] : links_) {
    const LinkTraffic traffic = link->take_traffic();
    for (const Direction direction : kDirections)
      count_link_traffic(time_s, {link_index, direction}, traffic);
  }
  for (const auto& [origin_index, link] : publisher_links_) {
    const uint64_t bytes_sent = link->take_traffic().bytes_sent[static_cast<size_t>(Direction::kDownlink)];
    nodes_[origin_index].bytes_sent += bytes_sent;
    context_.series.add_value(Series::kOriginBytesSent, time_s, static_cast<double>(bytes_sent));
  }
}

void Worker::count_link_traffic(double time_s, LinkDirection link_direction, const LinkTraffic& traffic) {
  const auto index = static_cast<size_t>(link_direction.direction);
  add_node_traffic(*scenario_, link_direction, traffic.bytes_sent[index], traffic.bytes_delivered[index],
                   nodes_);
  if (traffic.bytes_sent[index] == 0) return;
  const auto [sender_index, receiver_index] = scenario_->get_link_ends(link_direction);
  if (scenario_->hosts[sender_index].role == HostRole::kOrigin)
    context_.series.add_value(Series::kOriginBytesSent, time_s,
                              static_cast<double>(traffic.bytes_sent[index]));
  if (scenario_->hosts[receiver_index].role == HostRole::kClient) {
    add_client_traffic(*scenario_, link_direction.link_index, traffic.bytes_sent[index],
                       traffic.bytes_delivered[index], clients_.at(receiver_index).record);
  }
}

}  // namespace rankcast::testbed
