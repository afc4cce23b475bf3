// rankcast-testbed check
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "apps/rankcast-testbed/commands.hpp"
#include "cli/decimal_option.hpp"
#include "cli/output.hpp"
#include "io/cgroups.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/checker/random_scenarios.hpp"
#include "testbed/network/parallel_loop.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kSeedsPerProgressLine = 500;
constexpr std::array kFaultScenarios{
    std::pair("faults", NetworkKind::kPrivate), std::pair("shared", NetworkKind::kShared),
    std::pair("degraded", NetworkKind::kDegraded), std::pair("udp-blocked", NetworkKind::kUdpBlocked)};

struct CheckArguments {
  uint64_t first_seed = 0;
  size_t seed_count = 100;
  size_t timing_count = 1;
  size_t thread_count = count_usable_cpus();
  std::string selected_scenario;  ///< Empty selects all.
  std::string printed_scenario;
};

struct CheckTotals {
  size_t seed_count = 0;
  size_t failed_seed_count = 0;
  std::map<std::string, uint64_t> counts;
};

/// Names the thread's seed if an assertion fails.
thread_local std::string_view crash_message;

void print_crash_message(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

SeedResult check_scenarios(const CheckArguments& arguments, uint64_t seed, size_t timing_index) {
  const auto is_selected = [&](std::string_view name) {
    return arguments.selected_scenario.empty() || arguments.selected_scenario == name;
  };
  const SimulationOptions options = make_timing_variant(timing_index);
  SeedResult result;
  if (is_selected("loss")) result.violations = check_loss_scenario(seed, options);
  for (const auto& [name, kind] : kFaultScenarios) {
    if (!is_selected(name)) continue;
    const SeedResult scenario_result = check_fault_scenario(seed, kind, options);
    for (const Violation& violation : scenario_result.violations)
      result.violations.push_back({violation.property, fmt::format("in `{}`, {}", name, violation.message)});
    for (const auto& [description, count] : scenario_result.event_counts)
      result.event_counts[description] += count;
  }
  return result;
}

void add_seed_result(std::string_view label, const SeedResult& result, CheckTotals& totals) {
  for (const auto& [description, count] : result.event_counts) totals.counts[description] += count;
  for (const Violation& violation : result.violations) {
    print_line(fmt::format("{}: {}: {}", label, to_string(violation.property), violation.message));
    ++totals.counts[fmt::format("violations: {}", to_string(violation.property))];
  }
  if (!result.violations.empty()) ++totals.failed_seed_count;
  if (++totals.seed_count % kSeedsPerProgressLine == 0) {
    std::cerr << fmt::format("{} seeds checked, {} failed\n", totals.seed_count, totals.failed_seed_count);
  }
}

int check_seeds(const CheckArguments& arguments) {
  // The nodes warn about every injected fault.
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  for (const int signal_number : {SIGABRT, SIGSEGV}) std::signal(signal_number, print_crash_message);

  CheckTotals totals;
  std::mutex totals_mutex;
  std::atomic<size_t> next_index = 0;
  ParallelLoop(arguments.thread_count, arguments.thread_count)
      .run_iterations([&](size_t /*iteration_index*/, size_t /*thread_index*/) {
        for (size_t index = next_index++; index < arguments.seed_count * arguments.timing_count;
             index = next_index++) {
          const uint64_t seed = arguments.first_seed + (index / arguments.timing_count);
          const size_t timing_index = index % arguments.timing_count;
          const std::string label = timing_index == 0 ? fmt::format("seed {}", seed)
                                                      : fmt::format("seed {}, timing {}", seed, timing_index);
          const std::string message = label + " crashed\n";
          crash_message = message;
          const SeedResult result = check_scenarios(arguments, seed, timing_index);
          crash_message = {};
          const std::scoped_lock lock(totals_mutex);
          add_seed_result(label, result, totals);
        }
      });

  std::vector<std::vector<std::string>> rows;
  rows.reserve(totals.counts.size());
  for (const auto& [description, count] : totals.counts) rows.push_back({description, std::to_string(count)});
  print_line(format_table(rows));
  print_line(
      fmt::format("{} of {} seeds passed", totals.seed_count - totals.failed_seed_count, totals.seed_count));
  return totals.failed_seed_count == 0 ? 0 : 1;
}

int print_scenario(std::string_view name, uint64_t seed) {
  if (name.starts_with("loss")) {
    print_line(
        generate_loss_scenario(seed, name == "loss" ? PacketLoss::kUpToTenPercent : PacketLoss::kNone));
  }
  for (const auto& [scenario_name, kind] : kFaultScenarios) {
    if (name == scenario_name) print_line(generate_fault_scenario(seed, kind));
  }
  return 0;
}

}  // namespace

void add_check_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command =
      *app.add_subcommand("check", "Check the promises on random topologies and fault schedules");
  command.add_option("--first-seed", arguments->first_seed, "The first seed")
      ->transform(make_decimal_transform())
      ->type_name("N")
      ->capture_default_str();
  command.add_option("--seeds", arguments->seed_count, "The number of consecutive seeds")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 1'000'000'000))
      ->type_name("N")
      ->capture_default_str();
  command
      .add_option("--timings", arguments->timing_count, "Runs of each seed, with different timer resolutions")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 1000))
      ->type_name("N")
      ->capture_default_str();
  command.add_option("--threads", arguments->thread_count, "Seeds to check at once; default: the core count")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 256))
      ->type_name("N");
  command.add_option("--scenario", arguments->selected_scenario, "Check only this scenario of each seed")
      ->check(CLI::IsMember({"faults", "shared", "degraded", "udp-blocked", "loss"}))
      ->type_name("SCENARIO");
  command.add_option("--print", arguments->printed_scenario, "Only print this scenario of the first seed")
      ->check(CLI::IsMember({"faults", "shared", "degraded", "udp-blocked", "loss", "loss-free"}))
      ->type_name("SCENARIO");
  command.callback([arguments, &exit_code] {
    exit_code = arguments->printed_scenario.empty()
                    ? check_seeds(*arguments)
                    : print_scenario(arguments->printed_scenario, arguments->first_seed);
  });
}

}  // namespace rankcast::testbed
