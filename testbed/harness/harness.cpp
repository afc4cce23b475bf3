#include "testbed/harness/harness.hpp"

#include <sched.h>

#include <iostream>

#include "content/trust_store.hpp"
#include "io/system.hpp"
#include "testbed/harness/cache_warming.hpp"
#include "testbed/harness/cpu_sampler.hpp"
#include "testbed/harness/disk_faults.hpp"
#include "testbed/harness/file_clients.hpp"
#include "testbed/harness/load_summary.hpp"
#include "testbed/harness/node_processes.hpp"
#include "testbed/harness/publications.hpp"
#include "testbed/harness/readiness.hpp"
#include "testbed/report/evaluation.hpp"
#include "testbed/report/progress_printer.hpp"
#include "testbed/scenario/hop_planning.hpp"

namespace rankcast::testbed {
namespace {

/// The precision of arrivals and faults that involve a process.
constexpr Duration kPollInterval = 2ms;
constexpr Duration kIdlePollInterval = 20ms;
constexpr Duration kReadinessPollInterval = 10ms;
constexpr Duration kResidualDelay = 10s;

/// All shards start their routers this long before time 0, which makes the convergence time comparable.
constexpr Duration kRouterLeadTime = 5s;

/// A link has up to two UDP sockets, and as many TCP sockets and epoll descriptors.
constexpr size_t kDescriptorsPerLink = 6;
constexpr size_t kOtherDescriptorCount = 1024;

double get_process_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

EmulatorOptions make_emulator_options(const RunContext& context) {
  const RunOptions& options = context.get_options();
  auto trust_store = std::make_shared<TrustStore>();
  trust_store->add_key(derive_public_key(context.get_keys().trusted_key));
  TunnelOptions tunnel;
  if (const std::optional<ShardOptions>& shard = options.shard) {
    const Digest digest = compute_hmac(
        context.get_keys().network_key.bytes,
        as_byte_span(fmt::format("testbed run {}", shard->start_time.time_since_epoch().count())));
    tunnel = {.shard_addresses = shard->addresses,
              .shard_index = shard->index,
              .run_id = load_big_endian(digest.data(), sizeof(uint64_t)),
              .mtu_bytes = shard->mtu_bytes};
  }
  HopPlan hop_plan = plan_hops(context.get_scenario());
  Placement placement = place_hosts(context.get_scenario(), hop_plan,
                                    std::max<size_t>(tunnel.shard_addresses.size(), 1), options.thread_count);
  return {.scenario = &context.get_scenario(),
          .thread_count = options.thread_count,
          .has_realtime_priority = options.has_realtime_priority,
          .hop_plan = std::move(hop_plan),
          .placement = std::move(placement),
          .tunnel = tunnel,
          .get_node_address = std::bind_front(&RunContext::get_node_address, &context),
          .trust_store = trust_store};
}

class Harness {
 public:
  Harness(const Scenario& scenario, const RunOptions& options)
      : scenario_(&scenario),
        context_(scenario, options),
        emulator_(make_emulator_options(context_)),
        nodes_(context_, emulator_),
        file_clients_(context_, emulator_),
        publications_(context_, emulator_),
        faults_(scenario) {
    for (size_t index = faults_.get_node_count(); index < scenario.hosts.size(); ++index) {
      if (emulator_.is_local_host(index)) arrival_times_.push_back(scenario.hosts[index].fetch.arrival_time);
    }
    std::ranges::sort(arrival_times_);
    add_events(list_fault_events(scenario));
  }

