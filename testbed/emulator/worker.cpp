#include "testbed/emulator/worker.hpp"

#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

/// A finished client keeps its sockets for this long, so that its closing packets arrive.
constexpr Duration kCloseDelay = 3s;

// These limit the descriptors for the clients of other shards. The first exceeds the keepalive interval of a
// fetch, and applies to a bootstrap router, which redirects every client.
constexpr Duration kBootstrapIdleTimeout = 1500ms;
constexpr Duration kRemoteClientIdleTimeout = 2 * kNatTimeout;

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
      hops_(context_.reactor, {.scenario = scenario_,
                               .plan = &options.hop_plan,
                               .positions = &options.hop_positions,
                               .placement = &options.placement,
                               .location = {options.tunnel.shard_index, thread_index},
                               .thread_count = options.thread_count,
                               .tunnel = tunnel_.get(),
                               .post_packets =
                                   [&workers](size_t index, std::vector<LinkPacket>& packets) {
                                     workers[index].mailbox_.post_packets(packets);
                                   },
                               .get_link_receiver =
                                   [this](size_t link_index) {
                                     return [&link = get_link(link_index)](LinkPacket&& packet) {
                                       link.receive_packet(std::move(packet));
                                     };
                                   }}),
      mailbox_(context_.reactor, [this](LinkPacket&& packet) { hops_.dispatch_packet(std::move(packet)); }) {
  if (tunnel_ && thread_index == 0) completion_.emplace(context_.reactor, *tunnel_, options.tunnel);
  context_.reactor.set_tick_handler([this] {
    hops_.flush_packets();
    if (tunnel_) tunnel_->flush_frames(get_current_time());
  });
}

EmulatedLink& Worker::get_link(size_t link_index) {
  if (const auto entry = links_.find(link_index); entry != links_.end()) return entry->second;
  const ScenarioLink scenario_link = scenario_->make_link(link_index);
  const bool has_local_client = options_->is_local_host(scenario_link.downstream_host_index);
  EmulatedLinkOptions options{
      .link_index = link_index,
      .has_hops = options_->hop_plan.has_route(scenario_->get_primary_index(link_index)),
      .make_upstream_port = get_node_port_factory(scenario_link)};
  if (options.has_hops || !has_local_client || !options_->is_local_host(scenario_link.upstream_host_index))
    options.forward_packet = [this](LinkPacket&& packet) { hops_.forward_packet(std::move(packet)); };
  if (!has_local_client && scenario_link.service_area_index) {
    options.idle_timeout = kRemoteClientIdleTimeout;
    if (scenario_link.remote_rtt && scenario_link.bootstrap_index)
      options.initial_idle_timeout = kBootstrapIdleTimeout;
  }
  EmulatedLink& link =
      links_.try_emplace(link_index, context_, scenario_link, std::move(options)).first->second;
  if (is_backbone_link(link_index)) link.set_rate_factor(backbone_rate_factor_);
  for (const Fault* fault : active_faults_.get_faults()) apply_link_fault(*fault, link_index, link, false);
  return link;
}

bool Worker::is_backbone_link(size_t link_index) const {
  return scenario_->hosts[scenario_->get_link_ends({link_index, Direction::kDownlink}).second].role !=
         HostRole::kClient;
}

EmulatedLink* Worker::create_client_link(size_t primary_link_index, const SocketAddress& gateway_address) {
  const auto router = options_->gateway_host_indices.find(gateway_address);
  if (router == options_->gateway_host_indices.end()) return nullptr;
  const std::optional<size_t> link_index = scenario_->find_link(primary_link_index, router->second);
  if (!link_index) return nullptr;
  add_client_link(clients_.at(scenario_->links[primary_link_index].downstream_host_index), *link_index);
  return &get_link(*link_index);
}

void Worker::add_client_link(Client& client, size_t link_index) {
  client.links.push_back(&get_link(link_index));
  client.links.back()->set_meter(client.meter, get_interface_index(*scenario_, link_index));
}

SocketAddress Worker::add_process_link(size_t link_index) {
  const HostRole role = scenario_->hosts[scenario_->links[link_index].downstream_host_index].role;
  return process_ends_.emplace_back(context_.reactor, get_link(link_index), role).get_address();
}

Port& Worker::add_gateway_port(size_t host_index) {
  const size_t channel_index = get_gateway_channel(host_index);
  if (!options_->is_local_host(host_index)) {
    return *gateway_ports_.emplace_back(
        tunnel_->open_port(options_->placement.host_shard_indices[host_index], channel_index));
  }
  const auto discard_message = [](TimePoint /*now*/, const ReceivedMessage& /*message*/) {};
  Port& port = *gateway_ports_.emplace_back(
      get_node_port_factory({.upstream_host_index = host_index})(discard_message));
  if (tunnel_) {
    tunnel_->set_receiver(channel_index,
                          [&port](const SharedBytes& datagram, EcnCodepoint ecn, Duration /*clock_offset*/) {
                            port.send_datagram(datagram.get_bytes(), ecn);
                          });
  }
  return port;
}

SocketAddress Worker::add_publisher_link(size_t origin_index) {
  const ScenarioLink unimpaired_link{.upstream_host_index = origin_index};
  const auto entry = publisher_links_.emplace(
      std::piecewise_construct, std::tuple(origin_index),
      std::forward_as_tuple(
          context_, unimpaired_link,
          EmulatedLinkOptions{.make_upstream_port = get_node_port_factory(unimpaired_link)}));
  return process_ends_.emplace_back(context_.reactor, entry->second, HostRole::kRouter).get_address();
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
                          .hop_plan = &options_->hop_plan,
                          .hops = &hops_,
                          .get_node_address = options_->get_node_address,
                          .create_link = std::bind_front(&Worker::create_client_link, this),
                          .handle_outcome = std::bind_front(&Worker::finish_fetch, this, host_index)});
  } else {
    // Unlike a hash_sink client, a process sees the lag in its packets' arrival times.
    context_.reactor.limit_tick(kMinTick);
    for (const size_t link_index : scenario_->list_host_links(host_index))
      add_client_link(client, link_index);
  }
  client.close_timer.callback = [&client](TimePoint /*now*/) {
    for (EmulatedLink* link : client.links) link->close_link();
  };
}

