// The HTML report: one file, with no script and no external resource.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "testbed/report/report.hpp"
#include "testbed/report/svg_chart.hpp"
#include "testbed/report/time_tables.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxPointCount = 500;
constexpr size_t kMaxMarkerCount = 100;
constexpr size_t kMaxLinkChartCount = 24;

constexpr std::string_view kHead = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; background: #f5f6f8; max-width: 1200px;
       margin: 0 auto; padding: 16px 24px 48px; }
h1 { margin-bottom: 0; overflow-wrap: anywhere; }
h2 { font-size: 18px; margin: 28px 0 8px; }
h3 { font-size: 15px; margin: 0; color: #1c2430; }
.verdict { padding: 10px 14px; border-radius: 6px; font-weight: 600; color: #fff; }
.passed { background: #1a7f37; } .failed { background: #c62828; } .invalid { background: #9a6700; }
figure, .table { background: #fff; border: 1px solid #dde1e6; border-radius: 6px; margin: 0; padding: 10px 14px;
                 overflow-x: auto; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { text-align: left; padding: 4px 16px 4px 0; vertical-align: top; }
tr + tr { border-top: 1px solid #eceef1; } td:first-child { white-space: nowrap; }
.PASS td:first-child { color: #1a7f37; font-weight: 600; } .FAIL { color: #c62828; font-weight: 600; }
.charts { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(460px, 100%), 1fr)); gap: 14px; }
figcaption { color: #5b6675; font-size: 13px; }
.key::before { content: ""; display: inline-block; width: 14px; height: 3px; margin: 0 5px 3px 14px;
               background: var(--line); }
.line0 { --line: #0b62d6; } .line1 { --line: #e08600; } .line2 { --line: #6b7280; }
polyline { fill: none; stroke: var(--line); stroke-width: 1.8; stroke-linejoin: round; }
text { font-size: 12px; fill: #5b6675; } .middle { text-anchor: middle; } .end { text-anchor: end; }
.grid { stroke: #e4e7eb; }
.marker rect { fill: #c62828; opacity: 0.07; } .marker path { stroke: #c62828; stroke-dasharray: 3 3; }
.marker-label { fill: #c62828; }
</style>)";

std::string render_table(std::string_view title, const Table& table) {
  if (table.size() <= 1) return {};
  std::string rows;
  for (const std::vector<std::string>& row : table) {
    const std::string_view tag = rows.empty() ? "th" : "td";
    rows += row.front() == "PASS" || row.front() == "FAIL" ? fmt::format(R"(<tr class="{}">)", row.front())
                                                           : "<tr>";
    for (const std::string& cell : row) rows += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
    rows += "</tr>\n";
  }
  return fmt::format(R"(<h2>{}</h2><div class="table"><table>{}</table></div>)", title, rows);
}

std::vector<ChartMarker> make_fault_markers(const Scenario& scenario, const RunRecord& record) {
  std::vector<ChartMarker> markers;
  for (const FaultEvent& event : list_fault_events(scenario, record)) {
    if (event.is_revert || to_seconds(event.time) > record.end_s) continue;
    const Fault& fault = scenario.faults[event.fault_index];
    markers.push_back({to_seconds(event.time), to_seconds(event.time + fault.duration.value_or(0s)),
                       std::to_string(markers.size() + 1), describe_fault(scenario, fault)});
    if (markers.size() == kMaxMarkerCount) break;
  }
  return markers;
}

std::string render_fault_table(const std::vector<ChartMarker>& markers) {
  Table table{{"marker", "start s", "reverted s", "fault"}};
  for (const ChartMarker& marker : markers) {
    table.push_back({marker.label, format_number(marker.start_x),
                     marker.end_x > marker.start_x ? format_number(marker.end_x) : "-", marker.tooltip});
  }
  return render_table(
      markers.size() < kMaxMarkerCount ? "Faults" : fmt::format("First {} faults", kMaxMarkerCount), table);
}

size_t count_chart_intervals(const RunRecord& record) {
  return static_cast<size_t>(record.end_s / kSeriesIntervalS) + 2;
}

/// Returns `values` times `scale`, averaged over enough intervals to stay within kMaxPointCount points.
std::vector<ChartPoint> resample_values(const RunRecord& record, std::span<const double> values,
                                        double scale) {
  const size_t interval_count = count_chart_intervals(record);
  const size_t stride = (interval_count / kMaxPointCount) + 1;
  std::vector<ChartPoint> points((interval_count + stride - 1) / stride);
  for (size_t index = 0; index < points.size(); ++index) {
    points[index].x = (static_cast<double>(index) + 0.5) * static_cast<double>(stride) * kSeriesIntervalS;
  }
  for (size_t index = 0; index < std::min(values.size(), interval_count); ++index) {
    points[index / stride].y += values[index] * scale / static_cast<double>(stride);
  }
  return points;
}

std::vector<ChartPoint> resample_series(const RunRecord& record, Series series, double scale) {
  return resample_values(record, record.series.get_values(series), scale);
}

std::vector<ChartPoint> compute_percent(const RunRecord& record, std::span<const double> parts,
                                        std::span<const double> totals) {
  std::vector<ChartPoint> points = resample_values(record, parts, 100);
  const std::vector<ChartPoint> total_points = resample_values(record, totals, 1);
  for (size_t index = 0; index < points.size(); ++index) {
    if (total_points[index].y > 0) points[index].y /= total_points[index].y;
  }
  return points;
}

/// Returns how many of `times_s` have passed at each time.
std::vector<ChartPoint> count_events(const RunRecord& record, std::vector<double> times_s) {
  std::ranges::sort(times_s);
  std::vector<ChartPoint> points(kMaxPointCount + 1);
  for (size_t index = 0; index < points.size(); ++index) {
    const double time_s = record.end_s * (static_cast<double>(index) / kMaxPointCount);
    points[index] = {time_s,
                     static_cast<double>(std::ranges::upper_bound(times_s, time_s) - times_s.begin())};
  }
  return points;
}

std::vector<ChartLine> make_completion_lines(const Scenario& scenario, const RunRecord& record,
                                             const FairSchedule& schedule) {
  std::vector<double> arrival_times_s;
  std::vector<double> completion_times_s;
  std::vector<double> fair_end_times_s;
  for (size_t index = 0; index < record.clients.size(); ++index) {
    const ClientRecord& client = record.clients[index];
    arrival_times_s.push_back(to_seconds(scenario.hosts[client.client_index].fetch.arrival_time));
    fair_end_times_s.push_back(arrival_times_s.back() + schedule.fair_times_s[index]);
    if (client.outcome == Outcome::kSuccess) completion_times_s.push_back(client.end_s);
  }
  return {{"completed", count_events(record, completion_times_s)},
          {"completed in their fair time", count_events(record, fair_end_times_s)},
          {"arrived", count_events(record, arrival_times_s)}};
}

/// Returns the load of `links` in percent of their nominal rates, and their drops in percent of their
/// packets.
std::vector<ChartLine> make_link_load_lines(const Scenario& scenario, const RunRecord& record,
                                            const std::vector<const SharedLinkRecord*>& links) {
  const size_t interval_count = count_chart_intervals(record);
  std::vector<double> mean_loads(interval_count);
  std::vector<double> max_loads(interval_count);
  std::vector<double> offered_counts(interval_count);
  std::vector<double> dropped_counts(interval_count);
  for (const SharedLinkRecord* link : links) {
    const double capacity_bytes =
        scenario.shared_links[link->link_index].parameters.downlink.rate_bps * kSeriesIntervalS / 8;
    const size_t end_index =
        std::min(interval_count, link->first_interval_index + link->transmitted_bytes.size());
    for (size_t index = link->first_interval_index; index < end_index; ++index) {
      const size_t offset = index - link->first_interval_index;
      const auto get_value = [&](const std::vector<uint64_t>& values) {
        return offset < values.size() ? static_cast<double>(values[offset]) : 0;
      };
      const double load =
          (get_value(link->transmitted_bytes) + get_value(link->tcp_flow_bytes)) / capacity_bytes;
      mean_loads[index] += load / static_cast<double>(links.size());
      max_loads[index] = std::max(max_loads[index], load);
      offered_counts[index] += get_value(link->offered_counts);
      dropped_counts[index] += get_value(link->dropped_counts);
    }
  }
  return {{"mean", resample_values(record, mean_loads, 100)},
          {"fullest link", resample_values(record, max_loads, 100)},
          {"packets dropped", compute_percent(record, dropped_counts, offered_counts)}};
}

Chart make_stretch_chart(const Evaluation& evaluation) {
  const std::vector<double>& samples = evaluation.get_sorted_samples("stretch");
  ChartLine line{.label = "no fetches"};
  if (!samples.empty()) {
    line.label = fmt::format("p50 {}, p99 {}, max {}", format_number(get_percentile(samples, 500)),
                             format_number(get_percentile(samples, 990)), format_number(samples.back()));
    for (size_t per_mille = 0; per_mille <= 1000; ++per_mille) {
      const double stretch = get_percentile(samples, per_mille);
      if (std::isfinite(stretch)) line.points.push_back({stretch, static_cast<double>(per_mille) / 10});
    }
  }
  return {.title = "Stretch distribution",
          .x_label = "stretch",
          .y_label = "cumulative % of fetches",
          .lines = {line}};
}

std::string render_charts(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation,
                          const std::vector<ChartMarker>& markers) {
  constexpr double kPerSecond = 1 / kSeriesIntervalS;
  constexpr double kGbps = 8e-9 * kPerSecond;
  std::string html = render_chart(make_stretch_chart(evaluation));
  const auto add_chart = [&](const std::string& title, const char* y_label, std::vector<ChartLine> lines) {
    html += render_chart({title, "time (s)", y_label, std::move(lines), markers});
  };
  add_chart("Completed consoles", "consoles",
            make_completion_lines(scenario, record, evaluation.fair_schedule));
  add_chart("Throughput", "Gbit/s, all clients",
            {{"verified", resample_series(record, Series::kVerifiedBytes, kGbps)},
             {"received at the links", resample_series(record, Series::kClientBytesReceived, kGbps)}});
  add_chart(
      "Rank waste", "% of the clients' slices",
      {{"not innovative", compute_percent(record, record.series.get_values(Series::kSlicesNonInnovative),
                                          record.series.get_values(Series::kSlicesReceived))}});
  add_chart("PIT size", "entries", {{"all routers", resample_series(record, Series::kPendingEntries, 1)}});
  add_chart("Retry rate", "Interests per second, clients and routers",
            {{"retried", resample_series(record, Series::kInterestsRetried, kPerSecond)},
             {"all", resample_series(record, Series::kInterestsSent, kPerSecond)}});
  add_chart("Origin load", "Gbit/s",
            {{"sent by all origins", resample_series(record, Series::kOriginBytesSent, kGbps)}});
  std::map<size_t, std::vector<const SharedLinkRecord*>> class_links;
  for (const SharedLinkRecord& link : record.shared_links)
    class_links[scenario.shared_links[link.link_index].class_index].push_back(&link);
  for (const auto& [class_index, links] : class_links | std::views::take(kMaxLinkChartCount)) {
    add_chart(fmt::format("Load of the shared links \"{}\" ({})", scenario.link_class_names[class_index],
                          links.size()),
              "% of the nominal rate, or of the packets", make_link_load_lines(scenario, record, links));
  }
  return fmt::format(R"(<h2>Charts</h2><div class="charts">{}</div>)", html);
}

}  // namespace

std::string format_html_report(const Scenario& scenario, const RunRecord& record,
                               const Evaluation& evaluation) {
  const std::vector<ChartMarker> markers = make_fault_markers(scenario, record);
  std::string html =
      fmt::format(R"({0}<title>{1} - rankcast testbed</title></head><body><h1>{1}</h1><p>{2}</p>)"
                  R"(<p class="verdict {3}">{4}</p>)",
                  kHead, escape_html(scenario.name), escape_html(scenario.description),
                  to_string(evaluation.verdict), describe_verdict(evaluation));
  html += render_table("Criteria", make_criteria_table(scenario, evaluation));
  html += render_table("Problems", make_problem_table(scenario, record, evaluation));
  html += render_table("Run", make_overview_table(scenario, record));
  const TimeTables times = make_time_tables(scenario, record, evaluation);
  html += render_table("Where the time goes", times.limits);
  html += render_table("Phases", times.phases);
  html += render_table("Waits", times.time_uses);
  html += render_table("The tail, the ports and the machines", times.summary);
  html += render_charts(scenario, record, evaluation, markers);
  html += render_fault_table(markers);
  html += render_table("Metrics", make_metric_table(evaluation));
  html += render_table("Origins and routers", make_node_table(scenario, record));
  html += render_table("Slowest clients", make_slowest_client_table(scenario, record, evaluation));
  return html + "</body></html>\n";
}

}  // namespace rankcast::testbed
