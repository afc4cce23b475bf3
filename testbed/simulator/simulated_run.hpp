// The whole stack in one call, for tests: scenario text in, evaluated run out.
#pragma once

#include "testbed/report/evaluation.hpp"
#include "testbed/simulator/simulation_options.hpp"

namespace rankcast::testbed {

struct SimulatedRun {
  Scenario scenario;
  RunRecord record;
  Evaluation evaluation;
  std::string summary;  ///< What `simulate` prints.

  /// Returns whether all criteria hold.
  [[nodiscard]] bool has_passed() const { return evaluation.verdict == Verdict::kPassed; }

  /// Returns NaN if the metric has no samples.
  [[nodiscard]] double get_metric(std::string_view name, Statistic statistic = Statistic::kMax) const;
};

/// Throws std::runtime_error if the scenario is invalid.
SimulatedRun simulate_text(std::string_view scenario_text, SimulationOptions options = {});

}  // namespace rankcast::testbed
