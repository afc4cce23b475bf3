// The process of an origin or a router.
#pragma once

#include "forwarder/router.hpp"
#include "origin/origin_node.hpp"
#include "testbed/baselines/baseline_router.hpp"
#include "testbed/simulator/simulated_process.hpp"
#include "testbed/workload/corrupting_source.hpp"

namespace rankcast::testbed {

class SimulatedDaemon final : public SimulatedProcess {
 public:
  /// `record.nodes` must have its final size.
  SimulatedDaemon(SimulationContext& context, size_t host_index, RunRecord& record);

  SimulatedFileSystem* get_disk() override { return &disk_; }
  [[nodiscard]] std::vector<std::string> list_quarantined_addresses() const override;

  /// Both results are empty while the process is down.
  [[nodiscard]] MetricList get_metrics() const;
  [[nodiscard]] nlohmann::json get_status() const;

  /// Adds the current metrics to the record, and returns the PIT size.
  uint64_t record_metrics();

  /// The host must be a target of a corrupt_payload fault.
  void set_corruption(double probability, uint64_t seed) {
    corruption_.probability = probability;
    corruption_.next_seed = seed;
  }

  void set_clock_step(Duration clock_step) { clock_step_ = clock_step; }

  /// Returns the host's wall clock minus the virtual time.
  [[nodiscard]] Duration get_clock_offset() const { return get_host().clock_offset + clock_step_; }

 private:
  Node* create_node() override;
  void destroy_node() override;
  Result<Node*> create_origin();
  Result<Node*> create_router();

  RunRecord* record_;
  Duration clock_step_{};
  NodeMeter meter_;
  SimulatedFileSystem disk_;
  CorruptionControl corruption_;
  std::unique_ptr<OriginNode> origin_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<BaselineRouter> baseline_router_;
};

}  // namespace rankcast::testbed
