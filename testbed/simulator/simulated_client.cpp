#include "testbed/simulator/simulated_client.hpp"

#include <utility>

#include "coding/generation.hpp"
#include "testbed/baselines/per_request_client.hpp"
#include "testbed/baselines/uncoded_client.hpp"
#include "testbed/simulator/packed_tree.hpp"
#include "testbed/workload/client_paths.hpp"
#include "testbed/workload/object_files.hpp"
#include "testbed/workload/tree_sink.hpp"
#include "update/outputs/output.hpp"

namespace rankcast::testbed {

SimulatedClient::SimulatedClient(SimulationContext& context, size_t host_index, ClientRecord& record)
    : SimulatedProcess(context, host_index), record_(&record), meter_(record, series_) {
  meter_.plan_fetch(*context.scenario, host_index);
  if (get_host().fetch.output == OutputKind::kFile && !uses_baseline_client(context.scenario->run.baseline) &&
      context.network_options.payload_mode == PayloadMode::kIncluded) {
    disk_ = std::make_unique<SimulatedFileSystem>();
  }
}

void SimulatedClient::record_quarantines() {
  quarantine_count_ = node_->get_counters().quarantines;
  const std::vector<PathStatistics> paths = node_->get_path_statistics();
  for (PathIndex index = 0; index < paths.size(); ++index) {
    if (node_->describe_path_error(index).find("corrupt") != std::string::npos) {
      quarantined_addresses_.push_back(paths[index].router.to_string());
    }
  }
}

void SimulatedClient::cancel_fetch() {
  if (is_finished()) return;
  if (node_) {
    node_->cancel_fetch();
    get_context().network.wake_node(get_host_id());
  } else {
    meter_.finish_fetch(get_context().get_time_s(), Outcome::kCancelled);
  }
}

void SimulatedClient::start_recovery(size_t interface_index) {
  if (get_context().network.get_time() <= arrival_time_) return;
  if (node_ || baseline_node_) meter_.start_recovery(get_context().get_time_s(), interface_index);
}

void SimulatedClient::record_counters(TimePoint now) {
  if (!node_ && !baseline_node_) return;
  const ConsumerCounters counters = visit_node([](auto& node) { return node.get_counters(); });
  const FetchProgress progress = visit_node([](auto& node) { return node.get_progress(); });
  meter_.update_counters(get_context().get_time_s(now),
                         {.verified_bytes = progress.verified_bytes - progress.resumed_bytes,
                          .slices_received = counters.slices_received,
                          .slices_non_innovative = counters.slices_non_innovative,
                          .interests_sent = counters.interests_sent,
                          .interests_retried = counters.interests_retried,
                          .is_queued = node_ && node_->get_service().is_waiting()});
}

void SimulatedClient::finish_record(TimeSeries& series) {
  crash_process();
  if (!is_finished()) meter_.finish_fetch(get_context().get_time_s(), Outcome::kUnfinished);
  if (disk_ && record_->outcome != Outcome::kSuccess) check_output_file();
  disk_.reset();

  DelayHistogram queue_delays;
  for (const SimulatedLinks::Link& link : get_context().links.list_upstream_links(get_host_index())) {
    queue_delays.add_histogram(
        get_context().network.get_link_model(link.id, Direction::kDownlink).get_queue_delays());
  }
  if (const Duration delay = queue_delays.get_quantile(0.95); delay > 0s)
    record_->queue_delay_p95_ms = 1000 * to_seconds(delay);
  series.add_series(std::exchange(series_, {}));
}

Node* SimulatedClient::create_node() {
  if (is_finished()) return nullptr;
  const SimulationContext& context = get_context();
  Result<std::unique_ptr<FetchOutput>> output = create_output();
  if (!output) {
    meter_.finish_fetch(context.get_time_s(), Outcome::kError, output.error().message);
    return nullptr;
  }
  output_ = std::move(*output);

  FetchOptions options;
  options.faces = make_simulated_face_options(context, Role::kClient, get_host_id(), get_start_count());
  options.name = get_object().name;
  options.trust_store = context.client_trust_store;
  options.timeout = context.scenario->run.unavailable_timeout;
  options.paths = make_client_paths(*context.scenario, get_host(), [&](size_t link_index) {
    return context.network.get_uplink_path(to_link_id(link_index));
  });
  if (context.options.configure_fetch) context.options.configure_fetch(get_host_index(), options);
  if (uses_baseline_client(context.scenario->run.baseline)) {
    baseline_node_ = create_baseline_node(options);
  } else {
    node_ = std::make_unique<FetchNode>(options, *output_);
  }
  network_stack_ = visit_node([this](Node& node) { return add_tcp_model(node); });
  meter_.reset_counters();
  arrival_time_ = context.time_zero + get_host().fetch.arrival_time;
  return this;
}

std::unique_ptr<BaselineClient> SimulatedClient::create_baseline_node(const FetchOptions& options) {
  const Scenario& scenario = *get_context().scenario;
  const auto handle_generation = std::bind_front(&SimulatedClient::check_generation, this);
  if (scenario.run.baseline == Baseline::kUncodedMultipath)
    return std::make_unique<UncodedClient>(options, handle_generation);
  std::vector<double> capacities_bps;
  for (const size_t link_index : get_host().link_indices)
    capacities_bps.push_back(scenario.links[link_index].parameters.downlink.get_capacity_bps(0s));
  return std::make_unique<PerRequestClient>(options, handle_generation, capacities_bps);
}

void SimulatedClient::destroy_node() {
  record_counters(std::max(poll_time_, get_context().network.get_time()));
  node_.reset();
  baseline_node_.reset();
  output_.reset();
}

void SimulatedClient::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const SimulationContext& context = get_context();
  meter_.count_received_packet(context.get_time_s(now), path.socket_index,
                               get_ip_size(context.network_options.payload_mode, datagram));
  network_stack_->handle_datagram(now, path, datagram);
}

