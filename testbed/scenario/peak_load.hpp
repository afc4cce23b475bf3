// Estimates the load of the fetches that are active at once, from which `run` sizes its threads and buffers.
#pragma once

#include <map>

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Assumes that each fetch runs at the rate of its links, or at an equal share of a slower shared link.
class PeakLoad {
 public:
  explicit PeakLoad(const Scenario& scenario);

  [[nodiscard]] double estimate_rate_bps(const ScenarioLink& link) const;
  [[nodiscard]] double estimate_rate_bps(const ScenarioHost& client) const;

  /// Adds `load` for the duration of the client's fetch.
  void add_fetch(const ScenarioHost& client, double load);
  [[nodiscard]] double compute_peak() const;

 private:
  const Scenario* scenario_;
  std::vector<double> client_counts_;      ///< By shared link.
  std::map<double, double> load_changes_;  ///< By time in seconds.
};

}  // namespace rankcast::testbed
