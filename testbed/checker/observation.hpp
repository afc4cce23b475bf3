// Simulates a fault scenario and collects what the checks need.
#pragma once

#include <set>

#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"
#include "testbed/simulator/simulation_options.hpp"

namespace rankcast::testbed {

struct Quarantine {
  size_t observer_host_index = 0;
  size_t neighbor_host_index = 0;
  auto operator<=>(const Quarantine&) const = default;
};

struct Observation {
  Scenario scenario;
  RunRecord record;
  std::set<Quarantine> quarantines;
  std::vector<size_t>
      durable_copy_counts;  ///< By object: the origins with correct bytes after a final power loss.
  std::vector<MetricList> final_metrics;  ///< By origin or router, 10 s after the last fetch.

  /// By client that arrives after the faults, for an object that is published during the run: the origins
  /// whose disks lack the object at the first sample after that arrival.
  std::map<size_t, std::vector<size_t>> origins_without_copy;
  uint64_t busy_loop_count = 0;
};

bool has_replication_backlog(const MetricList& metrics);

/// In addition to the scenario's faults, it replays old packets, and power losses tear unsynced writes.
Observation observe_fault_scenario(Scenario scenario, SimulationOptions options);

}  // namespace rankcast::testbed