  RunRecord execute_run() && {
    set_up();
    const double initial_cpu_s = get_process_cpu_s();
    std::vector<CpuTimes> cpu_times = run_timeline();
    emulator_.stop_measurement();
    nodes_.stop_measurement();
    const double cpu_s = get_process_cpu_s() - initial_cpu_s;
    double steal_s = 0;
    for (const CpuTimes& times : cpu_times) steal_s += times[static_cast<size_t>(CpuState::kSteal)];
    collect_records();
    if (steal_s > 0 && !list_invalid_reasons(record_.emulators.front()).empty())
      record_.notes.push_back(
          fmt::format("The hypervisor withheld {:.1f} CPU s (steal time), which causes lag.", steal_s));
    record_.emulators.front().cpu_s = cpu_s;
    record_.emulators.front().steal_s = steal_s;
    record_.emulators.front().core_count = count_available_cores();
    record_.emulators.front().convergence_s = convergence_s_;
    record_.emulators.front().cpu_times = std::move(cpu_times);
    return std::move(record_);
  }

 private:
  void set_up() {
    const std::optional<ShardOptions>& shard = context_.get_options().shard;
    const TimePoint deadline =
        get_current_time() +
        (shard ? shard->start_time - std::chrono::system_clock::now() : scenario_->run.setup_timeout);
    const std::vector<GaugeMinimums> conditions = compute_readiness_conditions(*scenario_);
    std::cerr << "setup: storing the content on the origins\n";
    if (const Result<> result = set_up_origins(conditions, deadline); !result) {
      throw std::runtime_error(fmt::format("setup did not finish {}: {}",
                                           shard ? "by --start-time" : "within setup_timeout_s",
                                           result.error().message));
    }
    // The routers start last, so that no replication between origins can fill their caches.
    const std::set<size_t> warm_indices = scenario_->list_warm_routers();
    if (!warm_indices.empty()) warm_caches(warm_indices, deadline - (shard ? kRouterLeadTime : 0s));
    // Reserving a cache can take longer than kRouterLeadTime.
    const bool starts_routers_early = context_.get_options().reserves_caches && warm_indices.empty();
    if (shard && !starts_routers_early) wait_until(deadline - kRouterLeadTime);
    if (!warm_indices.empty()) finish_warming(warm_indices);
    std::cerr << fmt::format("setup: starting the routers, {:.1f} s before the deadline\n",
                             to_seconds(deadline - get_current_time()));
    set_up_routers(conditions, deadline);
    nodes_.prepare_measurement();
    if (shard) wait_until(deadline);
    time_zero_ = shard ? deadline : get_current_time();
    apply_due_events(0s);
    emulator_.start_measurement(time_zero_);
    nodes_.start_measurement(time_zero_);
  }

  Result<> set_up_origins(const std::vector<GaugeMinimums>& conditions, TimePoint deadline) {
    publications_.prepare_contents();
    if (get_current_time() > deadline)
      return make_error(ErrorCode::kOther, "the time passed before the origins could start");
    for (const size_t host_index : nodes_.list_nodes(HostRole::kOrigin)) nodes_.start_node(host_index);
    RANKCAST_RETURN_IF_ERROR(
        wait_for_nodes(HostRole::kOrigin, std::vector<GaugeMinimums>(conditions.size()), deadline));
    while (!publications_.is_finished(kSetupTime)) {
      if (get_current_time() > deadline) return make_error(ErrorCode::kOther, "a publish is still running");
      publications_.poll_publishes(kSetupTime);
      wait_for_events(kPollInterval);
    }
    return wait_for_nodes(HostRole::kOrigin, conditions, deadline);
  }

  void warm_caches(std::set<size_t> host_indices, TimePoint deadline) {
    std::cerr << "setup: warming the caches\n";
    emulator_.set_backbone_rate_factor(kUnlimitedRate);
    for (const size_t host_index : nodes_.list_nodes(HostRole::kRouter)) nodes_.start_node(host_index);
    std::erase_if(host_indices, [&](size_t index) { return !emulator_.is_local_host(index); });
    load_warm_contents(context_, host_indices, deadline, [this] { wait_for_events(0s); });
  }

