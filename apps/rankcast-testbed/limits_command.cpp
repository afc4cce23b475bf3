// rankcast-testbed limits
#include "apps/rankcast-testbed/commands.hpp"
#include "cli/output.hpp"
#include "testbed/report/tables.hpp"

namespace rankcast::testbed {
namespace {

/// Returns a record in which every scheduled publish succeeds at its start, and no fetch has ended.
RunRecord make_planned_record(const Scenario& scenario) {
  RunRecord record;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    if (scenario.hosts[index].role == HostRole::kClient) record.clients.push_back({.client_index = index});
  }
  for (size_t index = 0; index < scenario.objects.size(); ++index) {
    const auto& publish = scenario.contents[scenario.objects[index].content_index].timed_publish;
    if (publish && publish->is_success_expected)
      record.publishes.push_back({index, Outcome::kSuccess, {}, to_seconds(publish->start_time)});
  }
  return record;
}

Result<int> print_limits(const ScenarioArguments& arguments) {
  const Result<Scenario> scenario = load_scenario(arguments.scenario_path, arguments.seed);
  RANKCAST_RETURN_IF_ERROR(scenario);
  const RunRecord record = make_planned_record(*scenario);
  const ScheduleLimits limits = compute_schedule_limits(*scenario, record);
  Evaluation evaluation;
  for (const auto& [time_name, finish_name, times_s] :
       {std::tuple("pooled_fair_time_s", "pooled_fair_finish_s", limits.pooled_fair_times_s),
        std::tuple("ordered_time_s", "ordered_finish_s", limits.ordered_times_s)}) {
    std::vector<double> finish_times_s = times_s;
    for (size_t index = 0; index < times_s.size(); ++index)
      finish_times_s[index] +=
          to_seconds(scenario->hosts[record.clients[index].client_index].fetch.arrival_time);
    evaluation.metrics.push_back({time_name, times_s});
    evaluation.metrics.push_back({finish_name, std::move(finish_times_s)});
  }
  for (MetricSamples& metric : evaluation.metrics) std::ranges::sort(metric.sorted_samples);
  print_line(format_table(make_metric_table(evaluation)));
  return 0;
}

}  // namespace

void add_limits_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<ScenarioArguments>();
  CLI::App& command = *app.add_subcommand(
      "limits", "Print the times of the best schedules of a scenario, without running it");
  add_scenario_input(command, *arguments);
  command.callback([arguments, &exit_code] { exit_code = convert_to_exit_code(print_limits(*arguments)); });
}

}  // namespace rankcast::testbed
