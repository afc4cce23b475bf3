// rankcast-testbed merge
#include "apps/rankcast-testbed/commands.hpp"
#include "io/posix_file_system.hpp"
#include "testbed/harness/shard_files.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxShardReportBytes = size_t{1} << 30;

struct MergeArguments {
  std::vector<std::string> shard_report_paths;
  bool allows_missing_shards = false;
  ReportOptions reports;
};

Result<int> merge_reports(const MergeArguments& arguments) {
  RANKCAST_RETURN_IF_ERROR(check_report_paths(arguments.reports));
  std::vector<ShardReport> reports;
  for (const std::string& path : arguments.shard_report_paths) {
    Result<ShardReport> report = read_text_file(path, kMaxShardReportBytes).and_then(parse_shard_report);
    if (!report) return make_error(ErrorCode::kInvalidArgument, "{}: {}", path, report.error().message);
    reports.push_back(std::move(*report));
  }
  const Result<MergedRun> run = merge_shard_reports(std::move(reports), arguments.allows_missing_shards);
  RANKCAST_RETURN_IF_ERROR(run);
  return write_reports(run->scenario, run->record, arguments.reports);
}

}  // namespace

void add_merge_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<MergeArguments>();
  CLI::App& command =
      *app.add_subcommand("merge", "Combine the reports of all shards of a run, and evaluate its criteria");
  command.add_option("SHARD_REPORT", arguments->shard_report_paths, "The --report of each shard")
      ->required()
      ->type_name("FILE");
  command.add_flag("--allow-missing", arguments->allows_missing_shards,
                   "Count the fetches of a shard without a report as unfinished");
  add_report_options(command, arguments->reports);
  command.callback([arguments, &exit_code] { exit_code = convert_to_exit_code(merge_reports(*arguments)); });
}

}  // namespace rankcast::testbed
