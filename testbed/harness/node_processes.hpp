// The origin and router processes of one shard, and a thread that reads their metrics.
#pragma once

#include <condition_variable>

#include "testbed/emulator/emulator.hpp"
#include "testbed/harness/node_clock.hpp"
#include "testbed/harness/run_context.hpp"
#include "testbed/workload/corrupting_source.hpp"

namespace rankcast::testbed {

class NodeProcesses {
 public:
  NodeProcesses(const RunContext& context, const Emulator& emulator);

  [[nodiscard]] std::vector<size_t> list_nodes(HostRole role) const;
  void start_node(size_t host_index);
  [[nodiscard]] HostProcess& get_process(size_t host_index) { return nodes_.at(host_index).process; }

  /// Blocks for at most `timeout`.
  [[nodiscard]] Result<MetricList> request_metrics(size_t host_index, Duration timeout) const;

  /// Reads the initial counters. Call it just before time 0. Throws if a clock offset has no effect.
  void prepare_measurement();
  void start_measurement(TimePoint time_zero);

  /// Records the CPU time since prepare_measurement().
  void stop_measurement();
  void apply_fault(size_t host_index, const Fault& fault, bool is_active);

  /// Returns one description per process that has ended by itself since the last call.
  std::vector<std::string> collect_exits();

  /// Reads the counters and PIT sizes for the last time. Returns the nodes and their series.
  RunRecord finish_record();

 private:
  struct NodeProcess {
    NodeProcess(Command command, TimeSeries& series) : process(std::move(command)), meter(record, series) {}

    HostProcess process;
    HostState state;
    std::atomic<bool> is_responsive = false;
    std::shared_ptr<CorruptionControl> corruption;
    std::optional<NodeClock> clock;  ///< Only if the scenario offsets or steps it.
    double initial_cpu_s = 0;
    NodeRecord record;
    NodeMeter meter;
  };

  void add_node(size_t host_index, const std::vector<SocketAddress>& peers);

  /// Returns the PIT size, or nullopt if the node has not answered.
  std::optional<uint64_t> sample_node(NodeProcess& node, double time_s, Duration timeout);
  void sample_periodically(const std::stop_token& stop_token);

  const RunContext* context_;
  TimePoint time_zero_;
  std::mutex meter_mutex_;  ///< Guards the meters, their records and `series_`.
  TimeSeries series_;
  std::map<size_t, NodeProcess> nodes_;
  std::jthread sampling_thread_;
};

/// Crashes, starts, pauses or resumes the process so that it has `state`.
void apply_host_state(HostProcess& process, const HostState& state);

}  // namespace rankcast::testbed