void Worker::set_backbone_rate_factor(TimePoint now, double rate_factor) {
  backbone_rate_factor_ = rate_factor;
  for (auto& [link_index, link] : links_) {
    if (is_backbone_link(link_index)) link.set_rate_factor(rate_factor);
  }
  for (size_t index = 0; index < scenario_->links.size(); ++index) {
    if (is_backbone_link(index) && options_->hop_plan.has_route(index))
      hops_.set_rate_factor(now, options_->hop_plan.routes[index].back(), rate_factor);
  }
}

void Worker::start_measurement(TimePoint time_zero) {
  context_.time_zero = time_zero;
  context_.reactor.take_counters();
  if (tunnel_) tunnel_->take_lost_count();
  for (auto& [link_index, link] : links_) link.start_measurement();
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
  shared_links_ = hops_.list_records();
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
                   .emulators = {fidelity_},
                   .remote_offered_bytes = std::move(offered_bytes_)};
  for (auto& [host_index, client] : clients_) record.clients.push_back(std::move(client.record));
  for (const auto& [host_index, node] : nodes_) record.nodes.emplace_back(node).node_index = host_index;
  return record;
}

PortFactory Worker::get_node_port_factory(const ScenarioLink& link) {
  std::optional<IpAddress> shared_ip;
  if (scenario_->has_shared_address(link)) shared_ip = get_public_address(*link.shared_link_index);
  if (link.service_area_index)
    shared_ip = get_service_area_address(*link.service_area_index, link.address_index);
  return [this, host_index = link.upstream_host_index, shared_ip](MessageReceiver receiver) {
    return std::make_unique<SocketPort>(context_.reactor, &context_.tcp_proxy,
                                        options_->get_node_address(host_index), std::move(receiver),
                                        shared_ip);
  };
}

void Worker::finish_fetch(size_t host_index, TimePoint end_time, Outcome outcome, std::string error_message) {
  if (is_stopped_) return;
  Client& client = clients_.at(host_index);
  client.meter.finish_fetch(context_.get_time_s(end_time), outcome, std::move(error_message));
  for (EmulatedLink* link : client.links) link->clear_meter();
  context_.reactor.schedule_timer(client.close_timer, end_time + kCloseDelay);
  if (client.sink) client.sink->stop_client();
  ++progress_.finished_count;
  if (outcome == Outcome::kUnavailable || outcome == Outcome::kError) ++progress_.failed_count;
}

void Worker::apply_link_faults(const Fault& fault, bool is_revert) {
  if (!active_faults_.apply_fault(fault, !is_revert)) return;
  for (auto& [link_index, link] : links_) apply_link_fault(fault, link_index, link, is_revert);
  if (fault.action != FaultAction::kPartition) return;
  for (auto& [origin_index, link] : publisher_links_) {
    if (std::ranges::count(fault.host_indices, origin_index) > 0)
      link.apply_fault(fault, Direction::kDownlink, is_revert);
  }
}

void Worker::apply_link_fault(const Fault& fault, size_t link_index, EmulatedLink& link, bool is_revert) {
  for (const Direction direction : kDirections) {
    if (scenario_->is_link_affected(fault, {link_index, direction}))
      link.apply_fault(fault, direction, is_revert);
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
  // The thread must not wait for a reader that has no core.
  if (const std::unique_lock lock(progress_.mutex, std::try_to_lock); lock) {
    progress_.counters = context_.reactor.get_counters();
    if (tunnel_) progress_.counters.tunnel_drop_count = tunnel_->get_lost_count();
  }
  for (auto& [link_index, link] : links_) {
    const LinkTraffic traffic = link.take_traffic();
    for (const Direction direction : kDirections)
      count_link_traffic(time_s, {link_index, direction}, traffic);
  }
  for (auto& [origin_index, link] : publisher_links_) {
    const uint64_t bytes_sent = link.take_traffic().bytes_sent[static_cast<size_t>(Direction::kDownlink)];
    nodes_[origin_index].bytes_sent += bytes_sent;
    context_.series.add_value(Series::kOriginBytesSent, time_s, static_cast<double>(bytes_sent));
  }
}

void Worker::count_link_traffic(double time_s, LinkDirection link_direction, const LinkTraffic& traffic) {
  const auto index = static_cast<size_t>(link_direction.direction);
  add_node_traffic(*scenario_, link_direction, traffic.bytes_sent[index], traffic.bytes_delivered[index],
                   nodes_);
  if (traffic.bytes_sent[index] == 0 && traffic.bytes_delivered[index] == 0) return;
  const auto [sender_index, receiver_index] = scenario_->get_link_ends(link_direction);
  if (scenario_->hosts[sender_index].role == HostRole::kOrigin)
    context_.series.add_value(Series::kOriginBytesSent, time_s,
                              static_cast<double>(traffic.bytes_sent[index]));
  if (scenario_->hosts[receiver_index].role != HostRole::kClient) return;
  if (const auto client = clients_.find(receiver_index); client != clients_.end()) {
    add_client_traffic(*scenario_, link_direction.link_index, traffic.bytes_sent[index],
                       traffic.bytes_delivered[index], client->second.record);
  } else {
    offered_bytes_[receiver_index] += traffic.bytes_sent[index];
  }
}

}  // namespace rankcast::testbed