TimePoint SimulatedClient::poll(TimePoint now, DatagramSink& sink) {
  if (now < arrival_time_) return arrival_time_;
  sink_ = &sink;
  poll_time_ = now;
  const TimePoint deadline = network_stack_->poll(now, *this);
  if (node_ && !record_->resolved_s && node_->get_manifest())
    meter_.mark_resolved(get_context().get_time_s(now));
  if (node_ && node_->get_counters().quarantines != quarantine_count_) record_quarantines();
  if (!get_result()) return deadline;
  record_result(now);
  destroy_node();
  get_context().network.exit_node(get_host_id());
  return kNoDeadline;
}

MutableByteSpan SimulatedClient::allocate_datagrams(const NetworkPath& path, size_t size_bytes,
                                                    size_t count) {
  for (size_t index = 0; index < count; ++index) {
    meter_.count_sent_packet(get_context().get_time_s(poll_time_), path.socket_index,
                             kIpOverheadBytes + size_bytes);
  }
  return sink_->allocate_datagrams(path, size_bytes, count);
}

const ContentObject& SimulatedClient::get_object() const {
  return get_context().scenario->objects[get_host().fetch.object_index];
}

Result<std::unique_ptr<FetchOutput>> SimulatedClient::create_output() {
  SimulationContext& context = get_context();
  Executor& executor = context.network.get_executor(get_host_id());
  if (disk_) {
    check_output_file();
    if (get_object().is_tree) return open_output(*disk_, executor, kSimulatedOutputPath);
    return open_file_output(*disk_, executor, kSimulatedOutputPath);
  }
  if (get_object().is_tree) {
    std::unique_ptr<FetchOutput> sink = make_tree_sink(get_object(), executor, *record_);
    if (context.network_options.payload_mode == PayloadMode::kIncluded) return sink;
    return restore_payload(std::move(sink), context.packed_trees.at(get_host().fetch.object_index));
  }
  output_checker_.emplace(get_object());
  return std::make_unique<CallbackOutput>(std::bind_front(&SimulatedClient::check_generation, this));
}

void SimulatedClient::check_generation(GenerationIndex index, const Generation& generation) {
  const bool is_correct = get_context().network_options.payload_mode == PayloadMode::kIncluded
                              ? output_checker_->check_generation(index, generation.get_bytes())
                              : output_checker_->check_generation_size(index, generation.get_size());
  if (!is_correct) record_->has_corrupt_output = true;
}

bool SimulatedClient::check_output_file() {
  const OutputComparison comparison =
      compare_output(*disk_, kSimulatedOutputPath, get_object()).value_or(OutputComparison::kMissing);
  if (comparison == OutputComparison::kPartial) record_->has_partial_output = true;
  if (comparison == OutputComparison::kCorrupt) record_->has_corrupt_output = true;
  return comparison != OutputComparison::kMissing;
}

void SimulatedClient::record_result(TimePoint now) {
  const double time_s = get_context().get_time_s(now);
  if (const Result<>& result = *get_result(); !result) {
    meter_.finish_fetch(
        time_s, node_ && node_->is_cancelled() ? Outcome::kCancelled : classify_error(result.error().code),
        result.error().message);
    return;
  }
  const bool is_complete = disk_ ? check_output_file() : !output_checker_ || output_checker_->is_complete();
  if (!is_complete && !record_->has_corrupt_output) record_->has_partial_output = true;
  meter_.finish_fetch(time_s, Outcome::kSuccess);
}

}  // namespace rankcast::testbed
