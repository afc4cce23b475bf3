// The tables and phrases that the reports share. They are plain text, and can contain user text.
#pragma once

#include "testbed/report/evaluation.hpp"

namespace rankcast::testbed {

/// The first row is the header.
using Table = std::vector<std::vector<std::string>>;

inline constexpr std::array kReportedStatistics{Statistic::kMean, Statistic::kP50, Statistic::kP95,
                                                Statistic::kP99, Statistic::kMax};

/// What the clients' links of one class carried, in IP bytes.
struct LinkClassTraffic {
  bool is_metered = false;
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
};

std::map<std::string, LinkClassTraffic> sum_link_class_traffic(const Scenario& scenario,
                                                               const RunRecord& record);

Table make_overview_table(const Scenario& scenario, const RunRecord& record);
Table make_metric_table(const Evaluation& evaluation);
Table make_node_table(const Scenario& scenario, const RunRecord& record);
Table make_criteria_table(const Scenario& scenario, const Evaluation& evaluation);
Table make_slowest_client_table(const Scenario& scenario, const RunRecord& record,
                                const Evaluation& evaluation);

/// Lists the first few wrong outputs, unexpected results, unscheduled exits and reasons for an invalid run.
Table make_problem_table(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation);

/// Returns about four significant digits, without an exponent for large values.
std::string format_number(double value);
std::string describe_verdict(const Evaluation& evaluation);

/// Returns a phrase such as "crash edge-0 and 5 more".
std::string describe_fault(const Scenario& scenario, const Fault& fault);

std::string_view to_string(Verdict verdict);

}  // namespace rankcast::testbed
