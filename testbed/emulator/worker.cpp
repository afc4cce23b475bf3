#include "testbed/emulator/worker.hpp"

namespace rankcast::testbed {
namespace {

/// A finished client keeps its sockets for this long, so that its closing packets arrive.
constexpr Duration kCloseDelay = 3s;

constexpr Duration kSampleInterval = from_seconds(kSeriesIntervalS);

/// Counters are sampled shortly before each interval ends, so that their increase is attributed to it.
constexpr Duration kSampleLeadTime = 20ms;

}  // namespace

Worker::Worker(const EmulatorOptions& options, size_t thread_index)
    : options_(&options), scenario_(options.scenario) {
  if (options.tunnel.shard_addresses.empty()) return;
  TunnelOptions tunnel_options = options.tunnel;
  for (SocketAddress& address : tunnel_options.shard_addresses) address.port += thread_index;
  tunnel_ = std::make_unique<Tunnel>(context_.reactor, std::move(tunnel_options));
}

SocketAddress Worker::add_process_link(size_t link_index) {
  ProcessLink& link =
      process_links_.emplace_back(context_, scenario_->links[link_index], get_port_factory(link_index));
  link.get_link().open_link();
  links_[link_index] = &link.get_link();
  return link.get_address();
}

void Worker::add_remote_link(size_t link_index) {
  const ScenarioLink& scenario_link = scenario_->links[link_index];
  RemoteLink& link = remote_links_[link_index];
  link.node_port = get_node_port_factory(scenario_link.upstream_host_index)(
      [&link](TimePoint /*now*/, ByteSpan datagram) { link.tunnel_port->send_datagram(datagram); });
  link.tunnel_port = tunnel_->open_port(
      options_->placement.host_shard_indices[scenario_link.downstream_host_index], link_index,
      [&link](TimePoint /*now*/, ByteSpan datagram) { link.node_port->send_datagram(datagram); });
}

SocketAddress Worker::add_publisher_link(size_t origin_index) {
  static const ScenarioLink kUnimpairedLink;
  ProcessLink& link =
      process_links_.emplace_back(context_, kUnimpairedLink, get_node_port_factory(origin_index));
  link.get_link().open_link();
  publisher_links_.emplace_back(origin_index, &link.get_link());
  return link.get_address();
}

void Worker::add_client(size_t host_index) {
  const ScenarioHost& host = scenario_->hosts[host_index];
  Client& client = clients_.try_emplace(host_index, context_.series).first->second;
  client.record.client_index = host_index;
  client.record.interfaces.resize(host.link_indices.size());
  if (host.fetch.output == OutputKind::kHashSink) {
    client.sink = std::make_unique<SinkClient>(
        context_,
        SinkClientOptions{.scenario = scenario_,
                          .record = &client.record,
                          .meter = &client.meter,
                          .trust_store = options_->trust_store,
                          .get_port_factory = std::bind_front(&Worker::get_port_factory, this),
                          .handle_outcome = std::bind_front(&Worker::finish_fetch, this, host_index)});
  } else {
    // Unlike a hash_sink client, a process sees the lag in its packets' arrival times.
    context_.reactor.limit_tick(kMinTick);
  }
  for (size_t index = 0; index < host.link_indices.size(); ++index) {
    if (client.sink) links_[host.link_indices[index]] = &client.sink->get_link(index);
    links_.at(host.link_indices[index])->set_meter(client.meter, index);
  }
  client.close_timer.callback = [this, &host](TimePoint /*now*/) {
    for (const size_t link_index : host.link_indices) links_.at(link_index)->close_link();
  };
}

void Worker::start_measurement(TimePoint time_zero) {
  context_.time_zero = time_zero;
  context_.reactor.take_counters();
  if (tunnel_) tunnel_->take_lost_count();
  for (const auto& [link_index, link] : links_) link->start_measurement();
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
  RunRecord record{.series = std::move(context_.series), .emulators = {fidelity_}};
  for (auto& [host_index, client] : clients_) record.clients.push_back(std::move(client.record));
  for (const auto& [host_index, node] : nodes_) record.nodes.emplace_back(node).node_index = host_index;
  return record;
}

PortFactory Worker::get_port_factory(size_t link_index) {
  const size_t upstream_index = scenario_->links[link_index].upstream_host_index;
  if (options_->is_local_host(upstream_index)) return get_node_port_factory(upstream_index);
  return std::bind_front(&Tunnel::open_port, tunnel_.get(),
                         options_->placement.host_shard_indices[upstream_index], link_index);
}

PortFactory Worker::get_node_port_factory(size_t host_index) {
  return [this, host_index](PortReceiver receiver) {
    return std::make_unique<SocketPort>(context_.reactor, options_->get_node_address(host_index),
                                        std::move(receiver));
  };
}

void Worker::finish_fetch(size_t host_index, TimePoint end_time, Outcome outcome, std::string error_message) {
  if (is_stopped_) return;
  Client& client = clients_.at(host_index);
  client.meter.finish_fetch(context_.get_time_s(end_time), outcome, std::move(error_message));
  for (const size_t link_index : scenario_->hosts[host_index].link_indices)
    links_.at(link_index)->clear_meter();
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
      link->second.node_port->rebind_address();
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
    const ScenarioLink& ends = scenario_->links[link_index];
    const LinkTraffic traffic = link->take_traffic();
    count_node_traffic(time_s, ends.upstream_host_index, ends.downstream_host_index, traffic,
                       Direction::kDownlink);
    count_node_traffic(time_s, ends.downstream_host_index, ends.upstream_host_index, traffic,
                       Direction::kUplink);
  }
  for (const auto& [origin_index, link] : publisher_links_) {
    count_node_traffic(time_s, origin_index, origin_index, {.bytes_sent = link->take_traffic().bytes_sent},
                       Direction::kDownlink);
  }
}

void Worker::count_node_traffic(double time_s, size_t sender_index, size_t receiver_index,
                                const LinkTraffic& traffic, Direction direction) {
  const HostRole sender_role = scenario_->hosts[sender_index].role;
  const auto index = static_cast<size_t>(direction);
  if (traffic.bytes_sent[index] == 0 || sender_role == HostRole::kClient) return;
  nodes_[sender_index].bytes_sent += traffic.bytes_sent[index];
  if (sender_role == HostRole::kOrigin)
    context_.series.add_value(Series::kOriginBytesSent, time_s,
                              static_cast<double>(traffic.bytes_sent[index]));
  if (scenario_->hosts[receiver_index].role != HostRole::kClient)
    nodes_[receiver_index].bytes_received_from_nodes += traffic.bytes_delivered[index];
}

}  // namespace rankcast::testbed
