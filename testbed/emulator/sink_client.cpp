#include "testbed/emulator/sink_client.hpp"

#include "coding/generation.hpp"
#include "config/key_files.hpp"
#include "testbed/emulator/router_gateway.hpp"
#include "testbed/workload/client_paths.hpp"
#include "testbed/workload/tree_sink.hpp"

namespace rankcast::testbed {
namespace {

/// Bounds the time for which one client delays the others on its thread.
constexpr int kMaxPollsPerTick = 4;

/// A fault reaches a client at most this late.
constexpr Duration kMaxLookahead = 8ms;

/// What a socket buffer of 8 MiB holds.
constexpr size_t kMaxPausedDatagrams = 4096;

}  // namespace

SinkClient::Process::Process(const ContentObject& object, ClientRecord& record, const FetchOptions& options,
                             size_t start_count)
    : output(create_output(object, record)), node(options, *output), network_stack(node, start_count) {}

std::unique_ptr<FetchOutput> SinkClient::Process::create_output(const ContentObject& object,
                                                                ClientRecord& record) {
  if (object.is_tree) return make_tree_sink(object, executor, record);
  checker.emplace(object);
  return std::make_unique<CallbackOutput>(
      [this, &record](GenerationIndex index, const Generation& generation) {
        if (!checker->check_generation(index, generation.get_bytes())) record.has_corrupt_output = true;
      });
}

SinkClient::SinkClient(WorkerContext& context, SinkClientOptions options)
    : context_(&context),
      options_(std::move(options)),
      host_(&options_.scenario->hosts[options_.record->client_index]),
      timer_{.callback = std::bind_front(&SinkClient::handle_timer, this)},
      lookahead_(kMaxLookahead) {
  const Scenario& scenario = *options_.scenario;
  paths_ = make_client_paths(scenario, *host_, [&](size_t link_index) {
    return NetworkPath{.remote = get_gateway_address(
                           options_.get_node_address(scenario.links[link_index].upstream_host_index)),
                       .socket_index = static_cast<uint16_t>(get_interface_index(scenario, link_index))};
  });
  for (const size_t link_index : host_->link_indices) {
    const LinkParameters& parameters = scenario.links[link_index].parameters;
    limit_tick(context.reactor, parameters);
    lookahead_ = std::min(lookahead_, parameters.downlink.get_min_delay() / 2);
    if (options_.hop_plan->has_route(link_index))
      adopt_access_hop(options_.hop_plan->routes[link_index].back());
  }
}

void SinkClient::adopt_access_hop(uint32_t hop_index) {
  for (const Direction direction : kDirections) {
    LocalHop& hop = options_.hops->get_hop(get_directed_index(hop_index, direction));
    const Duration delay =
        options_.hop_plan->hops[hop_index].parameters.get_direction(direction).get_min_delay();
    hop.timer = &timer_;
    // A downlink hop is due when its next packet can arrive, and an uplink hop at its next event.
    hop.slack = direction == Direction::kDownlink ? std::max(delay + hop.time_offset, 0ns) : hop.time_offset;
    (direction == Direction::kDownlink ? downlink_hops_ : uplink_hops_).push_back(&hop);
  }
}

void SinkClient::schedule_arrival() {
  poll_time_ = context_->time_zero + host_->fetch.arrival_time;
  context_->reactor.schedule_timer(timer_, poll_time_);
}

void SinkClient::apply_fault(TimePoint now, const Fault& fault, bool is_active) {
  state_.apply_fault(fault, is_active);
  if (state_.is_crashed) {
    report_counters(now);
    options_.meter->reset_counters();
    process_.reset();
  }
  if (context_->time_zero != kNoDeadline) schedule_arrival();
}

void SinkClient::report_counters(TimePoint now) {
  if (!process_) return;
  const ConsumerCounters& counters = process_->node.get_counters();
  options_.meter->update_counters(context_->get_time_s(now),
                                  {.verified_bytes = process_->node.get_progress().verified_bytes,
                                   .slices_received = counters.slices_received,
                                   .slices_non_innovative = counters.slices_non_innovative,
                                   .interests_sent = counters.interests_sent,
                                   .interests_retried = counters.interests_retried,
                                   .is_queued = process_->node.get_service().is_waiting()});
}

MutableByteSpan SinkClient::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  send_outgoing_burst();
  outgoing_ = {path, size_bytes, SharedBytes(size_bytes * count)};
  return outgoing_->bytes.get_mutable_bytes();
}

EmulatedLink* SinkClient::find_or_create_link(const NetworkPath& path) {
  const auto entry = std::ranges::find(links_, path, &OpenLink::path);
  if (entry != links_.end()) return entry->link;
  // A referral can name a router to which the client has no link.
  EmulatedLink* link = options_.create_link(host_->link_indices.at(path.socket_index), path.remote);
  if (link == nullptr) return nullptr;
  link->attach_downstream_end(arrivals_, timer_, links_.size());
  links_.push_back({{.remote = path.remote, .socket_index = path.socket_index}, link});
  return link;
}