  /// Ends the other routers, so that they lose what they have cached in transit.
  void finish_warming(const std::set<size_t>& warm_indices) {
    emulator_.set_backbone_rate_factor(1);
    for (const size_t host_index : nodes_.list_nodes(HostRole::kRouter)) {
      if (!warm_indices.contains(host_index)) nodes_.get_process(host_index).kill_process();
    }
  }

  void set_up_routers(const std::vector<GaugeMinimums>& conditions, TimePoint deadline) {
    for (const size_t host_index : nodes_.list_nodes(HostRole::kRouter)) nodes_.start_node(host_index);
    const TimePoint start_time = get_current_time();
    if (const Result<> result = wait_for_nodes(HostRole::kRouter, conditions, deadline)) {
      convergence_s_ = to_seconds(get_current_time() - start_time);
    } else {
      record_.notes.push_back(
          fmt::format("Routing had not converged at time 0: {}.", result.error().message));
    }
  }

  Result<> wait_for_nodes(HostRole role, const std::vector<GaugeMinimums>& conditions, TimePoint deadline) {
    for (const size_t host_index : nodes_.list_nodes(role)) {
      const auto check_node = [&] {
        return nodes_.request_metrics(host_index, 1s).and_then([&](const MetricList& metrics) {
          return check_gauges(metrics, conditions[host_index]);
        });
      };
      for (Result<> result = check_node(); !result; result = check_node()) {
        if (get_current_time() > deadline)
          return make_error(ErrorCode::kOther, "{}: {}", scenario_->get_host_name(host_index),
                            result.error().message);
        wait_for_events(kReadinessPollInterval);
        if (!record_.unscheduled_exits.empty())
          throw std::runtime_error("setup failed: " + record_.unscheduled_exits.front());
      }
    }
    return {};
  }

  void wait_for_events(Duration timeout) {
    emulator_.check_threads();
    // The sender of SIGTERM can have ended the nodes too.
    if (!context_.wait_for_signal(timeout) || context_.is_terminated()) return;
    std::ranges::copy(nodes_.collect_exits(), std::back_inserter(record_.unscheduled_exits));
    std::ranges::copy(file_clients_.collect_exits(), std::back_inserter(record_.unscheduled_exits));
  }

  void wait_until(TimePoint end_time) {
    while (get_current_time() < end_time) wait_for_events(kPollInterval);
  }

  bool finish_shard() {
    return emulator_.get_finished_count() == arrival_times_.size() &&
           publications_.is_finished(Duration::max()) && emulator_.finish_shard();
  }

  [[nodiscard]] Duration choose_poll_interval(Duration time) const {
    const bool is_event_near = !events_.empty() && events_.begin()->first < time + (2 * kIdlePollInterval);
    const bool has_processes = file_clients_.has_clients() || !publications_.is_finished(Duration::max());
    return is_event_near || has_processes ? kPollInterval : kIdlePollInterval;
  }

  std::vector<CpuTimes> run_timeline() {
    CpuSampler cpu_sampler;
    LoadSummary load_summary;
    ProgressPrinter printer([&] {
      const size_t failed_count = emulator_.get_failed_count();
      return (failed_count > 0 ? fmt::format(", {} failed", failed_count) : "") +
             load_summary.describe_interval(emulator_.sum_recent_counters(), cpu_sampler.get_samples());
    });
    context_.defer_termination();
    for (Duration time{}; time < scenario_->run.timeout && !context_.is_terminated() && !finish_shard();
         time = get_current_time() - time_zero_) {
      apply_due_events(time);
      for (const size_t content_index : publications_.poll_publishes(time))
        add_events(list_fault_events(*scenario_, content_index, time));
      apply_due_events(time);
      file_clients_.poll_clients(time);
      const size_t finished_count = emulator_.get_finished_count();
      const auto arrived_count = static_cast<size_t>(
          std::ranges::upper_bound(arrival_times_, get_current_time() - time_zero_) - arrival_times_.begin());
      printer.print_progress({to_seconds(time), arrival_times_.size(), arrived_count - finished_count,
                              finished_count, emulator_.get_received_bytes()});
      cpu_sampler.poll_sampler(time);
      wait_for_events(choose_poll_interval(time));
    }
    if (context_.is_terminated()) record_.notes.emplace_back("SIGTERM ended the run before its last fetch.");
    return cpu_sampler.finish_samples();
  }

