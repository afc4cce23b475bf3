// The life cycle of the program on one simulated host.
#pragma once

#include "testbed/record/meters.hpp"
#include "testbed/simulator/simulation_context.hpp"
#include "testbed/tcp_model/tcp_model_node.hpp"

namespace rankcast::testbed {

/// Its methods are called while no node runs.
class SimulatedProcess {
 public:
  SimulatedProcess(SimulationContext& context, size_t host_index)
      : context_(&context), host_index_(host_index) {}
  virtual ~SimulatedProcess() = default;

  /// The scheduled start. On a host that has crashed, it takes effect at restart_process().
  void launch_process();
  void crash_process();
  void restart_process();
  void pause_process();
  void resume_process();

  /// Returns nullptr if the host has no disk.
  virtual SimulatedFileSystem* get_disk() = 0;

  /// Returns the neighbors that a daemon now quarantines, or that a client has ever quarantined.
  [[nodiscard]] virtual std::vector<std::string> list_quarantined_addresses() const = 0;

 protected:
  /// Returns nullptr if the program does not start.
  virtual Node* create_node() = 0;
  virtual void destroy_node() = 0;

  /// Gives `node` modelled TCP. The result is valid until the next call.
  Node* add_tcp_model(Node& node);

  [[nodiscard]] SimulationContext& get_context() const { return *context_; }
  [[nodiscard]] size_t get_host_index() const { return host_index_; }
  [[nodiscard]] HostId get_host_id() const { return to_host_id(host_index_); }
  [[nodiscard]] const ScenarioHost& get_host() const { return context_->scenario->hosts[host_index_]; }
  [[nodiscard]] size_t get_start_count() const { return start_count_; }

 private:
  void start_node();

  SimulationContext* context_;
  size_t host_index_;
  std::unique_ptr<TcpModelNode> tcp_model_node_;
  size_t start_count_ = 0;
  bool is_launched_ = false;
  bool is_crashed_ = false;
  bool is_paused_ = false;
};

/// Returns options whose seed and node ID differ for each host and each start.
FaceTableOptions make_simulated_face_options(const SimulationContext& context, Role role, HostId host,
                                             size_t start_count);

}  // namespace rankcast::testbed
