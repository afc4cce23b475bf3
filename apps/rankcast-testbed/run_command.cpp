// rankcast-testbed run
#include "apps/rankcast-testbed/commands.hpp"
#include "cli/decimal_option.hpp"
#include "cli/output.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "runtime/address_resolution.hpp"
#include "testbed/harness/harness.hpp"
#include "testbed/harness/run_context.hpp"
#include "testbed/harness/shard_files.hpp"
#include "testbed/harness/thread_counts.hpp"

namespace rankcast::testbed {
namespace {

/// All shards need the same thread count, so the default cannot depend on the machine.
constexpr size_t kDefaultShardThreadCount = 8;
constexpr int kSignalExitCodeBase = 128;

struct RunArguments {
  ScenarioArguments scenario;
  RunOptions options;
  std::optional<size_t> thread_count;
  std::string host_list_path;
  ShardOptions shard;
  int64_t start_time = 0;
};

Result<ShardOptions> make_shard_options(const RunArguments& arguments) {
  const auto hosts = read_text_file(arguments.host_list_path).and_then(parse_host_list);
  if (!hosts)
    return make_error(ErrorCode::kInvalidArgument, "--hosts {}: {}", arguments.host_list_path,
                      hosts.error().message);
  ShardOptions shard = arguments.shard;
  shard.start_time += std::chrono::seconds(arguments.start_time);
  for (const std::string& host : *hosts) {
    const Result<SocketAddress> address = resolve_address(host);
    if (!address)
      return make_error(ErrorCode::kInvalidArgument, "--hosts {}: {}", arguments.host_list_path,
                        address.error().message);
    shard.addresses.push_back(*address);
  }
  return shard;
}

Result<RunOptions> make_run_options(const RunArguments& arguments, const Scenario& scenario) {
  RunOptions options = arguments.options;
  options.testbed_path = get_program_path();
  if (options.rankcast_path.empty()) options.rankcast_path = options.testbed_path.parent_path() / "rankcast";
  options.thread_count =
      arguments.thread_count.value_or(choose_emulator_thread_count(scenario, count_available_cores()));
  if (!arguments.host_list_path.empty()) {
    Result<ShardOptions> shard = make_shard_options(arguments);
    RANKCAST_RETURN_IF_ERROR(shard);
    options.shard = std::move(*shard);
    options.thread_count = arguments.thread_count.value_or(kDefaultShardThreadCount);
  }
  RANKCAST_RETURN_IF_ERROR(check_run_options(scenario, options));
  return options;
}

Result<int> write_shard_report(const ShardReport& report, const std::filesystem::path& path) {
  RANKCAST_RETURN_IF_ERROR(write_text_file(path, format_shard_report(report)));
  const EmulatorRecord& emulator = report.record.emulators.front();
  print_line(fmt::format(
      "shard {}: {} of {} fetches succeeded; p99 lag {:.1f} ms; {} of {} packets dropped unintentionally",
      report.shard_index,
      std::ranges::count(report.record.clients, Outcome::kSuccess, &ClientRecord::outcome),
      report.record.clients.size(), emulator.get_lag_p99_ms(), emulator.unintended_drop_count,
      emulator.packet_count));
  return 0;
}

Result<int> run_on_processes(const RunArguments& arguments) {
  const Result<std::string> text = read_text_file(arguments.scenario.scenario_path);
  if (!text) return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  const Result<Scenario> scenario =
      parse_scenario(*text, arguments.scenario.scenario_path, arguments.scenario.seed);
  RANKCAST_RETURN_IF_ERROR(scenario);
  log_warnings(*scenario, arguments.scenario.scenario_path);
  RANKCAST_RETURN_IF_ERROR(check_report_paths(arguments.scenario.reports));
  const Result<RunOptions> options = make_run_options(arguments, *scenario);
  RANKCAST_RETURN_IF_ERROR(options);
  try {
    RunRecord record = run_scenario(*scenario, *options);
    const std::optional<ShardOptions>& shard = options->shard;
    if (!shard) return write_reports(*scenario, record, arguments.scenario.reports);
    return write_shard_report({{*text, scenario->seed, arguments.start_time, shard->addresses.size()},
                               shard->index,
                               std::move(record)},
                              arguments.scenario.reports.json_path);
  } catch (const InterruptedError& error) {
    std::cerr << "error: " << error.what() << '\n';
    return kSignalExitCodeBase + error.get_signal_number();
  }
}

void add_shard_options(CLI::App& command, RunArguments& arguments) {
  command.option_defaults()->group("One shard of a run on several machines");
  CLI::Option* hosts = command
                           .add_option("--hosts", arguments.host_list_path,
                                       "One HOST:PORT per shard; a shard uses one UDP port per thread")
                           ->type_name("FILE")
                           ->needs("--report")
                           ->excludes("--html");
  for (CLI::Option* option :
       {command.add_option("--shard-index", arguments.shard.index, "This machine's index in the host list")
            ->transform(make_decimal_transform())
            ->check(CLI::Range(0, UINT16_MAX))
            ->type_name("N"),
        command.add_option("--start-time", arguments.start_time, "Time 0, after the setup of every shard")
            ->transform(make_decimal_transform())
            ->check(CLI::Range(int64_t{0}, int64_t{UINT32_MAX}).description(""))
            ->type_name("UNIX_SECONDS"),
        command
            .add_option("--keys", arguments.shard.key_directory,
                        "Test keys from `rankcast keygen`, the same for all shards")
            ->check(CLI::ExistingDirectory.description(""))
            ->type_name("DIRECTORY")}) {
    hosts->needs(option->needs(hosts));
  }
  command.add_option("--tunnel-mtu", arguments.shard.mtu_bytes, "The MTU between the machines")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1400, 65'000))
      ->needs(hosts)
      ->type_name("BYTES")
      ->capture_default_str();
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& command =
      *app.add_subcommand("run", "Run a scenario on real processes, sockets and disks, with emulated links");
  add_scenario_arguments(command, arguments->scenario);
  command
      .add_option("--threads", arguments->thread_count,
                  "Threads for links and hash_sink clients; default: by the load, or 8 in a shard")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 256))
      ->type_name("N");
  command
      .add_option("--router-threads", arguments->options.router_thread_count,
                  "Workers per router; default: by its share of the clients")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 64))
      ->type_name("N");
  command
      .add_option("--work-directory", arguments->options.work_directory,
                  "Keep stores and logs here; default: a temporary directory")
      ->type_name("DIRECTORY");
  command
      .add_option("--rankcast", arguments->options.rankcast_path,
                  "The rankcast program; default: the one beside this program")
      ->type_name("FILE");
  command.add_flag("--realtime", arguments->options.has_realtime_priority,
                   "Give the emulator's threads priority over all processes; needs CAP_SYS_NICE");
  command.add_flag("--reserve-caches", arguments->options.reserves_caches,
                   "Make the routers' caches resident before time 0");
  add_shard_options(command, *arguments);
  command.callback(
      [arguments, &exit_code] { exit_code = convert_to_exit_code(run_on_processes(*arguments)); });
}

}  // namespace rankcast::testbed
