#include "testbed/harness/node_processes.hpp"

#include "admin/admin_client.hpp"
#include "io/system.hpp"
#include "testbed/harness/metric_text.hpp"
#include "testbed/harness/node_command.hpp"
#include "testbed/harness/shared_file.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kSampleInterval = from_seconds(kSeriesIntervalS);

/// For the first and the last sample, which determine the totals.
constexpr Duration kLongRequestTimeout = 5s;

bool is_process_fault(FaultAction action) {
  using enum FaultAction;
  return action == kCrash || action == kStart || action == kPowerLoss || action == kPause;
}

bool is_fault_target(const Scenario& scenario, FaultAction action, size_t host_index) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return fault.action == action && std::ranges::count(fault.host_indices, host_index) > 0;
  });
}

}  // namespace

NodeProcesses::NodeProcesses(const RunContext& context, const Emulator& emulator) : context_(&context) {
  const std::vector<ScenarioHost>& hosts = context.get_scenario().hosts;
  for (size_t index = 0; index < hosts.size() && hosts[index].role != HostRole::kClient; ++index) {
    if (emulator.is_local_host(index)) add_node(index, emulator.get_link_addresses(index));
  }
}

std::vector<size_t> NodeProcesses::list_nodes(HostRole role) const {
  std::vector<size_t> host_indices;
  for (const auto& [host_index, node] : nodes_) {
    if (context_->get_scenario().hosts[host_index].role == role) host_indices.push_back(host_index);
  }
  return host_indices;
}

void NodeProcesses::start_node(size_t host_index) {
  apply_fault(host_index, {.action = FaultAction::kStart}, true);
}

Result<MetricList> NodeProcesses::request_metrics(size_t host_index, Duration timeout) const {
  return request_text(context_->get_admin_address(host_index), "/metrics", timeout).map(parse_metric_text);
}

void NodeProcesses::prepare_measurement() {
  for (auto& [host_index, node] : nodes_) {
    sample_node(node, -1, kLongRequestTimeout);
    node.initial_cpu_s = node.process.get_cpu_s();
    if (node.clock && !node.clock->is_in_use()) {
      throw std::runtime_error(
          fmt::format("cannot offset the clock of {}: its program has not loaded the library in LD_PRELOAD",
                      context_->get_scenario().get_host_name(host_index)));
    }
  }
}

void NodeProcesses::start_measurement(TimePoint time_zero) {
  time_zero_ = time_zero;
  sampling_thread_ = std::jthread(std::bind_front(&NodeProcesses::sample_periodically, this));
}

void NodeProcesses::stop_measurement() {
  const std::scoped_lock lock(meter_mutex_);
  for (auto& [host_index, node] : nodes_) node.record.cpu_s = node.process.get_cpu_s() - node.initial_cpu_s;
}

void NodeProcesses::apply_fault(size_t host_index, const Fault& fault, bool is_active) {
  NodeProcess& node = nodes_.at(host_index);
  node.state.apply_fault(fault, is_active);
  if (fault.action == FaultAction::kCorruptPayload)
    node.corruption->probability = node.state.corruption_probability;
  if (node.clock)
    node.clock->set_offset(context_->get_scenario().hosts[host_index].clock_offset + node.state.clock_step);
  if (!is_process_fault(fault.action)) return;
  if (!node.state.is_crashed && !node.process.is_running()) {
    node.process.wait_for_exit();
    if (context_->get_scenario().hosts[host_index].role == HostRole::kRouter)
      std::filesystem::remove_all(context_->get_host_directory(host_index));
    const std::scoped_lock lock(meter_mutex_);
    node.meter.reset_counters();
  }
  apply_host_state(node.process, node.state);
  node.is_responsive = !node.state.is_crashed && !node.state.is_paused;
}

std::vector<std::string> NodeProcesses::collect_exits() {
  std::vector<std::string> descriptions;
  for (auto& [host_index, node] : nodes_) {
    if (const std::optional<int> exit_code = node.process.poll_exit_code()) {
      descriptions.push_back(fmt::format("{} {}", context_->get_scenario().get_host_name(host_index),
                                         node.process.describe_exit(*exit_code)));
    }
  }
  return descriptions;
}

RunRecord NodeProcesses::finish_record() {
  sampling_thread_ = {};
  RunRecord record;
  for (auto& [host_index, node] : nodes_) {
    node.record.residual_pending_entries =
        sample_node(node, to_seconds(get_current_time() - time_zero_), kLongRequestTimeout);
  }
  for (auto& [host_index, node] : nodes_) {
    node.process.kill_process();
    node.record.peak_rss_mib = node.process.get_peak_rss_mib();
    record.nodes.push_back(node.record);
  }
  record.series = series_;
  return record;
}

void NodeProcesses::add_node(size_t host_index, const std::vector<SocketAddress>& peers) {
  const Scenario& scenario = context_->get_scenario();
  Command command = make_node_command(*context_, host_index, peers);
  std::shared_ptr<CorruptionControl> corruption;
  if (is_fault_target(scenario, FaultAction::kCorruptPayload, host_index)) {
    const std::filesystem::path path = context_->get_path(fmt::format("corruption-{}", host_index));
    corruption = map_shared_file<CorruptionControl>(path);
    select_modified_router(command, *context_);
    command.add_option("--corruption-file", path);
  }
  std::optional<NodeClock> clock;
  if (const Duration offset = scenario.hosts[host_index].clock_offset;
      offset != 0s || is_fault_target(scenario, FaultAction::kStepClock, host_index))
    clock.emplace(context_->get_path(fmt::format("clock-{}", host_index)), command).set_offset(offset);
  NodeProcess& node = nodes_.try_emplace(host_index, std::move(command), series_).first->second;
  node.record.node_index = host_index;
  node.corruption = std::move(corruption);
  node.clock = std::move(clock);
}

std::optional<uint64_t> NodeProcesses::sample_node(NodeProcess& node, double time_s, Duration timeout) {
  if (!node.is_responsive) return std::nullopt;
  const Result<MetricList> metrics = request_metrics(node.record.node_index, timeout);
  if (!metrics) return std::nullopt;
  const std::scoped_lock lock(meter_mutex_);
  return node.meter.update_metrics(time_s, *metrics);
}

void NodeProcesses::sample_periodically(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  for (Duration sample_time = kSampleInterval / 2;; sample_time += kSampleInterval) {
    if (time_zero_ + sample_time + kSampleInterval < get_current_time()) continue;
    std::unique_lock lock(meter_mutex_);
    stop_condition.wait_until(lock, stop_token, time_zero_ + sample_time, [] { return false; });
    lock.unlock();
    if (stop_token.stop_requested()) return;
    for (auto& [host_index, node] : nodes_) sample_node(node, to_seconds(sample_time), kSampleInterval);
  }
}

void apply_host_state(HostProcess& process, const HostState& state) {
  if (state.is_crashed) {
    process.kill_process();
    return;
  }
  process.start_process();
  process.send_signal(state.is_paused ? SIGSTOP : SIGCONT);
}

}  // namespace rankcast::testbed