  void add_events(const std::vector<FaultEvent>& events) {
    for (const FaultEvent& event : events) events_.emplace(event.time, event);
  }

  void apply_due_events(Duration time) {
    while (!events_.empty() && events_.begin()->first <= time) {
      const FaultEvent event = events_.extract(events_.begin()).mapped();
      const Fault& fault = scenario_->faults[event.fault_index];
      faults_.apply_event(event);
      emulator_.apply_event(
          event, faults_,
          events_.contains(event.time) ? std::vector<size_t>() : faults_.take_restored_links());
      std::vector<size_t> targets = fault.host_indices;
      std::erase_if(targets, [&](size_t host_index) { return find_process(host_index) == nullptr; });
      for (const size_t host_index : targets) {
        if (host_index < faults_.get_node_count()) nodes_.apply_fault(host_index, fault, !event.is_revert);
        file_clients_.apply_fault(host_index, fault, !event.is_revert);
      }
      if (!event.is_revert) apply_disk_fault(fault, targets);
    }
  }

  HostProcess* find_process(size_t host_index) {
    if (!emulator_.is_local_host(host_index)) return nullptr;
    return host_index < faults_.get_node_count() ? &nodes_.get_process(host_index)
                                                 : file_clients_.find_process(host_index);
  }

  void apply_disk_fault(const Fault& fault, const std::vector<size_t>& targets) {
    for (const size_t host_index : targets) {
      if (fault.action == FaultAction::kCorruptStorage) {
        corrupt_files(publications_.list_payload_paths(host_index, fault.content_index), fault.byte_count,
                      fault.seed + host_index);
      } else if (fault.action == FaultAction::kPowerLoss) {
        find_process(host_index)->wait_for_exit();
        const std::optional<uint64_t> byte_count =
            discard_unsynced_writes(context_.get_host_directory(host_index));
        discarded_byte_counts_.push_back(byte_count);
      }
    }
  }

  void add_power_loss_note() {
    if (discarded_byte_counts_.empty()) return;
    uint64_t total_bytes = 0;
    for (const std::optional<uint64_t>& byte_count : discarded_byte_counts_) {
      if (!byte_count) {
        record_.notes.emplace_back(
            "power_loss acted as a crash: the file system of the work directory does not report unsynced "
            "data. Use ext4, XFS or Btrfs.");
        return;
      }
      total_bytes += *byte_count;
    }
    record_.notes.push_back(
        fmt::format("power_loss discarded {} bytes of new file data that had not reached the disk. It keeps "
                    "unsynced overwrites and directory changes, which only `simulate` discards.",
                    total_bytes));
  }

  /// The fault schedule continues, so that a router that is paused at the end of the last fetch is counted.
  void wait_for_drain() {
    const TimePoint end_time = get_current_time() + kResidualDelay + (context_.get_options().shard ? 1s : 0s);
    while (get_current_time() < end_time) {
      apply_due_events(get_current_time() - time_zero_);
      wait_for_events(kPollInterval);
    }
  }

  void collect_records() {
    const bool needs_residual =
        !context_.is_terminated() &&
        std::ranges::count(scenario_->criteria, "residual_pending_entry_count", &Criterion::metric) > 0;
    file_clients_.stop_clients();
    if (needs_residual) wait_for_drain();
    wait_for_events(0s);
    RunRecord node_record = nodes_.finish_record();
    for (NodeRecord& node : node_record.nodes) {
      if (!needs_residual) node.residual_pending_entries.reset();
    }
    merge_record(record_, node_record);
    merge_record(record_, emulator_.finish_record());
    merge_record(record_, publications_.get_record());
    file_clients_.finish_records(record_.clients);
    for (const ClientRecord& client : record_.clients) record_.end_s = std::max(record_.end_s, client.end_s);
    for (const PublishRecord& publish : record_.publishes)
      record_.end_s = std::max(record_.end_s, publish.end_s);
    add_power_loss_note();
    if (context_.get_scenario().has_blocked_udp()) record_.notes.emplace_back(kTcpModelNote);
  }

