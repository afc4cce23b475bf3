// The subcommands of rankcast-testbed. Each one's callback stores the exit code in `exit_code`.
#pragma once

#include <CLI/CLI.hpp>

#include "testbed/report/report.hpp"

namespace rankcast::testbed {

void add_run_command(CLI::App& app, int& exit_code);
void add_simulate_command(CLI::App& app, int& exit_code);
void add_limits_command(CLI::App& app, int& exit_code);
void add_check_command(CLI::App& app, int& exit_code);
void add_merge_command(CLI::App& app, int& exit_code);
void add_link_command(CLI::App& app, int& exit_code);
void add_modified_router_command(CLI::App& app, int& exit_code);

/// The arguments of every subcommand that runs a scenario.
struct ScenarioArguments {
  std::string scenario_path;
  std::optional<uint64_t> seed;
  ReportOptions reports;
};

/// Adds the scenario and its seed.
void add_scenario_input(CLI::App& command, ScenarioArguments& arguments);

/// Adds the input and the report options.
void add_scenario_arguments(CLI::App& command, ScenarioArguments& arguments);
void add_report_options(CLI::App& command, ReportOptions& reports);

/// Returns the value, or prints the error and returns its code.
int convert_to_exit_code(const Result<int>& result);

}  // namespace rankcast::testbed
