// Estimates the load of the fetches that are active at once, from which `run` sizes its threads and buffers.
#pragma once

#include <map>

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Returns the sum of the client's nominal downlink rates.
double sum_downlink_rates_bps(const Scenario& scenario, const ScenarioHost& client);

/// Assumes that each fetch runs at the rate of its links.
class PeakLoad {
 public:
  explicit PeakLoad(const Scenario& scenario) : scenario_(&scenario) {}

  /// Adds `load` for the duration of the client's fetch.
  void add_fetch(const ScenarioHost& client, double load);
  [[nodiscard]] double compute_peak() const;

 private:
  const Scenario* scenario_;
  std::map<double, double> load_changes_;  ///< By time in seconds.
};

}  // namespace rankcast::testbed
