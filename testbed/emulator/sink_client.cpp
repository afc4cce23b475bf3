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
    const NetworkPath path{.remote = get_gateway_address(
                               options_.get_node_address(scenario.links[link_index].upstream_host_index)),
                           .socket_index = static_cast<uint16_t>(get_interface_index(scenario, link_index))};
    links_.push_back(std::make_unique<EmulatedLink>(
        context, scenario.links[link_index], options_.get_port_factory(link_index), timer_,
        [this, path](TimePoint arrival_time, ByteSpan datagram, EcnCodepoint ecn) {
          receive_datagram(arrival_time, path.copy_with_ecn(ecn), datagram);
        }));
    lookahead_ = std::min(lookahead_, scenario.links[link_index].parameters.downlink.get_min_delay() / 2);
    path_links_[path] = links_.back().get();
    return path;
  });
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
  outgoing_.path = path;
  outgoing_.datagram_bytes = size_bytes;
  outgoing_.bytes.resize(size_bytes * count);
  return outgoing_.bytes;
}

void SinkClient::send_outgoing_burst() {
  // A referral can name a router to which the client has no link.
  if (const auto link = path_links_.find(outgoing_.path);
      link != path_links_.end() && !outgoing_.bytes.empty()) {
    if (std::ranges::count(open_links_, link->second) == 0) open_links_.push_back(link->second);
    link->second->open_link();
    for (size_t offset = 0; offset < outgoing_.bytes.size(); offset += outgoing_.datagram_bytes) {
      link->second->send_uplink(node_time_,
                                ByteSpan(outgoing_.bytes).subspan(offset, outgoing_.datagram_bytes),
                                outgoing_.path.ecn);
    }
  }
  outgoing_.bytes.clear();
}

void SinkClient::handle_timer(TimePoint now) {
  if (get_next_event_time() <= now) {
    for (TimePoint time = std::max(now, node_time_); time <= now + lookahead_;
         time = std::max(get_next_event_time(), time + context_->reactor.get_tick())) {
      handle_events(time);
    }
  }
  TimePoint wake_time = get_next_event_time();
  for (EmulatedLink* link : open_links_) {
    link->deliver_uplink(now);
    wake_time = std::min(wake_time, link->get_next_uplink_time());
  }
  context_->reactor.schedule_timer(timer_, wake_time);
}

EmulatedLink* SinkClient::find_next_link() const {
  const auto link = std::ranges::min_element(open_links_, {}, &EmulatedLink::get_next_downlink_time);
  return link == open_links_.end() || (*link)->get_next_downlink_time() == kNoDeadline ? nullptr : *link;
}

TimePoint SinkClient::get_next_event_time() const {
  const EmulatedLink* link = find_next_link();
  return link == nullptr
             ? poll_time_
             : std::min(poll_time_, std::max(link->get_next_downlink_time(), input_gate_.get_read_time()));
}

void SinkClient::handle_events(TimePoint time) {
  const TimePoint last_poll_time = node_time_;
  for (EmulatedLink* link = find_next_link(); link != nullptr && link->get_next_downlink_time() <= time;
       link = find_next_link()) {
    // The wait that the client has chosen is no lag, unless its last poll should have had the packet.
    const TimePoint arrival_time = link->get_next_downlink_time();
    const Duration chosen_wait =
        arrival_time > last_poll_time ? std::max(input_gate_.get_read_time() - arrival_time, 0ns) : 0ns;
    link->deliver_downlink(time - chosen_wait, arrival_time);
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
