// rankcast-testbed simulate
#include <sys/resource.h>

#include "apps/rankcast-testbed/commands.hpp"
#include "cli/decimal_option.hpp"
#include "io/system.hpp"
#include "testbed/harness/harness.hpp"
#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {
namespace {

/// With fewer hosts per thread, the threads mostly wait for each other.
constexpr size_t kMinHostsPerThread = 16;

struct SimulateArguments {
  ScenarioArguments scenario;
  std::string payload = "auto";
  std::optional<size_t> thread_count;
  int64_t timer_resolution_us = SimulationOptions{}.timer_resolution / 1us;
  bool batches_input = true;
};

size_t choose_thread_count(const Scenario& scenario) {
  const size_t useful_count =
      std::min({scenario.run.cores, scenario.hosts.size() / kMinHostsPerThread, count_available_cores()});
  return std::max<size_t>(useful_count, 1);
}

Result<RunRecord> simulate_with_progress(const Scenario& scenario, const SimulateArguments& arguments) {
  ProgressPrinter printer;
  SimulationOptions options;
  if (arguments.payload != "auto") {
    options.payload_mode = arguments.payload == "included" ? PayloadMode::kIncluded : PayloadMode::kOmitted;
  }
  options.timer_resolution = arguments.timer_resolution_us * 1us;
  options.batches_input = arguments.batches_input;
  options.thread_count = arguments.thread_count.value_or(choose_thread_count(scenario));
  options.handle_progress = std::bind_front(&ProgressPrinter::print_progress, &printer);
  return simulate_scenario(scenario, std::move(options));
}

std::string describe_peak_memory(const Scenario& scenario) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return fmt::format("The simulator's peak memory was {:.2f} GiB; memory_gib is {}.",
                     static_cast<double>(usage.ru_maxrss) / (1 << 20), scenario.run.memory_gib);
}

Result<int> run_simulate_command(const SimulateArguments& arguments) {
  const TimePoint start_time = get_current_time();
  const Result<Scenario> scenario = load_scenario(arguments.scenario.scenario_path, arguments.scenario.seed);
  RANKCAST_RETURN_IF_ERROR(scenario);
  RANKCAST_RETURN_IF_ERROR(check_report_paths(arguments.scenario.reports));
  Result<RunRecord> record = simulate_with_progress(*scenario, arguments);
  RANKCAST_RETURN_IF_ERROR(record);
  record->wall_time_s = to_seconds(get_current_time() - start_time);
  record->notes.push_back(describe_peak_memory(*scenario));
  return write_reports(*scenario, *record, arguments.scenario.reports);
}

}  // namespace

void add_simulate_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<SimulateArguments>();
  CLI::App& command =
      *app.add_subcommand("simulate", "Run a scenario in virtual time; one seed gives one trace");
  add_scenario_arguments(command, arguments->scenario);
  command
      .add_option("--payload", arguments->payload,
                  "Whether packets carry payload bytes; auto omits them from large runs")
      ->check(CLI::IsMember({"auto", "included", "omitted"}))
      ->type_name("MODE")
      ->capture_default_str();
  command
      .add_option("--threads", arguments->thread_count,
                  "Thread count, which does not change the trace; default: up to run.cores")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 256))
      ->type_name("N");
  command.add_option("--timer-resolution", arguments->timer_resolution_us, "Nodes wake at multiples of this")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 10'000))
      ->type_name("MICROSECONDS")
      ->capture_default_str();
  command.add_flag("--batch-input,!--no-batch-input", arguments->batches_input,
                   "Whether nodes read their packets in batches, as processes do; default: yes");
  command.callback(
      [arguments, &exit_code] { exit_code = convert_to_exit_code(run_simulate_command(*arguments)); });
}

}  // namespace rankcast::testbed