  const Scenario* scenario_;
  RunContext context_;
  Emulator emulator_;
  NodeProcesses nodes_;
  FileClients file_clients_;
  Publications publications_;
  FaultState faults_;
  std::multimap<Duration, FaultEvent> events_;
  std::vector<Duration> arrival_times_;  ///< Of the local clients, sorted.
  TimePoint time_zero_;
  std::optional<double> convergence_s_;
  std::vector<std::optional<uint64_t>> discarded_byte_counts_;  ///< One per target of a power_loss.
  RunRecord record_;
};

}  // namespace

size_t count_available_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return static_cast<size_t>(std::max(CPU_COUNT(&cores), 1));
}

Result<> check_run_options(const Scenario& scenario, const RunOptions& options) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  if (scenario.run.baseline != Baseline::kNone && scenario.run.baseline != Baseline::kFullRankOnly) {
    return make_error(
        kCode,
        "run.baseline: `run` supports only \"full_rank_only\"; use `simulate` for the other baselines");
  }
  if (::access(options.rankcast_path.c_str(), X_OK) != 0) {
    return make_error(kCode, "cannot execute {}: {}; name the program with --rankcast",
                      options.rankcast_path.string(), describe_errno());
  }
  if (scenario.count_links() >= kFirstTcpFlowId / 2) {
    return make_error(kCode, "`run` supports {} pairs of an interface and a router, but the scenario has {}",
                      (kFirstTcpFlowId / 2) - 1, scenario.count_links());
  }
  if (!options.shard) return {};
  if (options.shard->index >= options.shard->addresses.size()) {
    return make_error(kCode, "--shard-index is {}, but --hosts lists {} hosts", options.shard->index,
                      options.shard->addresses.size());
  }
  if (options.shard->start_time <= std::chrono::system_clock::now()) {
    return make_error(kCode, "--start-time {} is in the past",
                      options.shard->start_time.time_since_epoch().count());
  }
  for (const SocketAddress& address : options.shard->addresses) {
    if (address.port > 0 && address.port + options.thread_count - 1 <= UINT16_MAX) continue;
    return make_error(kCode, "--hosts: {} must start a range of {} ports (--threads)", address.to_string(),
                      options.thread_count);
  }
  for (const ScenarioLink& link : scenario.links) {
    const ScenarioHost& client = scenario.hosts[link.downstream_host_index];
    if (!link.service_area_index || client.fetch.output != OutputKind::kFile) continue;
    return make_error(kCode,
                      R"(client group "{}": discovery with output = "file" is not supported with --hosts)",
                      scenario.groups[client.group_index].name);
  }
  for (const Fault& fault : scenario.faults) {
    if (!fault.after_publish_content_index) continue;
    return make_error(kCode, "after_publish = \"{}\" is not supported with --hosts; use at_s",
                      scenario.contents[*fault.after_publish_content_index].name);
  }
  return {};
}

RunRecord run_scenario(const Scenario& scenario, const RunOptions& options) {
  const TimePoint start_time = get_current_time();
  std::signal(SIGPIPE, SIG_IGN);  // A node can end during a request for its metrics.
  reserve_descriptors((kDescriptorsPerLink * scenario.links.size()) + kOtherDescriptorCount);
  RunRecord record = Harness(scenario, options).execute_run();
  record.seed = scenario.seed;
  record.wall_time_s = to_seconds(get_current_time() - start_time);
  return record;
}

}  // namespace rankcast::testbed