void SinkClient::send_outgoing_burst() {
  if (!outgoing_) return;
  if (EmulatedLink* link = find_or_create_link(outgoing_->path))
    link->send_uplink(node_time_, outgoing_->bytes, outgoing_->datagram_bytes, outgoing_->path.ecn);
  outgoing_.reset();
}

void SinkClient::handle_timer(TimePoint now) {
  timer_.deadline = TimePoint::min();  // The packets of this call schedule nothing.
  for (LocalHop* hop : downlink_hops_) options_.hops->run_hop(*hop, now + hop->time_offset + 1ns);
  const Duration min_poll_interval = std::min(context_->reactor.get_tick(), lookahead_);
  for (TimePoint time = std::max({now, node_time_ + min_poll_interval, get_next_event_time()});
       time <= now + lookahead_;
       time = std::max(get_next_event_time(), time + context_->reactor.get_tick())) {
    handle_events(time);
  }
  // The client sends nothing before either time.
  for (LocalHop* hop : uplink_hops_)
    options_.hops->run_hop(*hop, std::max(now, node_time_ + min_poll_interval) + 1ns);
  TimePoint wake_time = std::max(get_next_event_time(), node_time_);
  for (const std::vector<LocalHop*>* hops : {&downlink_hops_, &uplink_hops_}) {
    for (const LocalHop* hop : *hops) wake_time = std::min(wake_time, hop->get_deadline());
  }
  timer_.deadline = kNoDeadline;
  context_->reactor.schedule_timer(timer_, wake_time);
}

void SinkClient::handle_events(TimePoint time) {
  const TimePoint last_poll_time = node_time_;
  while (arrivals_.get_front_time() <= time) {
    const LinkPacket packet = arrivals_.pop_packet();
    arrivals_.prefetch_front();
    // The wait that the client has chosen is no lag, unless its last poll should have had the packet.
    const Duration chosen_wait =
        packet.time > last_poll_time ? std::max(input_gate_.get_read_time() - packet.time, 0ns) : 0ns;
    const OpenLink& link = links_[packet.tag];
    if (link.link->accept_downlink_packet(time - chosen_wait, packet))
      receive_datagram(packet.time, link.path.copy_with_ecn(packet.ecn), packet.datagram.get_bytes());
  }
  poll_time_ = kNoDeadline;
  if (is_finished_ || state_.is_crashed || state_.is_paused) return;
  if (!process_) start_process();
  poll_process(time);
}

void SinkClient::receive_datagram(TimePoint arrival_time, const NetworkPath& path, ByteSpan datagram) {
  if (!process_) return;
  if (!state_.is_paused && process_->paused_datagrams.empty()) {
    node_time_ = std::max(node_time_, arrival_time);
    process_->network_stack.handle_datagram(node_time_, path, datagram);
    input_gate_.count_datagram(datagram.size());
  } else if (process_->paused_datagrams.size() < kMaxPausedDatagrams) {
    process_->paused_datagrams.emplace_back(path, Bytes(datagram.begin(), datagram.end()));
  }
}

void SinkClient::start_process() {
  const ContentObject& object = options_.scenario->objects[host_->fetch.object_index];
  FetchOptions options{.faces = make_face_options(Role::kClient),
                       .name = object.name,
                       .trust_store = options_.trust_store,
                       .timeout = options_.scenario->run.unavailable_timeout};
  options.paths = paths_;
  process_ = std::make_unique<Process>(object, *options_.record, options, start_count_++);
}

TimePoint SinkClient::poll_node(TimePoint now) {
  TimePoint deadline = now;
  for (int count = 0; count < kMaxPollsPerTick && deadline <= now && !process_->node.get_result(); ++count) {
    process_->executor.run_tasks(now);
    deadline = process_->network_stack.poll(now, *this);
    if (process_->executor.has_tasks()) deadline = now;
  }
  return deadline;
}

void SinkClient::poll_process(TimePoint now) {
  FetchNode& node = process_->node;
  node_time_ = now;
  for (const auto& [path, datagram] : std::exchange(process_->paused_datagrams, {})) {
    process_->network_stack.handle_datagram(now, path, datagram);
  }
  if (state_.is_cancelled) node.cancel_fetch();
  poll_time_ = poll_node(now);
  input_gate_.handle_poll(now, poll_time_, node.get_max_input_delay());
  if (node.get_manifest()) options_.meter->mark_resolved(context_->get_time_s(now));
  send_outgoing_burst();
  if (const std::optional<Result<>>& result = node.get_result()) finish_fetch(now, *result);
}

void SinkClient::finish_fetch(TimePoint now, const Result<>& result) {
  report_counters(now);
  if (result) {
    if (process_->checker && !process_->checker->is_complete()) options_.record->has_partial_output = true;
    options_.handle_outcome(now, Outcome::kSuccess, {});
  } else {
    const Outcome outcome =
        process_->node.is_cancelled() ? Outcome::kCancelled : classify_error(result.error().code);
    options_.handle_outcome(now, outcome, result.error().message);
  }
  process_.reset();
}

}  // namespace rankcast::testbed
