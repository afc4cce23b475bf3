#include "testbed/report/report.hpp"

#include <unistd.h>

#include <fstream>

#include "cli/output.hpp"
#include "io/file_descriptor.hpp"
#include "testbed/report/time_tables.hpp"

namespace rankcast::testbed {
namespace {

Result<> check_writable(const std::filesystem::path& path) {
  if (path.empty()) return {};
  if (std::filesystem::is_directory(path))
    return make_error(ErrorCode::kInvalidArgument, "cannot write {}: it is a directory", path.string());
  std::error_code error;  // Without a working directory, `checked_path` is empty and access() fails.
  const auto checked_path =
      std::filesystem::exists(path) ? path : std::filesystem::absolute(path, error).parent_path();
  if (::access(checked_path.c_str(), W_OK) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot write {}: {}", path.string(), describe_errno());
}

}  // namespace

Result<> check_report_paths(const ReportOptions& options) {
  RANKCAST_RETURN_IF_ERROR(check_writable(options.json_path));
  return check_writable(options.html_path);
}

Result<> write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::ofstream stream(path, std::ios::binary);
  stream << text;
  stream.close();
  if (stream) return {};
  return make_error(ErrorCode::kIo, "cannot write {}: {}", path.string(), describe_errno());
}

Result<int> write_reports(const Scenario& scenario, const RunRecord& record, const ReportOptions& options) {
  const Evaluation evaluation = evaluate_run(scenario, record);
  print_line(format_summary(scenario, record, evaluation));
  if (!options.json_path.empty()) {
    RANKCAST_RETURN_IF_ERROR(
        write_text_file(options.json_path, format_json_report(scenario, record, evaluation)));
  }
  if (!options.html_path.empty()) {
    RANKCAST_RETURN_IF_ERROR(
        write_text_file(options.html_path, format_html_report(scenario, record, evaluation)));
  }
  return static_cast<int>(evaluation.verdict);
}

std::string format_summary(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation) {
  std::string text;
  const TimeTables times = make_time_tables(scenario, record, evaluation);
  for (const Table& table :
       {make_overview_table(scenario, record), make_metric_table(evaluation),
        make_node_table(scenario, record), times.limits, times.phases, times.time_uses, times.summary,
        make_problem_table(scenario, record, evaluation), make_criteria_table(scenario, evaluation)}) {
    if (table.size() > 1) text += format_table(table) + "\n\n";
  }
  return text + describe_verdict(evaluation);
}

}  // namespace rankcast::testbed
