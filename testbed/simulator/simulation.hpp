// Runs a scenario in virtual time, with the product's origin, router, publisher and client code.
#pragma once

#include <deque>

#include "testbed/faults/fault_state.hpp"
#include "testbed/simulator/simulated_client.hpp"
#include "testbed/simulator/simulated_daemon.hpp"
#include "testbed/simulator/simulated_publisher.hpp"

namespace rankcast::testbed {

class Simulation {
 public:
  /// `scenario` must outlive the simulation.
  explicit Simulation(const Scenario& scenario, SimulationOptions options = {});
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;

  /// Stores the initial content, starts the daemons, warms caches, and runs until routing is stable, which is
  /// time 0.
  Result<> run_setup();

  /// Runs until 10 s after the last fetch or publish has ended, or after timeout_s. Before that, a test may
  /// advance the network itself.
  const RunRecord& run_to_end();

  [[nodiscard]] Network& get_network() { return context_.network; }

  // The argument is an index in Scenario::hosts.
  [[nodiscard]] SimulatedProcess& get_process(size_t host_index);
  [[nodiscard]] SimulatedDaemon& get_daemon(size_t host_index) { return daemons_.at(host_index); }
  [[nodiscard]] SimulatedClient& get_client(size_t host_index) {
    return clients_.at(host_index - daemons_.size());
  }

 private:
  void wait_for_routing();
  Result<> warm_caches();
  void set_backbone_rate_factor(double rate_factor);
  void schedule_workload();
  void schedule_faults(const std::vector<FaultEvent>& events);
  void apply_fault(const FaultEvent& event);
  void start_recoveries();
  void apply_host_fault(const Fault& fault, size_t host_index, bool is_active);
  void record_samples();

  /// Returns the IP bytes that the origins have sent since the last call.
  uint64_t take_origin_bytes();
  void collect_finished_publishes();
  bool is_workload_finished();

  /// Replaces each node's byte counts by the links' totals minus those counts.
  void update_link_totals();
  void finish_record();

  SimulationContext context_;
  FaultState fault_state_;
  RunRecord record_;
  RunProgress finished_progress_;  ///< Of the clients whose records are complete.
  std::deque<SimulatedDaemon> daemons_;
  std::deque<SimulatedClient> clients_;
  std::deque<SimulatedPublisher> publishers_;
  std::vector<SimulatedClient*> active_clients_;
  std::vector<SimulatedPublisher*> active_publishers_;
  std::vector<size_t> published_counts_;  ///< By content.
  size_t finished_publish_count_ = 0;
  size_t first_unfinished_client_index_ = 0;
  uint64_t origin_bytes_ = 0;
  bool has_ended_ = false;
};

/// Runs the whole scenario.
Result<RunRecord> simulate_scenario(const Scenario& scenario, SimulationOptions options = {});

}  // namespace rankcast::testbed
