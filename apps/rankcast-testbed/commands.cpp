#include "apps/rankcast-testbed/commands.hpp"

#include "cli/decimal_option.hpp"
#include "config/command_error.hpp"

namespace rankcast::testbed {

void add_scenario_input(CLI::App& command, ScenarioArguments& arguments) {
  command.add_option("SCENARIO", arguments.scenario_path, "The scenario file (TOML)")
      ->required()
      ->type_name("FILE");
  command.add_option("--seed", arguments.seed, "Replace the scenario's seed")
      ->transform(make_decimal_transform())
      ->type_name("N");
}

void add_scenario_arguments(CLI::App& command, ScenarioArguments& arguments) {
  add_scenario_input(command, arguments);
  add_report_options(command, arguments.reports);
}

void add_report_options(CLI::App& command, ReportOptions& reports) {
  command.add_option("--report", reports.json_path, "Write a JSON report")->type_name("FILE");
  command.add_option("--html", reports.html_path, "Write a self-contained HTML report")->type_name("FILE");
}

int convert_to_exit_code(const Result<int>& result) { return get_or_throw(result); }

}  // namespace rankcast::testbed
