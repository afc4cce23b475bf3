// The outputs of a run: a terminal summary, a JSON report and an HTML report.
#pragma once

#include <filesystem>

#include "testbed/report/evaluation.hpp"

namespace rankcast::testbed {

/// An empty path means that the file is not written.
struct ReportOptions {
  std::filesystem::path json_path;
  std::filesystem::path html_path;
};

/// Fails if a report could not be written. Call it before a run, so that no result is lost afterwards.
Result<> check_report_paths(const ReportOptions& options);

/// Evaluates the run, prints the summary to stdout and writes the files. Returns the exit code.
Result<int> write_reports(const Scenario& scenario, const RunRecord& record, const ReportOptions& options);

/// Creates or replaces the file.
Result<> write_text_file(const std::filesystem::path& path, std::string_view text);

std::string format_summary(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation);
std::string format_json_report(const Scenario& scenario, const RunRecord& record,
                               const Evaluation& evaluation);
std::string format_html_report(const Scenario& scenario, const RunRecord& record,
                               const Evaluation& evaluation);

}  // namespace rankcast::testbed
