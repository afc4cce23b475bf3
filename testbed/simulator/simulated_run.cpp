#include "testbed/simulator/simulated_run.hpp"

#include "testbed/report/report.hpp"
#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {

double SimulatedRun::get_metric(std::string_view name, Statistic statistic) const {
  const std::vector<double>& samples = evaluation.get_sorted_samples(name);
  return samples.empty() ? std::numeric_limits<double>::quiet_NaN() : compute_statistic(samples, statistic);
}

SimulatedRun simulate_text(std::string_view scenario_text, SimulationOptions options) {
  Result<Scenario> scenario = parse_scenario(scenario_text);
  if (!scenario) throw std::runtime_error(scenario.error().message);
  Result<RunRecord> record = simulate_scenario(*scenario, std::move(options));
  if (!record) throw std::runtime_error(record.error().message);
  Evaluation evaluation = evaluate_run(*scenario, *record);
  std::string summary = format_summary(*scenario, *record, evaluation);
  return {std::move(*scenario), std::move(*record), std::move(evaluation), std::move(summary)};
}

}  // namespace rankcast::testbed
